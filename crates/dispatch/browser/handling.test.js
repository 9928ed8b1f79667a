// Hasty hands, colleagues who act at the same time, and files as other programs save them.

import assert from "node:assert/strict";
import path from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { parse } from "csv-parse/sync";
import { Cluster, Fleet, PORT, eventually, five, handsOn, openBrowser, square } from "./support.js";

const JOIN_S = 420;
const STEP_MS = 1_800_000;

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await fleet.stop();
  await cluster.stop();
});
await cluster.up(
  ...`--nodes 1 --port ${PORT + 40} --clock-speed 40 --lateness-ms 120000`.split(" "),
);
const { url } = cluster.nodes[0];
await cluster.ask("PUT", "/v1/zones/yard", square([0, 50_000], 10_000));
await cluster.ask("POST", "/v1/mutes", { zone: "yard", duration_s: 86_400 });
const fleet = new Fleet(cluster);
["b", "c", "d"].forEach((name, index) => fleet.add(five(name), (s) => [15 * s, 1000 * index]));
fleet.add(["a-joiner"], (s) => [15 * s + 15, -20 * Math.max(0, JOIN_S - s)]);
fleet.add(five("muted-"), (s) => (s < 300 ? [15 * s, 50_000] : null));
const { browser, page, faults } = await openBrowser();
const { click, counted, exported } = handsOn(page);

/** @param {string} vehicle @returns {Promise<Summary>} */
async function incidentOf(vehicle) {
  const start = async () => (await cluster.feed()).find((it) => it.vehicles?.includes(vehicle));
  const { id } = await eventually(`${vehicle} is in a group`, start);
  return (await cluster.ask("GET", `/v1/incidents/${id}`)).summary;
}
/** @param {string} vehicle */
async function open(vehicle) {
  await page.goto(`${url}/#/incident/${(await incidentOf(vehicle)).id}`);
  await page.locator(".members").getByText(vehicle).waitFor();
}
/** @param {string} vehicle @param {object} action */
const colleague = async (vehicle, action) =>
  cluster.ask("POST", `/v1/incidents/${(await incidentOf(vehicle)).id}/actions`, action);

/**
 * A double click so slow that the page has changed between its halves.
 * @param {import("playwright-core").Locator} target
 * @param {import("playwright-core").Locator} changed
 */
async function doubleClick(target, changed) {
  await target.click();
  await changed.waitFor();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await sleep(500);
}

/** Holds back the page's actions until the result is called. */
async function holdActions() {
  let release = () => {};
  const released = new Promise((resolve) => (release = () => resolve(null)));
  await page.route(/\/actions$/, (route) => released.then(() => route.continue()), { times: 1 });
  return () => release();
}

test("a first visit shows no stale alerts", async () => {
  const visit = async () => (await fetch(`${url}/console/pulse`)).json();
  const pulses = await Promise.all(Array.from({ length: 50 }, visit));
  assert(pulses.every(({ published }) => published >= cluster.charter.first_slice - 1));
});

test("a double click acknowledges one alert of the list, and does not resolve one on its page", async () => {
  await page.goto(url);
  await page.getByLabel("Your name").fill("ana");
  await counted("New", 3);
  const first = page.getByRole("button", { name: "Acknowledge", exact: true }).first();
  await doubleClick(first, page.getByRole("tab", { name: /^2 ?New/ }));
  assert.equal((await cluster.ask("GET", "/v1/actions")).actions.length, 1);
  assert.equal(new URL(page.url()).hash, "");

  await colleague("d0", { state: "new" });
  await open("d0");
  await doubleClick(first, page.getByRole("button", { name: "Reopen" }));
  assert.equal((await incidentOf("d0")).state, "acknowledged");
});

test("a double click makes one mute, and names with commas between are several vehicles", async () => {
  await page.goto(`${url}/#/zones`);
  await page.getByText("New mute").click();
  await page.getByLabel("Vehicles, one a line").fill("x, y,z\nw");
  await doubleClick(
    page.getByRole("button", { name: "Mute", exact: true }),
    page.getByText(/^Muted for/),
  );
  /** @type {{mutes: Mute[]}} */
  const { mutes } = await cluster.ask("GET", "/v1/mutes");
  assert.deepEqual(
    mutes.filter((it) => !it.zone).map((it) => it.vehicles),
    [["x", "y", "z", "w"]],
  );
});

test("a note changes nobody's decision, and what is typed during its save is kept", async () => {
  await open("d0");
  await colleague("d0", { state: "acknowledged", by: "bo", note: "as 0.3.0 adds a note" });
  await page.getByText("Note by bo").waitFor();
  await page.locator(".chip").getByText("Acknowledged by ana").waitFor();

  const release = await holdActions();
  await page.getByLabel("Note").fill("driver called");
  await click("Add note");
  await page.getByLabel("Note").press("End");
  await page.getByLabel("Note").pressSequentially(" and more");
  await colleague("d0", { state: "resolved", by: "bo" });
  release();
  await page.locator("blockquote").getByText("driver called").waitFor();
  await page.locator(".chip").getByText("Resolved by bo").waitFor();
  assert.equal(await page.getByLabel("Note").inputValue(), "and more");
});

test("an acknowledgement does not undo what a colleague has just resolved", async () => {
  await colleague("c0", { state: "new" });
  await open("c0");
  const release = await holdActions();
  await click("Acknowledge");
  await colleague("c0", { state: "resolved", by: "bo" });
  release();
  await page.getByText("somebody else has just acted on it").waitFor();
  assert.equal((await incidentOf("c0")).state, "resolved");
});

test("deleting a zone leaves muted what ended under its mute", async () => {
  await eventually("it has ended", async () => (await incidentOf("muted-0")).ended);
  await page.goto(`${url}/#/zones`);
  page.once("dialog", (dialog) => dialog.accept());
  await click("Delete");
  await page.getByText("No zones.").waitFor();
  assert((await incidentOf("muted-0")).muted);
});

test("a GeoJSON file is imported whole with its names, or not at all", async () => {
  /** @param {string} name @param {RegExp} answer */
  const upload = async (name, answer) => {
    const file = path.join(import.meta.dirname, `inputs/${name}.geojson`);
    await page.getByLabel("GeoJSON file").setInputFiles(file);
    await page.getByRole("status").getByText(answer).waitFor();
  };
  await upload("utm", /^Nothing imported: .*WGS 84/);
  await upload("kml_export", /^Imported 2 zones$/);
  await upload("mixed", /^Imported 2 zones, and skipped 1 feature/);
  /** @type {{features: Zone[]}} */
  const { features } = await cluster.ask("GET", "/v1/zones");
  const names = features.map(({ properties }) => properties.name);
  assert.deepEqual(names, ["Spandau yard", "Tegel yard", "mix A", "mix B"]);
  page.once("dialog", (dialog) => dialog.accept());
  await upload("kml_export", /^Imported 2 zones$/);
});

test("an old convoy opens where it is now, and its alert is marked where it was raised", async () => {
  // Its place is that at the end of the slice, which is `lateness_ms` before the alert came.
  const raisedMs = Date.parse((await incidentOf("b0")).started);
  await eventually("it is old", () => cluster.now() > raisedMs + STEP_MS + 300_000);
  await page.addInitScript(() => {
    const { arc, reset } = CanvasRenderingContext2D.prototype;
    const drawn = /** @type {number[][]} */ ([]);
    Object.assign(window, { drawn });
    CanvasRenderingContext2D.prototype.reset = function () {
      drawn.length = 0;
      reset.call(this);
    };
    /** @type {typeof arc} @this {CanvasRenderingContext2D} */
    CanvasRenderingContext2D.prototype.arc = function (x, y, radius, from, to) {
      drawn.push([x, y, radius]);
      arc.call(this, x, y, radius, from, to);
    };
  });
  const openedMs = cluster.now();
  await page.goto("about:blank");
  await open("b0");
  await page.getByText(/^Tracks from .* to now/).waitFor();
  const slider = page.getByLabel("Replay time");
  assert(Number(await slider.inputValue()) > openedMs - 120_000);

  await click("Earlier");
  await eventually("it goes back", async () => Number(await slider.getAttribute("min")) < raisedMs);
  await slider.evaluate((it, value) => {
    Object.assign(it, { value }).dispatchEvent(new Event("input"));
    return new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
  }, raisedMs);
  /** @type {number[][]} */
  const drawn = await page.evaluate("drawn");
  const [x, y] = drawn.find(([, , radius]) => radius === 10) ?? assert.fail("no mark");
  const near = drawn.filter((it) => it[2] === 6 && Math.hypot(it[0] - x, it[1] - y) < 20);
  assert.equal(near.length, 5);
});

test("an old silence opens at the vehicle's last fixes", async () => {
  await cluster.ask("POST", "/v1/tags", [{ vehicle: "lone", watched: true }]);
  const lastS = fleet.seconds + 400;
  fleet.add(["lone"], (s) => (s < lastS ? [20 * s, -40_000] : null));
  const silence = async () => (await cluster.ask("GET", "/v1/incidents?kind=silent")).incidents[0];
  const { id, raised } = await eventually("it is an alert", silence);
  await eventually("it is old", () => cluster.now() > Date.parse(raised) + STEP_MS / 2 + 60_000);
  await page.goto(`${url}/#/incident/${id}`);
  await page.getByText("Found silent").waitFor();
  await page.getByText(/^Tracks from/).waitFor();
  assert(
    Number(await page.getByLabel("Replay time").getAttribute("max")) <=
      Date.parse(raised) + STEP_MS / 2,
  );
});

test("a CSV export says who joined, and why the incident ended", async () => {
  /** @returns {Promise<string[]>} */
  const rows = async () =>
    parse(await exported("CSV")).map((it) => [it[1], it[3], it[6], it[8]].join("|"));
  await open("b0");
  assert((await rows()).includes("member|a-joiner|joined|"));
  await open("muted-0");
  assert((await rows()).some((row) => /^event\|\|ended\|(dispersed|silent)$/.test(row)));
});

test("the log has the changes and the exports beside the actions", async () => {
  await fetch(`${url}/v1/export?until=1`).then((answer) => answer.text());
  /** @type {{entries: LogEntry[]}} */
  const { entries } = await cluster.ask("GET", "/v1/log");
  const kinds = new Set(entries.map(({ what }) => what));
  const expected = "zone.saved zone.deleted zones.imported mute.started incident.noted";
  for (const kind of [...expected.split(" "), "incident.exported", "positions.exported"])
    assert(kinds.has(kind), kind);
  await page.getByRole("link", { name: "Log", exact: true }).click();
  await page.getByRole("row", { name: /zone deleted yard/ }).waitFor();
  assert.deepEqual(faults, []);
});
