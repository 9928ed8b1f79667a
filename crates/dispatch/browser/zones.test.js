// Editing zones, and the replay on small screens.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, Fleet, PORT, eventually, five, handsOn, openBrowser, square } from "./support.js";

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await fleet.stop();
  await cluster.stop();
});
await cluster.up(...`--nodes 1 --port ${PORT + 15} --clock-speed 8 --duration-ms 20000`.split(" "));
const { url } = cluster.nodes[0];
const fleet = new Fleet(cluster);
fleet.add(five("van-"), (seconds) => [15 * seconds, -9000]);
const { browser, page, faults } = await openBrowser();
const { click } = handsOn(page);

/** @returns {Promise<Zone[]>} */
const zones = async () => (await cluster.ask("GET", "/v1/zones")).features;

test("a zone is renamed and reshaped over a reload, and all that names it follows", async () => {
  await cluster.ask("PUT", "/v1/zones/yard", square([0, 0]));
  await cluster.ask("POST", "/v1/mutes", { zone: "yard", duration_s: 9999 });
  await cluster.ask("PUT", "/v1/priorities", { risk_zones: ["yard"] });
  await cluster.ask("PUT", "/v1/webhooks/x", {
    url: `${url}/healthz`,
    filter: { zones: ["yard"] },
  });
  const [before] = await zones();
  await page.goto(`${url}/#/zones`);
  await click("Edit");
  await page.getByLabel("Name", { exact: true }).fill("Tegel yard");
  // The zone fills 84% of the map's height.
  const { x, y, width, height } = (await page.locator("canvas").boundingBox()) ?? assert.fail();
  const [left, top] = [x + width / 2 - 0.42 * height, y + 0.08 * height];
  await page.mouse.move(left, top);
  await page.mouse.down();
  await page.mouse.move(left + 100, top + 100, { steps: 4 });
  await page.mouse.up();
  await page.reload();
  await click("Save zone");
  await page.locator(".mutes").getByText("Zone: Tegel yard").waitFor();
  await page.getByRole("button", { name: "Draw a zone" }).waitFor();

  const [changed, ...others] = await zones();
  const corners = (/** @type {Zone} */ zone) => zone.geometry.coordinates[0].map(String);
  assert.deepEqual([changed.properties.name, others], ["Tegel yard", []]);
  assert.equal(corners(changed).filter((it) => !corners(before).includes(it)).length, 1);
  assert.deepEqual((await cluster.ask("GET", "/v1/priorities")).risk_zones, ["Tegel yard"]);
  assert.deepEqual((await cluster.ask("GET", "/v1/webhooks")).webhooks[0].filter.zones, [
    "Tegel yard",
  ]);
});

test("1,500 zones are imported at once, and none if the last is faulty", async () => {
  const features = Array.from({ length: 1500 }, (_, number) => ({
    type: "Feature",
    properties: { NAME: `depot ${number}` },
    geometry: square([2000 * (number % 40), 2000 * Math.floor(number / 40) + 5000]),
  }));
  const upload = () => {
    const buffer = Buffer.from(`\ufeff${JSON.stringify({ type: "FeatureCollection", features })}`);
    return page.getByLabel("GeoJSON file").setInputFiles({ name: "z.json", mimeType: "", buffer });
  };
  const closing = features[1499].geometry.coordinates[0].pop() ?? assert.fail();
  await upload();
  await page.getByText(/^Nothing imported: feature 1500 \(depot 1499\)/).waitFor();
  assert.equal((await zones()).length, 1);

  features[1499].geometry.coordinates[0].push(closing);
  const shown = page.getByLabel("Importing").first().waitFor();
  await page.route(/\/v1\/zones\?/, (route) => shown.then(() => route.continue()));
  await upload();
  await page.getByText("Imported 1,500 zones").waitFor();
  assert.equal((await zones()).length, 1501);
});

for (const viewport of [
  { width: 390, height: 844 },
  { width: 820, height: 1180 },
]) {
  test(`at ${viewport.width} px no page scrolls sideways`, async () => {
    await page.setViewportSize(viewport);
    const pages = {
      "": ".incident",
      search: ".incident",
      "vehicle/van-0": ".incident",
      zones: ".zones li",
      log: "td",
      cluster: ".nodes td",
      settings: ".webhooks td",
    };
    for (const [name, content] of Object.entries(pages)) {
      await page.goto("about:blank");
      await page.goto(`${url}/#/${name}`);
      await page.locator(content).first().waitFor();
      const excess = await page
        .locator("html, main, aside, .body, .card")
        .evaluateAll((all) => all.map((it) => it.scrollWidth - it.clientWidth));
      assert.equal(Math.max(...excess), 0, name);
    }
  });

  test(`at ${viewport.width} px the replay can be used, and a pinch zooms`, async () => {
    const { id } = await eventually("there is a convoy", async () => (await cluster.feed()).at(0));
    await page.setViewportSize(viewport);
    await page.goto("about:blank");
    await page.goto(`${url}/#/incident/${id}`);
    await page.getByText(/^Tracks from/).waitFor();
    const map = (await page.locator("canvas").boundingBox()) ?? assert.fail();
    const slider = (await page.getByLabel("Replay time").boundingBox()) ?? assert.fail();
    assert(map.height > 300 && slider.width > 300 && slider.y < viewport.height);
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), viewport.width);

    const pixelsAMetre = async () => {
      const [count, unit] = (await page.locator(".ruler").innerText()).split(" ");
      const { width } = (await page.locator(".ruler").boundingBox()) ?? assert.fail();
      return width / Number(count) / (unit === "km" ? 1000 : 1);
    };
    await page.getByLabel("Follow").check();
    await page.waitForTimeout(100);
    const [before, touch] = [await pixelsAMetre(), await page.context().newCDPSession(page)];
    const fingers = (/** @type {number} */ gap) =>
      [-gap, gap].map((dx, id) => ({ id, x: map.width / 2 + dx, y: map.y + map.height / 3 }));
    await touch.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: fingers(25) });
    await touch.send("Input.dispatchTouchEvent", { type: "touchMove", touchPoints: fingers(100) });
    await touch.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    await eventually("it zooms", async () => Math.abs((await pixelsAMetre()) / before - 4) < 0.2);
    assert.deepEqual(faults, []);
  });
}
