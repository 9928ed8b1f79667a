// Forms that go stale while a colleague works, answers that are lost, and what a page may claim.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, Fleet, PORT, eventually, five, handsOn, openBrowser, square } from "./support.js";

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await fleet.stop();
  await cluster.stop();
});
await cluster.up(
  ...`--nodes 3 --port ${PORT + 25} --clock-speed 8 --duration-ms 20000 --lateness-ms 80000`.split(
    " ",
  ),
);
const { url } = cluster.nodes[0];
const fleet = new Fleet(cluster);
const { browser, page, faults } = await openBrowser();
const { click, counted } = handsOn(page);
const LONG_ID = "x".repeat(110);

/** @param {string} prefix @param {number} count @param {number} north */
function addConvoys(prefix, count, north) {
  const fromS = fleet.seconds;
  for (let number = 0; number < count; number++)
    fleet.add(five(`${prefix}${number}-`), (s) => [15 * (s - fromS), north + 1000 * number]);
}
addConvoys("early", 45, 0);
fleet.add(five("CaseX"), (s) => [15 * s, -5000]);
[LONG_ID, ".", ".."].forEach((id, index) => fleet.add([id], (s) => [15 * s, -9000 - 999 * index]));

/** @param {string} name */
async function open(name) {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto("about:blank");
  await page.goto(`${url}/#/${name}`);
}
/** @param {string | RegExp} text */
const told = (text) => page.getByRole("status").getByText(text).waitFor();
/** @param {string} target */
const read = (target) => cluster.ask("GET", target);
/** @param {string} label @param {string} value */
const comesToHold = (label, value) =>
  eventually(
    `${label} is ${value}`,
    async () => (await page.getByLabel(label).inputValue()) === value,
  );
/** @returns {Promise<LogEntry[]>} */
const logged = async () => (await read("/v1/log")).entries;

/** Deletes the zones, and makes this one. @param {string} name */
async function onlyZone(name) {
  for (const { properties } of (await read("/v1/zones")).features)
    await cluster.ask("DELETE", `/v1/zones/${properties.name}`);
  await cluster.ask("PUT", `/v1/zones/${name}`, square([0, -90_000]));
}

/** @returns {Promise<string>} */
async function oneAlert() {
  const first = async () => (await read("/v1/search?vehicle=CaseX")).incidents[0];
  return (await eventually("there is an alert", first)).id;
}

/**
 * Has a colleague act between the page's next write and the node that takes it.
 * @param {string} path @param {() => Promise<unknown>} deed
 */
async function comeBetween(path, deed) {
  let isDone = false;
  await page.route(`**${path}`, async (route) => {
    if (route.request().method() !== "GET" && !isDone) {
      isDone = true;
      await deed();
    }
    await route.fallback();
  });
}

/** Lets the page's next write be made, and loses the answer. @param {string} path */
async function loseAnswer(path) {
  let isLost = false;
  await page.route(`**${path}`, async (route) => {
    if (route.request().method() === "GET" || isLost) return route.fallback();
    isLost = true;
    assert((await route.fetch()).ok());
    await route.abort();
  });
}

test("two admins who save different priorities keep both, and a clash is refused", async () => {
  await onlyZone("port");
  await open("settings");
  await page.getByLabel("An empty road").fill("7");
  const theirs = { watched: 99, risk_zones: ["port"] };
  await comeBetween("/v1/priorities", () => cluster.ask("PUT", "/v1/priorities", theirs));
  await click("Save priorities");
  await told(/^Open alerts are ranked/);
  const { watched, risk_zones, empty_road } = await read("/v1/priorities");
  assert.deepEqual([watched, risk_zones, empty_road], [99, ["port"], 7]);

  await page.getByLabel("A watched member").fill("1");
  await cluster.ask("PUT", "/v1/priorities", { ...theirs, watched: 98 });
  await click("Save priorities");
  await told(/^Not saved: a colleague has set watched to 98/);
  assert.equal((await read("/v1/priorities")).watched, 98);
});

test("the settings follow a zone's new name", async () => {
  await onlyZone("port");
  await cluster.ask("PUT", "/v1/priorities", { risk_zones: ["port"] });
  await open("settings");
  const chosen = page.getByLabel("Zones of risk").locator("option:checked");
  await chosen.getByText("port", { exact: true }).waitFor();
  await cluster.ask("PATCH", "/v1/zones/port", { name: "harbour" });
  await eventually("it follows", async () => `${await chosen.allInnerTexts()}` === "harbour");
});

test("a save of the base map keeps what a colleague has set", async () => {
  await open("settings");
  await page.getByLabel("Attribution").fill("ours");
  const tile_url = `${url}/{z}/{x}/{y}.png`;
  await comeBetween("/console/settings", () =>
    cluster.ask("PUT", "/console/settings", { tile_url }),
  );
  await click("Save");
  await told(/^Saved/);
  assert.deepEqual(await read("/console/settings"), { tile_url, attribution: "ours" });
  await cluster.ask("PUT", "/console/settings", {});
});

test("of two who add a webhook of one name, the second is refused", async () => {
  await open("settings");
  await page.getByLabel("Name", { exact: true }).fill("pager");
  await page.getByLabel("URL", { exact: true }).fill(`${url}/ours`);
  await comeBetween("/v1/webhooks/pager", () =>
    cluster.ask("PUT", "/v1/webhooks/pager", { url: `${url}/theirs` }),
  );
  await click("Add webhook");
  await told(/^There is a webhook named pager/);
  assert.equal((await read("/v1/webhooks")).webhooks[0].url, `${url}/theirs`);
});

test("a webhook's edit changes and logs only the field that was edited", async () => {
  await open("settings");
  await click("Edit");
  await page.getByLabel("Messages at once").fill("3");
  await cluster.ask("PATCH", "/v1/webhooks/pager", { filter: { min_priority: 40 } });
  await click("Save webhook");
  await told("Saved pager");
  const [{ parallel, filter }] = (await read("/v1/webhooks")).webhooks;
  assert.deepEqual([parallel, filter.min_priority], [3, 40]);
  assert.equal((await logged()).at(-1)?.detail, "parallel");
  await cluster.ask("DELETE", "/v1/webhooks/pager");
});

test("a webhook's form follows a colleague, and after a clash saves even its first value", async () => {
  const filter = { min_priority: 5, tags: ["cargo:fuel", "watched"] };
  await cluster.ask("PUT", "/v1/webhooks/pager", { url: `${url}/ours`, filter });
  const saved = async () => (await read("/v1/webhooks")).webhooks[0];
  const before = await saved();
  await open("settings");
  await click("Edit");
  const least = page.getByLabel("Least priority");
  await least.fill("7");
  await cluster.ask("PATCH", "/v1/webhooks/pager", { filter: { min_priority: 90 } });
  await click("Save webhook");
  await told(/^Not saved: a colleague has set min priority to 90/);
  await least.fill("5");
  await click("Save webhook");
  await told("Saved pager");
  assert.deepEqual((await saved()).filter, before.filter);

  await click("Edit");
  await cluster.ask("PATCH", "/v1/webhooks/pager", { parallel: 4 });
  await comesToHold("Messages at once", "4");
  await cluster.ask("DELETE", "/v1/webhooks/pager");
  await click("Save webhook");
  await told("Not saved: a colleague has deleted pager.");
});

test("a field that is typed back to its old value still clashes with a colleague's", async () => {
  await cluster.ask("PUT", "/v1/priorities", { watched: 50 });
  await open("settings");
  await page.getByLabel("A watched member").fill("7");
  await cluster.ask("PUT", "/v1/priorities", { watched: 90, empty_road: 33 });
  await comesToHold("An empty road", "33");
  await page.getByLabel("A watched member").fill("50");
  await click("Save priorities");
  await page.getByRole("status").getByText(/./).waitFor();
  assert.match(await page.getByRole("status").innerText(), /a colleague has set watched to 90/);
  await click("Save priorities");
  await told(/^Open alerts are ranked/);
  assert.equal((await read("/v1/priorities")).watched, 50);
});

test("a colleague's save takes no space from the end of what is being typed", async () => {
  await open("settings");
  await page.getByLabel("Tile URL").fill("half ");
  await cluster.ask("PUT", "/console/settings", { attribution: "theirs" });
  await comesToHold("Attribution", "theirs");
  assert.equal(await page.getByLabel("Tile URL").inputValue(), "half ");
  await cluster.ask("PUT", "/console/settings", {});
});

test("a vehicle's tags follow a colleague's, but for those that are being edited", async () => {
  const vehicle = "tagged";
  await cluster.ask("POST", "/v1/tags", [{ vehicle, watched: true }]);
  await open(`vehicle/${vehicle}`);
  await page.getByText("Change its tags").click();
  await page.getByLabel("Owner").fill("Acme ");
  await cluster.ask("POST", "/v1/tags", [{ vehicle, watched: false, cargo: "fuel" }]);
  await comesToHold("Cargo", "fuel");
  assert(!(await page.getByLabel("Watched").isChecked()));
  await page.getByLabel("Owner").press("End");
  await page.getByLabel("Owner").pressSequentially("Ltd");
  await page.getByLabel("Watched").check();
  await click("Save tags");
  await told("Tags saved");
  const { tags } = await read(`/v1/vehicles/${vehicle}`);
  assert.deepEqual(tags, { owner: "Acme Ltd", cargo: "fuel", watched: true });
});

test("a webhook's secret is shown though its answer was lost, and goes with the webhook", async () => {
  await open("settings");
  await page.getByLabel("Name", { exact: true }).fill("second");
  await page.getByLabel("URL", { exact: true }).fill(`${url}/second`);
  await loseAnswer("/v1/webhooks/second");
  await click("Add webhook");
  await page.getByText(/whsec_/).waitFor();
  page.once("dialog", (dialog) => dialog.accept());
  await click("Delete");
  await page.getByText(/whsec_/).waitFor({ state: "detached" });
});

test("an open editor does not bring back a zone that a colleague has renamed", async () => {
  await onlyZone("harbour");
  await open("zones");
  await click("Edit");
  await page.locator("canvas").click({ position: { x: 20, y: 300 } });
  await cluster.ask("PATCH", "/v1/zones/harbour", { name: "docks" });
  await click("Save zone");
  await told(/^harbour has been renamed or deleted/);
  await click("Cancel");
  assert.equal((await read("/v1/zones")).features.length, 1);
});

test("a new mute does not turn to other vehicles when its zone is renamed", async () => {
  await onlyZone("docks");
  await open("zones");
  await page.getByText("New mute").click();
  await page.getByLabel("Vehicles, one a line").fill("escort");
  await page.getByLabel("What").selectOption("Zone: docks");
  await cluster.ask("PATCH", "/v1/zones/docks", { name: "quay" });
  await page.locator(".zones").getByText("quay").waitFor();
  assert.equal(await page.getByLabel("What").inputValue(), "");
  assert(await page.getByLabel("Vehicles, one a line").isHidden());
});

test("a mute, a rename and a note whose answers are lost are each made once", async () => {
  await onlyZone("quay");
  await open("zones");
  await page.getByText("New mute").click();
  await page.getByLabel("What").selectOption("Zone: quay");
  await loseAnswer("/v1/mutes");
  await click("Mute");
  await told(/^Muted for/);
  assert.equal((await read("/v1/mutes")).mutes.length, 1);

  await click("Edit");
  await page.getByLabel("Name", { exact: true }).fill("pier");
  await loseAnswer("/v1/zones/quay");
  await click("Save zone");
  await page.getByRole("button", { name: "Draw a zone" }).waitFor();

  const id = await oneAlert();
  await open(`incident/${id}`);
  await page.getByLabel("Note").fill("driver called");
  await page.locator(".members").getByText("CaseX0").waitFor();
  await loseAnswer("/actions");
  await click("Add note");
  await eventually("it is saved", async () => !(await page.getByLabel("Note").inputValue()));
  assert.equal((await read(`/v1/incidents/${id}`)).actions.length, 1);
});

test("without tokens, the log has the name that was typed", async () => {
  await onlyZone("pier");
  await cluster.ask("POST", "/v1/mutes", { zone: "pier", duration_s: 9999 });
  await open("zones");
  await page.getByLabel("Your name").fill("Zoë + Bo");
  await click("Unmute");
  await page.getByText("No mutes.").waitFor();
  const { what, by } = (await logged()).at(-1) ?? assert.fail();
  assert.deepEqual([what, by], ["mute.ended", "Zoë + Bo"]);
});

test("a vehicle's page is for its exact ID, whatever that is", async () => {
  await oneAlert();
  await open("vehicle/casex0");
  await page.getByText("No alert matches.").waitFor();
  for (const id of [".", ".."]) {
    await open(`vehicle/${id}`);
    await page.getByText(/^Tracks from/).waitFor();
  }
  await open("search");
  await page.getByLabel("Vehicle").fill(LONG_ID);
  await page.getByText("Reporting:").waitFor();
  await page.getByLabel("Vehicle").fill("");
});

test("ticks outlast their rows' move to the next page", async () => {
  await open("");
  await counted("New", 46);
  const boxes = page.getByLabel("Pick", { exact: true });
  const watched = Array.from({ length: 50 }, (_, number) => `late${number}-0`);
  for (const index of [0, 1, 43, 44, 45]) await boxes.nth(index).check();
  await cluster.ask(
    "POST",
    "/v1/tags",
    watched.map((vehicle) => ({ vehicle, watched: true })),
  );
  addConvoys("late", watched.length, 100_000);
  await counted("New", 96);
  await page.getByText("5 not on this page").waitFor();
  await click("Acknowledge 5");
  await told("Acknowledged 5 incidents");
  await counted("New", 91);
});

test("ticks in Search outlast an action on another row, and go with the question", async () => {
  await open("search");
  await click("Older");
  const rows = page.locator("li.incident");
  const boxes = rows.filter({ hasNotText: "late8-0" }).getByLabel("Pick");
  for (const index of [0, 60, 61]) await boxes.nth(index).check();
  const other = rows.filter({ hasText: "late8-0" });
  await other.getByRole("button", { name: "Acknowledge" }).click();
  await other.getByText("Acknowledged by").waitFor();
  await page.getByText(/alerts in all/).waitFor();
  assert.equal(await rows.locator(":checked").count(), 3);
  await page.getByLabel("Kind").selectOption("convoy");
  await click("Search");
  await page.getByText(/^50 alerts back to/).waitFor();
  assert.equal(await page.getByRole("button", { name: /^Resolve \d/ }).count(), 0);
});

test("a bulk action does not claim a colleague's", async () => {
  await open("search");
  await page.getByLabel("Vehicle").fill("late7-");
  await click("Search");
  await page.getByText("1 alert in all").waitFor();
  await page.getByLabel("Pick all").check();
  const [{ id }] = (await read("/v1/incidents?vehicle=late7-")).incidents;
  await comeBetween("/v1/actions", () =>
    cluster.ask("POST", `/v1/incidents/${id}/actions`, { state: "acknowledged" }),
  );
  await click("Acknowledge 1");
  await told("Acknowledged 0 incidents. Colleagues had acted on 1");
});

test("the log's oldest page repeats nothing", async () => {
  /** @type {{incidents: Summary[]}} */
  const { incidents } = await read("/v1/incidents");
  const action = { note: "seen" };
  await cluster.ask("POST", "/v1/actions", { incidents: incidents.map(({ id }) => id), action });
  const older = (await logged()).length - 100;
  assert(older > 0 && older < 100);
  await open("log");
  await click("Older");
  await page.getByRole("button", { name: "Newer" }).waitFor();
  assert.equal(await page.locator("tbody tr").count(), older);
});

test("the log drops an answer that was asked for before Older was clicked", async () => {
  await open("log");
  const older = page.getByRole("button", { name: "Older" });
  await older.waitFor();
  /** @type {import("playwright-core").Route[]} */
  const held = [];
  await page.route(/v1\/log.*limit/, (route) => void held.push(route));
  const stale = await eventually("the page refreshes", () => held[0]);
  await older.dispatchEvent("click");
  await stale.continue();
  await eventually("the older page is asked for", () => held[1]);
  assert.equal(await page.locator("tbody tr").count(), 100);
});

test("a coordinator that has heard from nobody yet is not shown as no node being up", async () => {
  await open("cluster");
  await page.getByText("3 of 3", { exact: true }).first().waitFor();
  /** @type {Status} */
  const status = await read("/v1/status");
  const json = { ...status, nodes: status.nodes.map((node) => ({ ...node, up: false })) };
  await page.route("**/console/status", (route) => route.fulfill({ json }));
  await page.getByText("A new coordinator is still hearing").waitFor();
  assert.equal(await page.getByText("0 of 3", { exact: true }).count(), 0);
});

test("pages that are opened while two nodes are dead claim nothing that they could not read", async () => {
  cluster.nodes.slice(1).forEach((node) => process.kill(node.pid, "SIGKILL"));
  await open("zones");
  await page.getByText("The zones have not been read yet.").waitFor();
  await page.getByText("The mutes have not been read yet.").waitFor();
  await open("cluster");
  await page.getByText("1 of 3", { exact: true }).waitFor();
  assert.deepEqual(faults, []);
});
