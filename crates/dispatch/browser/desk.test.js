// What a dispatcher's click, form or place in a list comes to, while the road and colleagues go on.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, Fleet, PORT, eventually, five, handsOn, openBrowser, square } from "./support.js";

const CONVOYS = 60;

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await fleet.stop();
  await cluster.stop();
});
const { browser, page, faults } = await openBrowser();
const flags = "--clock-speed 16 --duration-ms 20000 --lateness-ms 120000";
await cluster.up(...`--nodes 1 --port ${PORT + 38} ${flags}`.split(" "));
const { url } = cluster.nodes[0];
const fleet = new Fleet(cluster);
const { click } = handsOn(page);

for (let number = 0; number < CONVOYS; number++)
  fleet.add(five(`c${number}-`), (s) => [15 * s, 1000 * number]);
fleet.add(["truck-7"], (s) => (s < 60 ? [15 * s, -3000] : null));
fleet.add(["truck-70"], (s) => [15 * s, -6000]);
fleet.add(five("halts-"), (s) => [15 * Math.min(s, 200), -9000]);
five("parts-").forEach((vehicle, index) =>
  fleet.add([vehicle], (s) => [15 * (s - index), -30_000 + 10 * index * Math.max(0, s - 200)]),
);

/** @param {string} name */
async function open(name) {
  await page.goto("about:blank");
  await page.goto(`${url}/#/${name}`);
}
/** @param {string} target */
const read = (target) => cluster.ask("GET", target);
/** @param {string} vehicle @returns {Promise<Summary>} */
const alertOf = (vehicle, isDue = (/** @type {Summary} */ it) => Boolean(it)) =>
  eventually(`${vehicle} has its alert`, async () =>
    (await read(`/v1/search?member=${vehicle}`)).incidents.find(isDue),
  );
/** @param {string} label */
const labelled = (label) => page.getByLabel(label, { exact: true });
/** The field has been refused, and has the focus. @param {string} label */
const isRefused = (label) => labelled(label).and(page.locator(":invalid:focus")).waitFor();
/** @param {string} term */
const fact = (term) => page.locator(`dt:text-is("${term}") + dd`).innerText();
/** @param {number} time */
const clock = (time) => new Date(time).toLocaleTimeString("en-GB");
/** @param {string} name @returns {Promise<Webhook>} */
const webhook = (name) =>
  eventually(`${name} is saved`, async () =>
    (await read("/v1/webhooks")).webhooks.find((/** @type {Webhook} */ it) => it.name === name),
  );
const rows = page.locator("li.incident");
/** @param {import("playwright-core").Locator} element */
const boxOf = async (element) => (await element.boundingBox()) ?? assert.fail("it is not shown");

test("a click that was aimed at Acknowledge does nothing once a colleague has acknowledged", async () => {
  const { id } = await alertOf("c0-0");
  await open(`incident/${id}`);
  const acknowledge = page.getByRole("button", { name: "Acknowledge" });
  await acknowledge.waitFor();
  const before = await boxOf(acknowledge);
  await cluster.ask("POST", `/v1/incidents/${id}/actions`, { state: "acknowledged", by: "bo" });
  await page.locator(".chip").getByText("Acknowledged by bo").waitFor();
  // The facts above the buttons may have grown by a line.
  const { y, height } = await boxOf(page.getByRole("button", { name: "Resolve" }));
  await page.mouse.click(before.x + 20, y + height / 2);
  await labelled("Note").fill("after the click");
  await click("Add note");
  await page.locator("blockquote").getByText("after the click").waitFor();
  assert.equal((await read(`/v1/incidents/${id}`)).summary.state, "acknowledged");
});

test("a webhook's filter is never widened by an empty owner, a reload or an edit", async () => {
  await cluster.ask("PUT", "/v1/zones/yard", square([0, -90_000]));
  await open("settings");
  await labelled("Name").fill("pager");
  await labelled("URL").fill(`${url}/healthz`);
  await labelled("Zone").selectOption({ label: "yard" });
  await labelled("Least priority").fill("30");
  await labelled("Tag").selectOption("owner:");
  for (const nobody of ["", "  "]) {
    await labelled("Owner or cargo").fill(nobody);
    await click("Add webhook");
    await isRefused("Owner or cargo");
  }
  await labelled("Owner or cargo").fill("acme");
  await page.reload();
  await click("Add webhook");
  const { filter } = await webhook("pager");
  assert.deepEqual(
    [filter.tags, filter.zones, filter.min_priority],
    [["owner:acme"], ["yard"], 30],
  );

  await cluster.ask("PATCH", "/v1/webhooks/pager", { filter: { tags: ["owner:a", "cargo:b"] } });
  await open("settings");
  await click("Edit");
  await labelled("Owner or cargo").first().fill("z");
  await click("Save webhook");
  await page.getByText("Saved pager").waitFor();
  assert.deepEqual((await webhook("pager")).filter.tags, ["owner:z", "cargo:b"]);
});

test("a name of spaces, a mute of no owner and a track from the future are refused at the field", async () => {
  await open("settings");
  await labelled("URL").fill(`${url}/healthz`);
  for (const name of ["   ", ".."]) {
    await labelled("Name").fill(name);
    await click("Add webhook");
    await isRefused("Name");
  }
  await open("zones");
  await page.getByText("New mute").click();
  await labelled("What").selectOption({ label: "All that have a tag" });
  await labelled("Tag").selectOption("owner:");
  await click("Mute");
  await isRefused("Owner or cargo");
  await labelled("What").selectOption({ label: "Zone: yard" });
  await click("Mute");
  await page.getByText("Muted for 1 hour").waitFor();

  await open("vehicle/truck-70");
  await page.getByText(/^Tracks from/).waitFor();
  await labelled("Track from").fill("2099-01-01T00:00");
  await click("Show track");
  await isRefused("Track from");
});

test("the Log page says what a change replaced", async () => {
  await cluster.ask("POST", "/v1/admin", { set: { values: { crowd_above: 77 } } });
  await cluster.ask("POST", "/v1/admin", { set: { values: { slice_ms: 1 } } }).then(
    () => assert.fail("it was taken"),
    () => {},
  );
  await open("log");
  await page.getByText(/^Was: crowd_above \d+$/).waitFor();
  assert.equal(await page.locator("tr").filter({ hasText: "slice_ms" }).count(), 0);
});

test("an incident says when it stopped, how long it was, and when its alert came", async () => {
  const halted = await alertOf("halts-0", (it) => it.kind === "stationary");
  await open(`incident/${halted.id}`);
  assert.match(
    await fact("Facts"),
    new RegExp(`together since .*${clock(Date.parse(halted.since))}`),
  );
  /** @type {Detail} */
  const { timeline } = await read(`/v1/incidents/${halted.id}`);
  const stop = Date.parse(timeline.find(({ what }) => what.type === "changed")?.at ?? "");
  assert(stop >= fleet.startMs + 200_000);
  assert((await fact("Stopped")).endsWith(clock(stop)));
  assert((await fact("Raised")).endsWith(clock(Date.parse(halted.raised))));
  assert.equal(Date.parse(halted.raised), Date.parse(timeline[0].at) + 120_000);

  const parted = await alertOf("parts-0", (it) => it.ended !== null);
  await open(`incident/${parted.id}`);
  const length = /([\d,]+) m long/.exec(await fact("Facts"))?.[1].replace(",", "");
  // It was 60 m long, and its members' last step apart is within the radius.
  assert(Number(length) >= 59 && Number(length) < 450, length);
});

test("ticks, pages and the place outlast an action and a look at an incident", async () => {
  await alertOf(`c${CONVOYS - 1}-0`);
  const isInView = async (/** @type {number} */ index) => {
    const { y } = await boxOf(rows.nth(index));
    return y > 0 && y < 768;
  };
  for (const [name, far] of /** @type {const} */ ([
    ["", 40],
    ["search", 55],
  ])) {
    await open(name);
    if (name) await click("Older");
    await rows.nth(far).getByLabel("Pick").check();
    if (name) {
      const other = rows.nth(far - 1).filter({ has: page.getByRole("link") });
      await other.getByRole("button", { name: "Acknowledge" }).click();
      await other.getByText("Acknowledged by").waitFor();
      assert(await isInView(far));
    }
    await rows.nth(far).getByRole("link").click();
    await labelled("Note").waitFor();
    await page.goBack();
    await page.getByRole("button", { name: "Resolve 1" }).waitFor();
    await eventually("the row is in view again", () => isInView(far));
    assert.equal(await rows.locator(":checked").count(), 1);
  }
});

test("on a phone, the actions come into view with a tick far down", async () => {
  await page.setViewportSize({ width: 390, height: 750 });
  for (const name of ["", "search"]) {
    await open(name);
    await rows.nth(30).getByLabel("Pick").check();
    const { y } = await boxOf(page.getByRole("button", { name: "Resolve 1" }));
    assert(y > (await boxOf(page.locator("main"))).y && y < 700, `${name}: ${y}`);
  }
  await page.setViewportSize({ width: 1366, height: 768 });
});

test("on a phone, Next shows the first row of the next page", async () => {
  await page.setViewportSize({ width: 390, height: 750 });
  await open("");
  await click("Next");
  await page.getByText(/^51 to/).waitFor();
  const [{ y }, bar] = [await boxOf(rows.first()), await boxOf(page.locator(".picking"))];
  await click("Previous");
  await page.setViewportSize({ width: 1366, height: 768 });
  assert(y >= Math.max(0, bar.y + bar.height - 1) && y < 700, `${y}`);
});

test("a silent vehicle is offered beside those whose IDs hold its own", async () => {
  const reporting = async () => (await read("/v1/vehicles?search=truck-7")).total;
  await eventually("truck-7 no longer reports", async () => (await reporting()) === 1);
  await open("");
  await labelled("Vehicle").fill("truck-7");
  await page.getByRole("link", { name: "truck-70" }).waitFor();
  await page.getByRole("link", { name: "truck-7", exact: true }).click();
  await page.getByRole("heading", { name: "truck-7" }).waitFor();
});

test("a vehicle's page follows when it reports again and gets an alert", async () => {
  await eventually("the silence is long", () => fleet.seconds > 400);
  await open("vehicle/truck-7");
  await page.getByText("No alert matches.").waitFor();
  await page.getByText(/^Tracks from/).waitFor();
  const backMs = cluster.now();
  fleet.add(["truck-7", ...five("escort-")], (s) => [15 * s, -3000]);
  await rows.getByText("Convoy of 6").waitFor();
  const end = async () => Number(await labelled("Replay time").getAttribute("max"));
  await eventually("the map reaches its return", async () => (await end()) > backMs);
  assert.deepEqual(faults, []);
});
