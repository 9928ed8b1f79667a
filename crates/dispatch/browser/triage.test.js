// What the list ranks first, and the alerts that the feed alone does not raise, on three real nodes.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  Cluster,
  Fleet,
  PORT,
  Receiver,
  eventually,
  five,
  handsOn,
  openBrowser,
  square,
} from "./support.js";

const [ARRIVAL_S, SILENT_S, BACK_S, AGAIN_S] = [60, 150, 420, 390];

const cluster = new Cluster();
after(async () => {
  [everything, urgent].forEach((receiver) => receiver.close());
  await browser.close();
  await fleet.stop();
  await cluster.stop();
});
await cluster.up("--nodes", "3", "--port", String(PORT + 5), "--clock-speed", "8");
const { browser, page, faults } = await openBrowser();
const { click, counted, exported } = handsOn(page);
const [everything, urgent] = await Promise.all([new Receiver().listen(), new Receiver().listen()]);
for (const [name, { url, secret }] of Object.entries({ everything, urgent })) {
  const filter = { min_priority: name === "urgent" ? 50 : 0 };
  await cluster.ask("PUT", `/v1/webhooks/${name}`, { url, secret, filter });
}

/** @param {string} prefix @param {number} count */
const many = (prefix, count) => Array.from({ length: count }, (_, number) => `${prefix}${number}`);
/** Drives up and stops. @param {number} north @returns {import("./support.js").Way} */
const arriving =
  (north, east = 0, atS = ARRIVAL_S) =>
  (s) => [east + 15 * Math.min(0, s - atS), north];
// Anywhere else, a watched vehicle that is switched off has gone dark.
await cluster.ask("PUT", "/v1/zones/yard", square([0, -45_000]));
const fleet = new Fleet(cluster);
fleet.add(five("plain-"), (s) => [15 * s, 0]);
fleet.add(five("Gold-"), (s) => [0, 5000 + 20 * s]);
fleet.add(five("again-"), (s) => (s < 230 || s > AGAIN_S ? [15 * s, -5000] : null));
fleet.add(five("layby-"), arriving(-10_000));
fleet.add(five("creep-"), (s) => [(6 / 3.6) * s, -15_000]);
fleet.add(many("column-", 55), (s) => [20 * s, -20_000]);
fleet.add(five("depot-"), () => [0, -25_000]);
fleet.add(many("jam-", 60), arriving(-30_000));
fleet.add(five("queue-head-"), arriving(-35_000));
fleet.add(many("queue-tail-", 4), arriving(-35_000, -180, 100));
fleet.add(["lone"], (s) => (s < SILENT_S || s > BACK_S ? [20 * s, -40_000] : null));
fleet.add(["parker"], (s) => (s < SILENT_S ? [10 * Math.min(0, s - ARRIVAL_S), -45_000] : null));
fleet.add(["Nobody-7"], (s) => [10 * s, -50_000]);

const rows = page.locator(".incident");
/** @param {string} text */
const row = (text) => rows.filter({ hasText: text });
/** @param {Receiver} receiver */
const heard = ({ distinct }) =>
  distinct.map(({ type, data, assessment }) =>
    [type, data.id.replace(/\d+-/, ""), assessment?.concern].filter(Boolean).join(" "),
  );
/** @param {string} name */
const go = (name) =>
  page
    .getByRole("link", { name: new RegExp(`^${name}`) })
    .first()
    .click();

test("tags are imported from a spreadsheet's file", async () => {
  await page.goto(`${cluster.nodes[1].url}/#/zones`);
  await page.getByLabel("Your name").fill("ana");
  const lines = [
    "\ufeffVehicle,Owner,Cargo,Watched",
    "Gold-2,Acme,bullion,TRUE",
    "Gold-3,Bolt,,",
    "lone,,,yes",
    "parker,,,1",
  ];
  lines.push(...five("plain-").map((vehicle) => `${vehicle},Bolt,sand,`));
  const file = { name: "t.csv", mimeType: "text/csv", buffer: Buffer.from(lines.join("\r\n")) };
  await page.getByLabel("Tags file").setInputFiles(file);
  await page.getByText("Imported 9 rows. Now 9 vehicles tagged, 3 watched").waitFor();
  const saved = await (await fetch(`${cluster.nodes[2].url}/v1/tags`)).text();
  assert(saved.includes("\nGold-2,Acme,bullion,true\n"), saved);
});

test("convoys that are forming are shown before their alerts, the watched one first", async () => {
  await go("Alerts");
  await page.locator(".forming").getByRole("link", { name: "Gold-0" }).waitFor();
  await row("Gold-0").waitFor();
  await page.locator(".forming").getByText("Gold-0").waitFor({ state: "hidden" });
});

test("a gathering, a creeping group and a moving crowd are alerts; depots and jams are not", async () => {
  await go("Alerts");
  await row("Gathering of 5").getByText("layby-0").waitFor();
  await row("Creeping group of 5").getByText("6 km/h east").waitFor();
  await row("Moving crowd of 55")
    .getByText(/72 km\/h east · 81\d m long/)
    .waitFor();
  await counted("Standing", 3);
});

test("a watched vehicle that goes silent while it moves is an alert, and one that has parked is not", async () => {
  await row("Gone silent: lone")
    .getByText(/lone is watched.* lone has gone silent/)
    .waitFor();
  await counted("New", 7);
});

test("the list is sorted by priority, and gives reasons and facts", async () => {
  await row("Gold-0").getByText("Gold-2 is watched · just raised · on an empty road").waitFor();
  assert.match(
    await row("Gold-0").innerText(),
    /72 km\/h north · (59|60) m long · together since /,
  );
  const priorities = (await page.locator(".priority").allInnerTexts()).map(Number);
  assert.deepEqual(
    priorities,
    priorities.toSorted((a, b) => b - a),
  );
  assert.match((await rows.allInnerTexts()).slice(0, 2).join(), /Gold-0/);
});

test("tags filter the list, and mute", async () => {
  await page.getByLabel("Tag", { exact: true }).selectOption("cargo:");
  await page.getByLabel("Owner or cargo").fill("BULLION");
  await counted("New", 1);
  await page.getByLabel("Tag", { exact: true }).selectOption("");
  const { id } = await cluster.ask("POST", "/v1/mutes", { tag: "owner:bolt", duration_s: 9999 });
  await counted("Muted", 1);
  await row("Gold-0").waitFor();
  await cluster.ask("DELETE", `/v1/mutes/${id}`);
  await counted("Muted", 0);
});

test("a note outlasts a reload, and is shown when the same vehicles meet again", async () => {
  await row("again-0").getByRole("link").click();
  await page.getByLabel("Note").fill("a known car club");
  await page.reload();
  await click("Resolve");
  await page.locator("blockquote").getByText("a known car club").waitFor();
  process.kill((await cluster.coordinator()).pid, "SIGKILL");
  await go("← Alerts");
  await row("Met before").getByRole("link").click();
  await page.locator(".before").getByText("ana: a known car club").waitFor();
  await cluster.up();
});

test("webhooks are told of them by default, and one that asks for priority only of the urgent", async () => {
  const expected = [
    "group.changed column-0 moving_crowd",
    "group.changed creep-0 creeping",
    "group.changed layby-0 gathering",
    "group.ended again-0",
    "group.started Gold-0",
    "group.started again-0",
    "group.started again-0",
    "group.started plain-0",
    "silence.ended silent-lone",
    "silence.started silent-lone",
  ];
  await eventually("they have come", () => everything.distinct.length >= expected.length);
  assert.deepEqual(heard(everything).sort(), expected);
  assert.deepEqual(
    heard(urgent).sort(),
    expected.filter((it) => /Gold|lone/.test(it)),
  );
  const { assessment } = urgent.distinct.find(({ type }) => type === "group.started") ?? {};
  const { speed_kmh, heading_deg } = assessment?.motion ?? assert.fail("no facts");
  assert.deepEqual(
    [speed_kmh, heading_deg, assessment?.reasons[0].text],
    [72, 0, "Gold-2 is watched"],
  );
  assert.deepEqual([everything.unverified, urgent.unverified], [[], []]);
});

test("an admin changes the weights, and an alert that rises reaches the webhook", async () => {
  await cluster.ask("PUT", "/v1/zones/forest", square([0, -10_000]));
  await go("Settings");
  await page.getByLabel("A zone of risk").fill("200");
  await page.getByLabel("Zones of risk").selectOption("forest");
  await click("Save priorities");
  await page.getByText(/^Open alerts are ranked/).waitFor();
  await page
    .getByRole("row", { name: /^urgent/ })
    .getByRole("button", { name: "Test" })
    .click();
  await page.getByText("urgent took the test message").waitFor();
  assert(urgent.messages.some(({ type }) => type === "test"));
  await go("Alerts");
  await rows.first().getByText("in forest, a zone of risk").waitFor();
  await eventually("it is sent", () =>
    urgent.messages.some(({ data }) => data.id?.includes("layby")),
  );
});

test("every node gives a search the same alerts, in the same states", async () => {
  /** @param {{url: string}} node */
  const search = async ({ url }) => {
    /** @type {{incidents: Summary[]}} */
    const { incidents } = await (await fetch(`${url}/v1/search`)).json();
    return incidents.map(({ id, state, raised, ended, concern }) => ({
      id,
      state,
      raised,
      ended,
      concern,
    }));
  };
  const [first, ...others] = await Promise.all(cluster.nodes.map(search));
  assert.equal(first.length, 8);
  assert.deepEqual(others, [first, first]);
});

test("the keyboard keeps its place after an action, and many are acknowledged at once", async () => {
  await counted("New", 7);
  await rows.first().getByRole("button", { name: "Acknowledge" }).press("Enter");
  await counted("New", 6);
  await page.locator(".incident a:focus").waitFor({ timeout: 1000 });
  await page.getByLabel("Pick all").check();
  await row("Gold-0").getByLabel("Pick").uncheck();
  await click("Acknowledge 5");
  await counted("New", 1);
  await counted("Acknowledged", 6);
});

test("a vehicle that is in no incident is found in any case, with its track and its last refusal", async () => {
  const body = `vehicle,time,lat,lon\nNobody-7,${fleet.startMs - 600_000},1,1\n`;
  await fetch(`${cluster.nodes[2].url}/v1/positions`, {
    method: "POST",
    body,
    headers: { "content-type": "text/csv" },
  });
  await page.getByLabel("Vehicle").fill("nobody");
  await page.getByRole("link", { name: "Nobody-7" }).click();
  await page.getByText("36 km/h east").waitFor();
  await page.getByText(/, late: /).waitFor();
  await page.getByText(/^Tracks from .* to now/).waitFor();
  await page.getByText("No alert matches.").waitFor();
  const saved = (await exported("CSV")).trim().split("\n").slice(1);
  assert(saved.length > 50 && saved.every((line) => line.startsWith("Nobody-7,")));
  await page.getByLabel("Track from").fill("2001-02-03T04:05");
  await click("Show track");
  await page.getByText(/^No saved positions from Feb 3/).waitFor();

  await page.goto(`${cluster.nodes[1].url}/#/vehicle/again-1`);
  await page.getByText("2 alerts in all").waitFor();
  await page.getByText("Change its tags").click();
  await page.getByLabel("Watched").check();
  await click("Save tags");
  await page.locator("h1").getByText("Watched").waitFor();
  assert.deepEqual(faults, []);
});
