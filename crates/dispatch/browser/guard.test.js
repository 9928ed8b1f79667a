// Guarding a load, on three real nodes of which the coordinator is killed.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  Cluster,
  Fleet,
  PORT,
  Receiver,
  convoy,
  degrees,
  eventually,
  handsOn,
  openBrowser,
  square,
} from "./support.js";

const cluster = new Cluster();
after(async () => {
  receiver.close();
  await browser.close();
  await fleet.stop();
  await cluster.stop();
});
await cluster.up("--nodes", "3", "--port", String(PORT + 16), "--clock-speed", "8");
const { browser, page, faults } = await openBrowser();
const { click } = handsOn(page);
const receiver = await new Receiver().listen();
await cluster.ask("PUT", "/v1/webhooks/all", { url: receiver.url, secret: receiver.secret });
await cluster.ask("PUT", "/v1/zones/yard", square([0, -10_000]));
await cluster.ask("PUT", "/v1/zones/port", square([3000, -20_000]));
await cluster.ask("POST", "/v1/mutes", { zone: "port", duration_s: 9000 });
const watched = ["frozen", "leaps", "honest", "tailed", "twin"].map((vehicle) => ({
  vehicle,
  watched: true,
}));
await cluster.ask("POST", "/v1/tags", [...watched, { vehicle: "gold", cargo: "Gold" }]);
const plans = {
  night: { vehicles: ["taken"], secure_zones: ["yard"] },
  gold: { tag: "cargo:gold", forbidden_zones: ["port"] },
  brief: { vehicles: ["stands", "jammed", "honest"], stop_s_max: 150, dark_s_max: 90 },
};
for (const [name, plan] of Object.entries(plans))
  await cluster.ask("PUT", `/v1/plans/${name}`, plan);

let turnsS = Infinity;
const fleet = new Fleet(cluster);
fleet.add(["load"], (s) => [5 * s, 30 * Math.max(0, s - turnsS)]);
fleet.add(["taken"], (s) => [12 * Math.max(0, s - 120), -10_000]);
fleet.add(["gold"], (s) => [15 * s, -20_000]);
fleet.add(["stands"], (s) => [10 * Math.min(s, 60), -30_000]);
fleet.add(["jammed"], (s) => (s < 150 ? [10 * Math.min(s, 60), -40_000] : null));
fleet.add(["frozen"], (s) => [20 * Math.min(s, 150), -50_000]);
fleet.add(["leaps"], (s) => [10 * s + (s > 150 ? 150_000 : 0), -60_000]);
fleet.add(["gone"], (s) => (s < 30 ? [20 * s, -70_000] : null));
fleet.add(["honest"], (s) => [15 * s, -80_000]);
/** Turns at every 30 s. @param {number} s @returns {Pair} */
const zigzag = (s) => [
  450 * Math.floor(s / 60) + 15 * Math.min(30, s % 60),
  -100_000 + 450 * Math.floor(s / 60) + 15 * Math.max(0, (s % 60) - 30),
];
fleet.add(["tailed"], (s) => zigzag(s + 6));
fleet.add(["car"], zigzag);

const heard = () =>
  receiver.distinct.map(({ type, data }) => `${type} ${data.id.replace(/\d+-/, "")}`);

test("a plan is drawn on a vehicle's page, and is logged", async () => {
  await eventually("it has a track", () => fleet.seconds > 20);
  await page.goto(`${cluster.nodes[1].url}/#/vehicle/load`);
  await page.getByText(/^Tracks from/).waitFor();
  await page.getByText("Give it a plan").click();
  await page.getByLabel("Plan name").fill("run 7");
  const map = page.locator("canvas");
  const { width, height } = (await map.boundingBox()) ?? assert.fail("no map");
  await map.click({ position: { x: 80, y: height / 2 } });
  await click("Save plan");
  await page.getByText(/the route has 1 positions/i).waitFor();
  await map.click({ position: { x: width - 80, y: height / 2 } });
  await click("Save plan");
  await page.locator(".plans").getByText("1,000 m wide").waitFor();
  turnsS = fleet.seconds;
  const { entries } = await cluster.ask("GET", "/v1/log");
  const logged = entries.find((/** @type {LogEntry} */ it) => it.subject === "run 7");
  assert.match(`${logged.what} ${logged.detail}`, /^plan.saved .*2 positions/);
});

test("each theft raises its alert once, across a failover", async () => {
  await eventually("the thefts are under way", () => fleet.seconds > 190);
  process.kill((await cluster.coordinator()).pid, "SIGKILL");
  await eventually("the customer's call is saved", () =>
    cluster.ask("POST", "/v1/tags", [{ vehicle: "gone", watched: true }]),
  );
  // The tracker sends its alarm with a position that is long late, in a muted zone.
  const [lon, lat] = degrees([3000, -20_000]);
  const sos = [{ vehicle: "gold", time: fleet.startMs + 1000, lat, lon, alarm: "sos" }];
  await eventually(
    "it is kept",
    async () => (await cluster.ask("POST", "/v1/positions", sos)).refused[0].kept,
  );
  // One has no position at all, one has a bad one, and one gives another place for a saved time.
  /** @param {string} path @param {unknown} [rows] */
  const refusal = (path, rows) =>
    eventually("it is answered", async () => {
      const [row] = (await cluster.ask(rows ? "POST" : "GET", path, rows)).refused;
      return row.status !== "retry" && row;
    });
  assert.match((await refusal("/v1/osmand?id=jammed&alarm=jamming")).reason, /jamming is stored/);
  const row = { time: fleet.startMs + 5000 * Math.floor(fleet.seconds / 5 - 2), alarm: "tow" };
  assert.match(
    (await refusal("/v1/positions", [{ ...row, vehicle: "stands", lat: 0, lon: 0 }])).reason,
    /tow is stored/,
  );
  const twins = [
    { ...row, vehicle: "twin", lat: 1, lon: 1, alarm: "" },
    { ...row, vehicle: "twin", lat: 1.001, lon: 1 },
  ];
  assert.equal((await refusal("/v1/positions", twins)).status, "conflict");
  const owed = [
    "alarm-jammed",
    "alarm-stands",
    "alarm-twin",
    "alarm-gold",
    "corridor-load",
    "dark-gone",
    "dark-jammed",
    "entry-gold",
    "exit-taken",
    "frozen-frozen",
    "leap-leaps",
    "stop-jammed",
    "stop-stands",
    "tail-tailed",
  ];
  const expected = ["guard.ended entry-gold", ...owed.map((id) => `guard.started ${id}`)];
  await eventually("all are sent", () => heard().length >= expected.length || fleet.seconds > 600);
  assert.deepEqual(heard().sort(), expected.sort());
  await cluster.up();
  assert.match(
    await convoy("verify", "--triage", "--url", cluster.nodes[0].url),
    /so do the \d\d+ events of triage/,
  );
});

test("a contact is found, and followed in the replay", async () => {
  const found = await convoy("nearby", "--vehicle", "tailed", "--url", cluster.nodes[0].url);
  const { vehicle, nearest_m, together_s } = JSON.parse(found);
  assert(vehicle === "car" && nearest_m > 55 && nearest_m < 75 && together_s > 200, found);
  await page.goto(`${cluster.nodes[0].url}/#/vehicle/tailed`);
  await page.getByText(/^Tracks from/).waitFor();
  await page.getByText("Who was near").click();
  await click("Find contacts");
  await click("Replay");
  await page.locator(".legend").getByText("With car").waitFor();
  await page.locator("canvas").click({ position: { x: 80, y: 80 } });
  await click("Find contacts");
  await page.getByText("Nobody came that near.").waitFor();
});

test("a tail's export has the follower's track", async () => {
  const { incidents } = await cluster.ask("GET", "/v1/search?member=tailed");
  const { id } = incidents.find((/** @type {Summary} */ it) => it.reason === "tail");
  await page.goto(`${cluster.nodes[0].url}/#/incident/${id}`);
  await page.getByText(/^Tracks from/).waitFor();
  assert(/,fix,[^,]*,car,/.test(await handsOn(page).exported("CSV")));
});

test("the board explains a breach, which ends with its plan", async () => {
  await page.goto(`${cluster.nodes[0].url}/#/`);
  await page.getByText("Off its plan: load").click();
  await page
    .getByText(/over 500 m from its planned route/)
    .first()
    .waitFor();
  await page.goto(`${cluster.nodes[0].url}/#/vehicle/load`);
  page.once("dialog", (dialog) => dialog.accept());
  await click("Delete plan");
  await eventually("its end is sent", () => heard().includes("guard.ended corridor-load"));
  await assert.rejects(cluster.ask("DELETE", "/v1/zones/yard"), /409.*the plan/);
  await cluster.ask("PATCH", "/v1/zones/yard", { name: "depot" });
  assert.deepEqual((await cluster.ask("GET", "/v1/plans")).plans.night.secure_zones, ["depot"]);
  assert.deepEqual(faults, []);
});
