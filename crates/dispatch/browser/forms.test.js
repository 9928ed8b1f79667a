// Forms keep what is typed and take every click, and pages and exports say what happened.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, Fleet, PORT, eventually, five, handsOn, openBrowser, square } from "./support.js";

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await fleet.stop();
  await cluster.stop();
});
const flags = "--clock-speed 16 --duration-ms 20000 --lateness-ms 120000";
await cluster.up(...`--nodes 1 --port ${PORT + 9} ${flags}`.split(" "));
const { url } = cluster.nodes[0];
const fleet = new Fleet(cluster);
five("early").forEach((vehicle, index) =>
  fleet.add([vehicle], (s) => [15 * s, index * (5 + 8 * Math.max(0, s - 50))]),
);
fleet.add(five("steady"), (s) => [15 * s, -9000]);
const { browser, page, faults } = await openBrowser();
const { click, exported, visit } = handsOn(page);
page.on("dialog", (dialog) => dialog.dismiss());

const labelled = (/** @type {string} */ label) => page.getByLabel(label, { exact: true });
const told = () => page.locator("#toast:visible").innerText();
/** @param {...Pair} places in pixels */
async function pick(...places) {
  for (const [x, y] of places) await page.locator("canvas").click({ position: { x, y } });
}

test("an alert that ended before any console was opened has its speed", async () => {
  const { id, slice } = await eventually("it has ended", async () =>
    (await cluster.feed()).find((it) => it.type === "group.ended"),
  );
  const published = async () => (await cluster.ask("GET", "/v1/status")).published;
  await eventually("that is over three minutes ago", async () => (await published()) > slice + 19);
  await visit(url);
  await page.getByRole("link", { name: "Convoy of 5" }).first().waitFor();
  assert((await cluster.ask("GET", `/v1/incidents/${id}`)).summary.motion);
});

test("an incident's exports have its priority, reasons, motion and times", async () => {
  const steady = async () =>
    (await cluster.ask("GET", "/v1/incidents?vehicle=steady")).incidents[0];
  await eventually("it is assessed", async () => (await steady()).priority);
  const summary = await steady();
  await visit(`${url}/#/incident/${summary.id}`);
  const { properties } = JSON.parse(await exported("GeoJSON")).features[0];
  const { since, raised, motion, priority, reasons } = properties;
  assert.deepEqual([since, raised, motion?.speed_kmh], [summary.since, summary.raised, 54]);
  assert(priority > 0 && reasons.length > 0);
  assert.match(await exported("CSV"), /,since,.*,raised,.*,priority,.*,reason,.*,speed_kmh,,54\b/s);
});

test("a kept backlog is not called refused, and a vehicle's CSV has it in order", async () => {
  const [vehicle, now] = ['slow, "old"', Math.floor(cluster.now())];
  const times = [now - 600_000, now - 300_000, now];
  for (const time of times.toReversed()) await cluster.store(vehicle, [[time, [0, 0]]]);
  await visit(`${url}/#/vehicle/${encodeURIComponent(vehicle)}`);
  await page.getByText(/^Tracks from/).waitFor();
  const rows = (await exported("CSV")).trim().split("\n").slice(1);
  const found = rows.map((row) => Math.round(1000 * Number(row.split(",")[2])));
  assert.deepEqual([found, await page.getByText("Late, but kept").count()], [times, 1]);
});

test("each of three quick clicks on Earlier moves a step", async () => {
  await visit(`${url}/#/vehicle/steady0`);
  await page.getByText(/^Tracks from/).waitFor();
  const start = async () => Number(await labelled("Replay time").getAttribute("min"));
  const before = await start();
  await page.getByRole("button", { name: "Earlier" }).click({ clickCount: 3 });
  await eventually(
    "it has moved",
    async () => Math.round((before - (await start())) / 1_800_000) === 3,
  );
});

test("a half-made plan outlasts a reload, and a saved one leaves no draft", async () => {
  const reopen = () => page.reload().then(() => page.getByText("Give it a plan").click());
  await visit(`${url}/#/vehicle/planned`);
  await reopen();
  await labelled("Plan name").fill("run");
  await labelled("Longest stop (min)").fill("7");
  await pick([200, 200], [400, 300]);
  await reopen();
  assert.equal(await labelled("Plan name").inputValue(), "run");
  await click("Save plan");
  assert.equal(await told(), "Plan saved");
  const { run } = (await cluster.ask("GET", "/v1/plans")).plans;
  assert.deepEqual([run.stop_s_max, run.route.coordinates.length], [420, 2]);
  await reopen();
  assert.equal(await labelled("Plan name").inputValue(), "");
});

test("a plan that ends before it starts is refused in the form's words", async () => {
  await visit(`${url}/#/vehicle/past`);
  await page.getByText("Give it a plan").click();
  await labelled("Plan name").fill("past");
  await labelled("Plan until").fill("2020-01-01T00:00");
  await click("Save plan");
  assert.match(await told(), /Plan until must be after/);
});

test("a mute's length outlasts a reload", async () => {
  await visit(`${url}/#/zones`);
  await page.getByText("New mute").click();
  const length = page.locator("select", { hasText: "8 hours" });
  await length.selectOption("8 hours");
  await page.reload();
  assert.equal(await length.inputValue(), "28800");
});

test("Unmute takes a click during which the time that is left changes", async () => {
  await cluster.ask("POST", "/v1/mutes", { vehicles: ["loud"], duration_s: 3000 });
  await visit(`${url}/#/zones`);
  await page.getByRole("button", { name: "Unmute" }).hover();
  await page.mouse.down();
  const left = () => page.locator(".mutes .quiet").innerText();
  const before = await left();
  await eventually("it counts down", async () => (await left()) !== before);
  await Promise.all([page.waitForRequest((it) => it.method() === "DELETE"), page.mouse.up()]);
});

test("corners in a line are no zone", async () => {
  await visit(`${url}/#/zones`);
  await click("Draw a zone");
  await labelled("Name").fill("line");
  await pick([200, 200], [300, 250], [400, 300]);
  await click("Save zone");
  assert.match(await told(), /enclose nothing/);
  await click("Cancel");
});

test("Edit asks before it drops a half-drawn zone", async () => {
  await cluster.ask("PUT", "/v1/zones/yard", square([0, 0]));
  await visit(`${url}/#/zones`);
  await click("Draw a zone");
  await labelled("Name").fill("half");
  await pick([200, 200], [300, 250]);
  await page.getByRole("button", { name: "Edit" }).first().click();
  assert.equal(await labelled("Name").inputValue(), "half");
  await click("Cancel");
});

test("the log names all of an import, what went with a zone, and a mute's end in local time", async () => {
  const features = [..."abcdefg"].map((letter) => ({
    type: "Feature",
    properties: { name: `gate-${letter}` },
    geometry: square([0, 0]),
  }));
  await cluster.ask("POST", "/v1/zones", { type: "FeatureCollection", features });
  await cluster.ask("POST", "/v1/mutes", { zone: "gate-a", duration_s: 3600 });
  await cluster.ask("PUT", "/v1/priorities", { risk_zones: ["gate-a"] });
  await cluster.ask("DELETE", "/v1/zones/gate-a");
  await visit(`${url}/#/log`);
  const row = (/** @type {string} */ hasText) =>
    page.locator("tr", { hasText }).first().innerText();
  assert.deepEqual(
    [
      /gate-g/.test(await row("zones imported")),
      /muted.*risk/.test(await row("zone deleted")),
      /until.*\dZ/.test(await row("mute started")),
    ],
    [true, true, false],
  );
});

test("a search refuses a mistyped year and a reversed range at the field", async () => {
  await visit(`${url}/#/search`);
  await labelled("Ended before").fill("2026-01-01T00:00");
  for (const from of ["0026-01-01T00:00", "20266-01-01T00:00", "2026-02-01T00:00"]) {
    await labelled("Ended from").fill(from);
    await click("Search");
    assert.equal(await labelled("Ended from").and(page.locator(":invalid")).count(), 1, from);
  }
});

test("a webhook that has failed its test says so in its row, also after a reload", async () => {
  const filter = { tags: ["owner:nobody"] };
  await cluster.ask("PUT", "/v1/webhooks/deaf", { url: `${url}/nowhere`, filter });
  await visit(`${url}/#/settings`);
  await click("Test");
  await page.getByText("Failed its test").waitFor();
  await page.reload();
  await page.getByText("Failed its test").waitFor();
  await cluster.ask("PATCH", "/v1/webhooks/deaf", { url: `${url}/elsewhere` });
  await page.getByText("Failed its test").waitFor({ state: "detached" });
});

test("the cluster's page soon stops vouching for a node that hangs", async () => {
  await visit(`${url}/#/cluster`);
  await page.locator(".figures > *").first().waitFor();
  await page.route("**/console/status", () => {});
  await page.waitForRequest("**/console/status");
  const askedAt = Date.now();
  await page.getByText("The cluster gives no status").waitFor();
  const waitedMs = Date.now() - askedAt;
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert(waitedMs < 9500, `${waitedMs} ms`);
});

test("on a phone, a contact's Replay brings the map into view", async () => {
  await page.setViewportSize({ width: 390, height: 700 });
  await visit(`${url}/#/vehicle/steady0`);
  await page.getByText(/^Tracks from/).waitFor();
  await page.getByText("Who was near").click();
  await click("Find contacts");
  await page.getByRole("button", { name: "Replay" }).first().click();
  const { y, height } = (await page.locator("canvas").boundingBox()) ?? assert.fail();
  assert(y + height / 2 > 0 && y + height / 2 < 700, `the map is at ${y}`);
  assert.deepEqual(faults, []);
});
