// A dispatcher's shift, in a real browser against three real nodes. Each test builds on the last.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { parse } from "csv-parse/sync";
import {
  Cluster,
  Fleet,
  PORT,
  degrees,
  eventually,
  five,
  handsOn,
  openBrowser,
} from "./support.js";

const MARKUP = `<img src=x onerror="window.ran=1">/#?%`;
const FORMULA = `=HYPERLINK("x","y")`;
const NOTE = `=1+1 <b>police called</b><script>window.ran=1</script>`;

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await fleet.stop();
  await cluster.stop();
});
await cluster.up("--nodes", "3", "--port", String(PORT), "--clock-speed", "8");
const { browser, page, faults } = await openBrowser();
const fleet = new Fleet(cluster);
fleet.add([MARKUP, FORMULA, "t2", "t3", "t4"], (seconds) => [15 * seconds, 0]);
fleet.add(five("parked-"), () => [0, 3000]);

const rows = page.locator(".incident");
const banner = page.getByRole("alert");
const { click, counted, exported } = handsOn(page);
const picture = () =>
  page.locator("canvas").evaluate((it) => /** @type {HTMLCanvasElement} */ (it).toDataURL());

const first = await cluster.coordinator();
let id = "";

test("a convoy shows up by itself and chimes, while the standing group stays folded away", async () => {
  await page.addInitScript(() => {
    const { start } = OscillatorNode.prototype;
    OscillatorNode.prototype.start = function (when = 0) {
      document.body.dataset.tones = `${document.body.dataset.tones ?? ""} ${this.frequency.value}`;
      start.call(this, when);
    };
  });
  await page.goto(first.url);
  await page.getByLabel("Your name").fill("@ana");
  await page.getByText("Nothing needs attention.").waitFor();
  await click("Sound off");
  await page.getByText("10 vehicles in view").or(page.getByText("5 vehicles in view")).waitFor();
  await counted("New", 1);
  await counted("Standing", 1);
  assert.match(await rows.innerText(), /Convoy of 5/);
  assert((await rows.innerText()).includes(MARKUP));
  await page.locator("body[data-tones*='880 660 880']").waitFor();
  id = (await cluster.feed()).find((event) => event.kind === "convoy")?.id ?? assert.fail();
});

test("the list filters by vehicle and by kind", async () => {
  await page.getByLabel("Vehicle").fill("parked-3");
  await counted("New", 0);
  await counted("Standing", 1);
  await page.getByLabel("Vehicle").fill("");
  await page.getByLabel("Kind").selectOption("convoy");
  await counted("Standing", 0);
  await counted("New", 1);
  await page.getByLabel("Kind").selectOption("");
});

test("its page replays the tracks from before it began", async () => {
  await rows.getByRole("link").click();
  await page.getByText("Convoy of 5 detected").waitFor();
  await page.getByText(/^Tracks from/).waitFor();
  assert.deepEqual(await page.locator(".members li").allInnerTexts(), [
    MARKUP,
    FORMULA,
    "t2",
    "t3",
    "t4",
  ]);
  const time = async () => Number(await page.getByLabel("Replay time").inputValue());
  await click("Play");
  await eventually(
    "the replay goes back to the start",
    async () => (await time()) < fleet.startMs + 60_000,
  );
  const before = await picture();
  await eventually("the replay moves on", async () => (await time()) > fleet.startMs + 100_000);
  assert.notEqual(await picture(), before);
});

test("the node dies under a half-written note, and the acknowledgement still lands", async () => {
  await page.getByLabel("Note").fill(NOTE);
  process.kill(first.pid, "SIGKILL");
  await page.getByRole("link", { name: /cluster problem/ }).waitFor();
  await click("Acknowledge");
  await page.locator(".timeline").getByText("Acknowledged by @ana").waitFor();
  assert.equal(await page.locator("blockquote").innerText(), NOTE);
  for (const { url } of cluster.nodes.filter((node) => node !== first)) {
    const read = async () => (await fetch(`${url}/v1/incidents/${encodeURIComponent(id)}`)).json();
    await eventually(`${url} has it`, async () => (await read()).summary.last_action.note === NOTE);
  }
});

test("IDs and notes stay text, on the page and in the exports", async () => {
  assert.equal(await page.evaluate(() => "ran" in window), false);
  assert.equal(await page.locator("main img, main script, blockquote b").count(), 0);

  /** @type {Record<string, string>[]} */
  const table = parse(await exported("CSV"), { columns: true });
  const action = table.find((row) => row.record === "action");
  assert.deepEqual([action?.by, action?.note], ["'@ana", `'${NOTE}`]);
  assert(table.some((row) => row.vehicle === `'${FORMULA}`));
  assert(!table.flatMap(Object.values).some((cell) => /^[=+@-]/.test(cell)));

  /** @type {ReplayFeature[]} */
  const features = JSON.parse(await exported("GeoJSON")).features;
  const track = features.find(({ properties: it }) => it.role === "track" && it.vehicle === MARKUP);
  assert.equal(features.length, 6);
  assert.deepEqual(track?.geometry?.coordinates[0], degrees([0, 0]));
});

test("the cluster page shows the dead node, and its return", async () => {
  await page.getByRole("link", { name: "Cluster", exact: true }).click();
  await page.getByText("2 of 3", { exact: true }).waitFor();
  await page.getByText("Down", { exact: true }).waitFor();
  await cluster.up();
  await page.getByText("3 of 3", { exact: true }).waitFor();
  await page.getByText(/^Last \d+ slices?: median/).waitFor();
});

test("the incident's link opens on the restarted node, where it can be resolved", async () => {
  await page.goto("about:blank");
  await page.goto(`${first.url}/#/incident/${encodeURIComponent(id)}`);
  await page.locator(".timeline").getByText("Acknowledged by @ana").waitFor();
  await click("Resolve");
  await page.locator(".timeline").getByText("Resolved by @ana").waitFor();
  await page.getByRole("link", { name: "← Alerts" }).click();
  await counted("Resolved", 1);
});

test("zones are drawn and imported, and a mute hides a group without changing the record", async () => {
  await page.getByRole("link", { name: "Zones and mutes" }).click();
  await click("Draw a zone");
  for (const [x, y] of [
    [100, 100],
    [200, 100],
    [150, 200],
  ]) {
    await page.locator("canvas").click({ position: { x, y } });
  }
  await page.getByLabel("Name", { exact: true }).fill(MARKUP);
  await click("Save zone");
  await page.locator(".zones").getByText(MARKUP).waitFor();

  /** @type {Pair[]} */
  const ring = [
    [-500, 2500],
    [500, 2500],
    [500, 3500],
    [-500, 3500],
    [-500, 2500],
  ];
  const geometry = { type: "Polygon", coordinates: [ring.map(degrees)] };
  const buffer = Buffer.from(
    JSON.stringify({ type: "Feature", properties: { name: "Yard" }, geometry }),
  );
  await page
    .getByLabel("GeoJSON file")
    .setInputFiles({ name: "z.geojson", mimeType: "application/json", buffer });
  await page.getByText("New mute").click();
  await page.getByLabel("What").selectOption("Yard");
  await click("Mute");
  await page.locator(".mutes").getByText("Zone: Yard").waitFor();

  await page.getByRole("link", { name: /^Alerts/ }).click();
  await page.getByLabel("Zone").selectOption("Yard");
  await counted("Muted", 1);
  await counted("Standing", 0);
  await counted("Resolved", 0);
  assert.equal((await cluster.ask("GET", "/v1/groups?kind=stationary")).total, 1);
});

test("a banner tells of a silent feed, and goes when positions return", async () => {
  fleet.isSilent = true;
  await banner.getByText("The feed is silent").waitFor();
  await page.reload();
  await page.locator(".light:is(.good, .bad)").waitFor();
  assert.match(await banner.innerText({ timeout: 1000 }), /The feed is silent/, "after a reload");
  fleet.isSilent = false;
  await banner.waitFor({ state: "hidden" });
});

test("a banner tells of stale alerts", async () => {
  // No fault of whole processes stalls detection but leaves a coordinator, so the pulse is aged.
  await page.route(/\/console\/pulse/, async (route) => {
    const response = await route.fetch();
    const pulse = await response.json();
    await route.fulfill({ response, json: { ...pulse, published: pulse.published - 20 } });
  });
  await banner.getByText("Alerts are stale").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await banner.waitFor({ state: "hidden" });
});

test("a banner tells of a lost connection, and the console comes back by itself", async () => {
  cluster.nodes.forEach((node) => process.kill(node.pid, "SIGKILL"));
  await banner.getByText("Connection lost").waitFor();
  await cluster.up();
  await banner.waitFor({ state: "hidden" });
  await page.getByText("Live", { exact: true }).waitFor();
  assert.equal((await cluster.ask("GET", "/v1/actions")).actions.length, 2);
});

test("the console leaves a node that is paused", async (t) => {
  const through = () => page.locator(".light.good").getAttribute("title");
  const before = await through();
  const paused = cluster.nodes.find(({ url }) => before?.endsWith(url)) ?? assert.fail();
  // The fleet sends to the first node. If that hung, the feed would rightly show as silent.
  cluster.nodes = [...cluster.nodes.filter((node) => node !== paused), paused];
  process.kill(paused.pid, "SIGSTOP");
  t.after(() => process.kill(paused.pid, "SIGCONT"));
  await eventually("it is live through another", async () => (await through()) !== before);
});

test("only the cluster's own pages may call a node from another origin", async () => {
  /** @param {string} origin */
  const from = async (origin) => {
    const { status, headers } = await fetch(`${cluster.nodes[0].url}/v1/zones`, {
      headers: { origin },
    });
    return [status, headers.get("access-control-allow-origin")];
  };
  assert.deepEqual(await from(cluster.nodes[1].url), [200, cluster.nodes[1].url]);
  for (const origin of ["null", "http://127.0.0.1:1", `${cluster.nodes[1].url}.example`]) {
    assert.deepEqual(await from(origin), [403, null]);
  }
});

test("the page threw no error and asked nothing of another host", () =>
  assert.deepEqual(faults, []));
