// Each SOS reaches the dispatcher. The clock is real, so that several fit between two closes.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, PORT, eventually, handsOn, openBrowser } from "./support.js";

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await cluster.stop();
});
await cluster.up(...`--nodes 1 --port ${PORT + 8}`.split(" "));
const { url } = cluster.nodes[0];
const watches = ["a", "b"].map((vehicle) => ({ vehicle, watched: true }));
await cluster.ask("POST", "/v1/tags", watches);
const { browser, page, faults } = await openBrowser();
const { click, counted, exported, visit } = handsOn(page);

/** @param {string} vehicle @returns {Promise<Summary | undefined>} */
const waiting = async (vehicle) =>
  (await cluster.ask("GET", `/v1/incidents?kind=guard&vehicle=${vehicle}`)).incidents[0];

/** Returns once the board has it. @param {string} vehicle */
async function press(vehicle, ageMs = 0) {
  const before = await waiting(vehicle);
  const row = { vehicle, time: cluster.now() - ageMs, lat: 50, lon: 8, alarm: "sos" };
  await eventually("it is stored", async () => {
    return (await cluster.ask("POST", "/v1/positions", [row])).refused[0]?.status !== "retry";
  });
  await eventually(
    "it is raised",
    async () => (await waiting(vehicle))?.explanation !== before?.explanation,
  );
}

test("each SOS chimes, though no slice has closed since the last", async () => {
  await page.addInitScript(`{
    const { start } = OscillatorNode.prototype;
    window.chimes = 0;
    OscillatorNode.prototype.start = function (at) { chimes += this.frequency.value === 660; start.call(this, at); };
  }`);
  const chimes = async () => Number(await page.evaluate("chimes"));
  await visit(url);
  await counted("New", 0);
  await click("Sound off");
  await eventually("the sound is on", chimes);
  const published = async () => (await cluster.ask("GET", "/v1/status")).published;
  const first = await published();
  await eventually("the watches count", async () => (await published()) > first);
  // Of three presses in 10 s, two share a slice.
  for (const [index, vehicle] of ["a", "b", "b"].entries()) {
    await sleep(3100); // The least gap between two sounds.
    assert.equal(await chimes(), 1 + index);
    await press(vehicle);
    await eventually("it chimes", async () => (await chimes()) === 2 + index);
  }
});

/** Holds up a click's request, as a hung node does, until another SOS has come. @param {string} name @param {string} vehicle */
async function clickBeforeAlarm(name, vehicle) {
  await page.route(/\/actions$/, (route) => press(vehicle).then(() => route.continue()), {
    times: 1,
  });
  await Promise.all([page.waitForResponse(/\/actions$/), click(name)]);
  assert(await waiting(vehicle), "nobody has seen the later SOS");
  await page.getByText(/raised again(, so|$)/).waitFor();
}

test("resolving several alerts leaves one whose SOS came after the click", async () => {
  await visit(`${url}/#/`);
  await page.getByLabel("Kind").selectOption("guard");
  await counted("New", 2);
  await page.getByLabel("Pick all").check();
  await clickBeforeAlarm("Resolve 2", "a");
  assert.equal(await waiting("b"), undefined);
});

test("Resolve does not cover an SOS that came after the click", async () => {
  await press("b");
  await visit(`${url}/#/incident/${(await waiting("b"))?.id}`);
  await clickBeforeAlarm("Resolve", "b");
  await page.locator(".explanation", { hasText: "4 alarms in all" }).waitFor();
  await click("Resolve");
  await eventually("it is resolved", async () => !(await waiting("b")));
  assert.deepEqual(faults, []);
});

test("each press keeps its one time, on the page and in both exports", async () => {
  await press("b");
  const { id } = (await waiting("b")) ?? assert.fail();
  /** @returns {Promise<Detail>} */
  const detail = () => cluster.ask("GET", `/v1/incidents/${id}`);
  const before = (await detail()).timeline.map(({ at }) => at);
  await cluster.ask("POST", `/v1/incidents/${id}/actions`, { state: "resolved" });
  const pressedMs = cluster.now();
  await press("b");
  const { summary, timeline } = await detail();
  const times = timeline.map(({ at }) => at);
  assert.deepEqual(times, [...before, summary.raised]);
  assert(Date.parse(summary.raised) >= pressedMs);

  await visit(`${url}/#/incident/${id}`);
  await page.getByText(/^Tracks from/).waitFor();
  const shown = await page.locator(".timeline li:not(.deed) time").allInnerTexts();
  const clock = (/** @type {string} */ at) => new Date(at).toLocaleTimeString("en-GB");
  assert.deepEqual(
    shown.map((it) => it.slice(-8)),
    times.map(clock).reverse(),
  );
  const { properties } = JSON.parse(await exported("GeoJSON")).features[0];
  assert.deepEqual([properties.raised, properties.timeline], [summary.raised, timeline]);
  const events = [...(await exported("CSV")).matchAll(/,event,([^,]+)/g)];
  assert.deepEqual(
    events.map(([, at]) => at),
    times,
  );
});

test("the timeline has presses and actions in the order of their arrival", async () => {
  await press("c", -20_000);
  const { id } = (await waiting("c")) ?? assert.fail();
  await cluster.ask("POST", `/v1/incidents/${id}/actions`, { state: "resolved" });
  await press("c", 30_000);
  await visit(`${url}/#/incident/${id}`);
  await page.locator(".timeline").getByText("Raised again").waitFor();
  const lines = await page.locator(".timeline li > div").allInnerTexts();
  assert.match(lines.join("\n"), /^Raised again.*\(arrived late\)\nResolved.*\n.* detected$/);
});

test("a filter does not hide another truck's SOS in silence", async () => {
  await visit(url);
  await page.getByLabel("Vehicle", { exact: true }).fill("nobody");
  await counted("New", 0);
  await press("stranger");
  await page.getByText("The filters hide an SOS").waitFor();
  await click("Show all");
  await page.getByText("stranger").first().waitFor();
  await page.getByText("The filters hide an SOS").waitFor({ state: "hidden" });
});

test("a mute hides an SOS only if it names it, and its user has been warned", async () => {
  await visit(`${url}/#/incident/${(await waiting("b"))?.id}`);
  await page.locator(".members").getByText("b").waitFor();
  await page.getByText("Mute these vehicles").click();
  await click("Mute");
  await page.getByText("Alarms still get through").waitFor();
  assert(await waiting("b"));

  await page.getByLabel("Alarms to hide").fill("sos");
  let warning = "";
  page.once("dialog", (dialog) => ((warning = dialog.message()), dialog.accept()));
  await click("Mute");
  await eventually("it is hidden", async () => !(await waiting("b")));
  assert.match(warning, /nobody will be told of these alarms: sos/);
  await visit(`${url}/#/zones`);
  await page.getByText("Hides alarms: sos").waitFor();
  assert.deepEqual(faults, []);
});
