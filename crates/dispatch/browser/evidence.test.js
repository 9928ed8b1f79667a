// What a vehicle's or an alert's page draws and dates is what happened.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, Fleet, PORT, degrees, eventually, handsOn, openBrowser } from "./support.js";

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await fleet.stop();
  await cluster.stop();
});
await cluster.up(...`--nodes 1 --port ${PORT + 4} --clock-speed 8`.split(" "));
const { url } = cluster.nodes[0];
/** @param {Pair} end */
const planTo = (end) => ({
  vehicles: ["strays"],
  route: { type: "LineString", coordinates: [degrees([0, 0]), degrees(end)] },
});
await cluster.ask("PUT", "/v1/plans/east", planTo([90_000, 0]));
await cluster.ask("POST", "/v1/tags", [{ vehicle: "calls", watched: true }]);
const fleet = new Fleet(cluster);
fleet.add(["strays"], (s) => [0, 30 * s]);
const { browser, page, faults } = await openBrowser();
const { click, visit } = handsOn(page);

await page.addInitScript(`{
  const pen = CanvasRenderingContext2D.prototype;
  const { beginPath, moveTo, lineTo, stroke } = pen;
  let steps = 0;
  window.strokes = {};
  pen.beginPath = function () { steps = 0; beginPath.call(this); };
  // Each line begins with a step to where it is.
  pen.moveTo = function (...to) { steps--; moveTo.apply(this, to); };
  pen.lineTo = function (...to) { steps++; lineTo.apply(this, to); };
  pen.stroke = function () { strokes[this.globalAlpha.toFixed(2)] = steps; stroke.call(this); };
}`);
const OPACITY = { driven: "0.80", corridor: "0.20" };
/** How many steps such a line had when it was last drawn. @param {keyof OPACITY} line */
const drawn = (line) => page.evaluate(`strokes["${OPACITY[line]}"]`);

/** A fix every 10 s. @param {number} fromMs @param {number} count @returns {[number, Pair][]} */
const drive = (fromMs, count, north = -50_000) =>
  Array.from({ length: count }, (_, step) => [fromMs + 10_000 * step, [150 * step, north]]);

for (const [when, agoMs] of Object.entries({ live: 680_000, past: 7_200_000 })) {
  test(`a ${when} replay draws no way through a silence, and takes its backlog`, async () => {
    const fixes = drive(cluster.now() - agoMs, 60);
    await cluster.store(when, fixes.toSpliced(10, 20));
    await visit(`${url}/#/vehicle/${when}`);
    assert.equal(await eventually("it is drawn", () => drawn("driven")), 9 + 29);
    await cluster.store(when, fixes.slice(10, 30));
    await eventually("the whole way is drawn", async () => (await drawn("driven")) === 59);
  });
}

test("an open replay fills a short hole whose backlog comes minutes later", async () => {
  const fixes = drive(cluster.now() - 1_900_000, 188);
  await cluster.store("holed", fixes.toSpliced(100, 2));
  await visit(`${url}/#/vehicle/holed`);
  const steps = Number(await eventually("it is drawn", () => drawn("driven")));
  await cluster.store("holed", fixes.slice(100, 102));
  await eventually("the hole is filled", async () => (await drawn("driven")) === steps + 2);
});

test("who was near covers the hours that are asked for, and says which", async () => {
  const metMs = cluster.now() - 4 * 3_600_000;
  await cluster.store("robbed", [...drive(metMs, 9, 90_000), ...drive(metMs + 10_000_000, 9, 0)]);
  await cluster.store("scout", drive(metMs, 9, 90_020));
  await visit(`${url}/#/vehicle/robbed`);
  await page.getByText(/^Tracks from/).waitFor();
  await page.getByText("Who was near").click();
  const from = new Date(metMs - 60_000).toLocaleString("sv").replace(" ", "T").slice(0, 16);
  await page.getByLabel("Near from").fill(from);
  await click("Find contacts");
  await page.getByRole("link", { name: "scout" }).waitFor();
  assert.match(await page.locator(".contacts").innerText(), RegExp(`from .*${from.slice(11)}`));
});

test("an SOS is dated when it came", async () => {
  const [lon, lat] = degrees([0, -9000]);
  await visit(url);
  const before = cluster.now();
  await eventually("it is stored", async () => {
    const row = { vehicle: "calls", time: before, lat, lon, alarm: "sos" };
    return (await cluster.ask("POST", "/v1/positions", [row])).refused[0]?.status !== "retry";
  });
  await page.getByRole("link", { name: "Tracker alarm: calls" }).click();
  const [, count, unit] = /(\d+) (\w+)/.exec(await page.getByText(/^Open for/).innerText()) ?? [];
  // The page's clock may be a moment ahead.
  assert(Number(count) * (unit === "s" ? 1000 : 60_000) <= cluster.now() - before + 2000, count);
  const times = page.locator('dt:text-is("Raised") + dd, .timeline time');
  await eventually("its times agree", async () => new Set(await times.allInnerTexts()).size === 1);
  assert.doesNotMatch(await page.locator("aside").innerText(), /\dZ/);
});

test("a corridor alert draws the plan that was broken, and no later one", async () => {
  await visit(url);
  await page.getByRole("link", { name: "Off its plan: strays" }).click();
  await eventually("its corridor is drawn", () => drawn("corridor"));
  const later = { ...planTo([0, 9_000]), from: new Date(0) };
  later.route.coordinates.push(degrees([0, 90_000]));
  await cluster.ask("PUT", "/v1/plans/east", later);
  await cluster.ask("PUT", "/v1/plans/north", later);
  await visit(page.url());
  await page.getByText("Corridor of east", { exact: true }).waitFor();
  assert.equal(await eventually("it is drawn", () => drawn("corridor")), 1);
  assert.deepEqual(faults, []);
});
