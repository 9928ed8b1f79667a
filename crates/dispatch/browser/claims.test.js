// Rows, banners and exports say what is true now, and an export holds what its page shows.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { parse } from "csv-parse/sync";
import { Cluster, Fleet, PORT, eventually, five, handsOn, openBrowser } from "./support.js";

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await fleet.stop();
  await cluster.stop();
});
const flags = "--clock-speed 16 --duration-ms 20000 --lateness-ms 120000";
await cluster.up(...`--nodes 1 --port ${PORT + 13} ${flags}`.split(" "));
const { url } = cluster.nodes[0];
await cluster.ask("POST", "/v1/tags", [{ vehicle: "steady0", owner: "Acme", cargo: "fuel" }]);
const fleet = new Fleet(cluster);
fleet.add(five("steady"), (s) => [15 * s, -9000]);
fleet.add(five("parked"), () => [0, -20_000]);
// One column, whose rear half turns off.
fleet.add(five("front"), (s) => [15 * s, 0]);
fleet.add(five("rear"), (s) => [15 * s - 75, 15 * Math.max(0, s - 100)]);
fleet.add(["gone"], (s) => (s < 40 ? [20 * s, -40_000] : null));
const { browser, page, faults } = await openBrowser();
const { click, exported, visit } = handsOn(page);

/** @param {string} query @param {(it: Summary) => unknown} isIt @returns {Promise<Summary>} */
const listed = (query, isIt = () => true) =>
  eventually(`${query} is listed`, async () =>
    (await cluster.ask("GET", `/v1/incidents?${query}`)).incidents.find(isIt),
  );
/** @param {string} term */
const fact = (term) => page.locator(`dt:text-is("${term}") + dd`).innerText();
/** @param {string} hasText */
const row = (hasText) => page.locator("li.incident", { hasText });

/** Opens an incident, and gives what its two exports say of it. @param {string} id */
async function exportsOf(id) {
  await visit(`${url}/#/incident/${id}`);
  await page.getByText(/^Tracks from/).waitFor();
  /** @type {Record<string, string>[]} */
  const rows = parse(await exported("CSV"), { columns: true });
  const facts = rows.filter((it) => it.record === "fact").map((it) => [it.what, it.note]);
  const { properties } = JSON.parse(await exported("GeoJSON")).features[0];
  return { facts: Object.fromEntries(facts), properties };
}

test("an alert's exports have its owners and cargo", async () => {
  const { facts, properties } = await exportsOf((await listed("vehicle=steady")).id);
  assert.deepEqual([facts.owner, facts.cargo], [await fact("Owners"), await fact("Cargo")]);
  assert.deepEqual([properties.owners, properties.cargoes], [["Acme"], ["fuel"]]);
});

test("a convoy's exports say that it was raised when its page does", async () => {
  const { facts, properties } = await exportsOf((await listed("vehicle=steady")).id);
  assert.equal(facts.raised, properties.raised);
  assert((await fact("Raised")).endsWith(new Date(facts.raised).toLocaleTimeString("en-GB")));
});

test("the exports of a group that never was an alert do not say that it was raised", async () => {
  const { facts, properties } = await exportsOf(
    (await listed("section=standing&vehicle=parked")).id,
  );
  assert.deepEqual([facts.raised, properties.raised], [undefined, null]);
});

test("a vehicle's CSV has the contacts that its replay shows", async () => {
  await visit(`${url}/#/vehicle/parked0`);
  await page.getByText(/^Tracks from/).waitFor();
  await page.getByText("Who was near").click();
  await click("Find contacts");
  await page.locator("tr", { hasText: "parked1" }).getByRole("button").click();
  await page.getByText("With parked1").waitFor();
  /** @type {Record<string, string>[]} */
  const rows = parse(await exported("CSV"), { columns: true });
  assert.deepEqual(new Set(rows.map((it) => it.vehicle)), new Set(["parked0", "parked1"]));
});

test("a search that fails leaves no rows of the one before", async () => {
  await visit(`${url}/#/search`);
  await row("steady0").waitFor();
  await page.route("**/v1/search?*", (route) => route.abort(), { times: 1 });
  await page.getByLabel("Vehicle").fill("front");
  await click("Search");
  await page.getByRole("button", { name: "Try again" }).waitFor();
  assert.equal(await row("").count(), 0);
  await page.getByLabel("Vehicle").fill("");
});

test("an action on an incident's page takes its tick, and a later one hides no note", async () => {
  const { id } = await listed("vehicle=steady");
  await visit(`${url}/#/search`);
  await row("steady0").getByLabel("Pick").check();
  await row("steady0").getByRole("link").click();
  await page.locator(".members").getByText("steady0").waitFor();
  await page.getByLabel("Note").fill("driver called");
  await click("Acknowledge");
  await page.locator(".timeline").getByText("driver called").waitFor();
  await page.goBack();
  assert(!(await row("steady0").getByLabel("Pick").isChecked()));
  await cluster.ask("POST", `/v1/incidents/${id}/actions`, { state: "resolved", by: "Bo" });
  await page.reload();
  await row("steady0").getByText("Resolved by Bo").waitFor();
  assert.match(await row("steady0").innerText(), /driver called/);
});

test("a search's rows follow a colleague's action", async () => {
  const { id } = await listed("vehicle=front0");
  await visit(`${url}/#/search`);
  await row("front0").waitFor();
  await cluster.ask("POST", `/v1/incidents/${id}/actions`, { note: "seen", by: "Cy" });
  await row("front0").getByText("Cy: seen").waitFor();
});

test("a group that has split off is not said to have only just met", async () => {
  const first = await listed("vehicle=front0");
  const { id } = await listed("vehicle=rear0", (it) => it.id !== first.id);
  await visit(`${url}/#/incident/${id}`);
  assert.match(await fact("Facts"), /together since .* or earlier$/);
});

test("a vehicle's older alert follows an action, though the vehicle has left that convoy", async () => {
  const { id } = await listed("vehicle=front0", (it) => it.size === 5);
  await visit(`${url}/#/vehicle/rear0`);
  await row("front0").waitFor();
  // In a large fleet, a search's first answer does not reach back so far.
  const json = { incidents: [], next: "more", reached: new Date() };
  const asked = page.waitForResponse("**/v1/search?*");
  await page.route("**/v1/search?*", (route) => route.fulfill({ json }));
  await asked;
  await cluster.ask("POST", `/v1/incidents/${id}/actions`, { state: "resolved", by: "Di" });
  await row("front0").getByText("Resolved by Di").waitFor();
  await page.unroute("**/v1/search?*");
});

test("a vehicle that was last seen long ago is not said to be moving", async () => {
  await eventually("it has been silent for a while", () => fleet.seconds > 170);
  await visit(`${url}/#/vehicle/gone`);
  const said = await page.locator("dl", { hasText: "km/h" }).innerText();
  assert.match(said, /When last seen\s+\d+ km\/h/);
});

test("while only late positions arrive, the banner says so", async () => {
  await visit(url);
  fleet.isSilent = true;
  const banner = page.locator("#banner");
  await banner.getByText("The feed is silent").waitFor();
  await eventually("it tells of them", async () => {
    await cluster.store("lags", [[Math.floor(cluster.now()) - 600_000, [0, 80_000]]]);
    return banner.getByText("Positions arrive too late").isVisible();
  });
  assert.deepEqual(faults, []);
});
