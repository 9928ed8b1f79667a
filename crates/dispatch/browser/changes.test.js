// Changing plans and importing zones loses nothing, and a backlog corrects what a page shows.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, PORT, degrees, eventually, handsOn, openBrowser, square } from "./support.js";

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await cluster.stop();
});
await cluster.up(...`--nodes 1 --port ${PORT + 3} --clock-speed 8`.split(" "));
const { url } = cluster.nodes[0];
const { browser, page, faults } = await openBrowser();
const { click, visit } = handsOn(page);

/** @returns {Promise<Record<string, Plan>>} */
const plans = async () => (await cluster.ask("GET", "/v1/plans")).plans;

/** @param {string} vehicle @param {string} name */
async function beginPlan(vehicle, name) {
  await visit(url);
  await page.evaluate("sessionStorage.clear()");
  await visit(`${url}/#/vehicle/${vehicle}`);
  await page.getByText("Give it a plan").click();
  await page.getByLabel("Plan name").fill(name);
}

/** @type {string[]} */
const questions = [];
let whileAsked = async () => {};
page.on("dialog", async (dialog) => {
  questions.push(dialog.message());
  await whileAsked();
  await dialog.accept();
});

/** Gives what the page says to it. */
async function savePlan() {
  await click("Save plan");
  return page.locator("#toast:visible").innerText();
}

test("changing one value of a plan keeps the rest, and a colleague's change", async () => {
  await cluster.ask("PUT", "/v1/zones/yard", square([0, 0]));
  await cluster.ask("PUT", "/v1/plans/run-1", {
    vehicles: ["load", "escort"],
    until: new Date(cluster.now() + 86_400_123),
    route: { type: "LineString", coordinates: [degrees([0, 0]), degrees([9000, 70])] },
    width_m: 300,
    stop_s_max: 600,
    dark_s_max: 100,
    stop_zones: ["yard"],
    alarms: ["door"],
    note: "Call first",
  });
  await beginPlan("load", "run-1");
  const shown = await page.getByLabel("Longest stop").inputValue();
  await page.getByLabel("Longest stop").fill("20");
  const before = { ...(await plans())["run-1"], width_m: 400 };
  await cluster.ask("PUT", "/v1/plans/run-1", before);
  assert.equal(await savePlan(), "Plan saved");
  assert.deepEqual((await plans())["run-1"], { ...before, stop_s_max: 1200 });
  assert.equal(shown, "10");

  await page.locator(".plans").getByText("20 min").waitFor();
  await click("Edit plan");
  await click("Clear route");
  await click("Save plan");
  await page.locator(".plans").getByText("400 m wide").waitFor({ state: "detached" });
  const cleared = (await plans())["run-1"];
  const { from } = cleared;
  assert.deepEqual(cleared, { ...before, from, stop_s_max: 1200, route: null, width_m: null });
  assert(Date.parse(from) > Date.parse(before.from), "another corridor holds from now");
});

test("reusing a plan's name does not take it from other trucks", async () => {
  await cluster.ask("PUT", "/v1/plans/night", { vehicles: ["one", "two"], stop_s_max: 600 });
  const before = await plans();
  await beginPlan("three", "night");
  assert.match(await savePlan(), /^Not saved: night is the plan of one, two/);
  assert.deepEqual(await plans(), before);
});

test("a width without a route is refused", async () => {
  await beginPlan("four", "narrow");
  await page.getByLabel("Width").fill("200");
  assert.match(await savePlan(), /a width needs a route/);
});

test("a plan for a tag that no vehicle has can be found and deleted", async () => {
  await beginPlan("four", "typo");
  await page.getByLabel("Tag", { exact: true }).selectOption("cargo:");
  await page.getByLabel("Owner or cargo").fill("glod");
  await click("Save plan");
  await page.getByRole("heading", { name: "Plan typo" }).waitFor();
  await visit(`${url}/#/vehicle/five`);
  await page.getByText("Plans of other tags").click();
  await click("Delete plan");
  await eventually("it is gone", async () => !(await plans()).typo);
});

test("an import replaces only the zones that its question has named", async () => {
  const names = ["A", "B", "C", "D", "E", "Köln; Tor 3", "Twin"];
  const draw = (/** @type {string} */ name) =>
    cluster.ask("PUT", `/v1/zones/${encodeURIComponent(name)}`, square([0, 0]));
  for (const name of names) await draw(name);
  const features = [...names, "Gate"].map((name) => ({
    type: "Feature",
    properties: { name },
    geometry: square([5000, 0]),
  }));
  const buffer = Buffer.from(JSON.stringify({ type: "FeatureCollection", features }));
  questions.length = 0;
  whileAsked = () => draw(questions.length === 1 ? "Gate" : "Not in the file");
  await visit(`${url}/#/zones`);
  await page.getByLabel("GeoJSON file").setInputFiles({ name: "z.json", mimeType: "", buffer });
  await page.getByText("Imported 8 zones").waitFor({ state: "attached" });
  assert.deepEqual(
    questions.map((it) => it.split("\n").slice(2)),
    [names, [...names, "Gate"].sort()],
  );
});

test("a backlog corrects where a truck was last seen, also from before the founding", async () => {
  const now = cluster.now();
  for (const [hoursAgo, east] of [
    [30, 10_000],
    [3, 37_000],
  ]) {
    await cluster.store("stolen", [[now - hoursAgo * 3_600_000, [east, 0]]]);
    await visit(`${url}/#/vehicle/stolen`);
    await page.getByText(`52.5000, ${degrees([east, 0])[0].toFixed(4)}`).waitFor();
  }
  assert.deepEqual(faults, []);
});
