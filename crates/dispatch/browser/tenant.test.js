// The console of a haulier whose trucks share a convoy with a rival's.

import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { after, test } from "node:test";
import { Cluster, Fleet, PORT, convoy, eventually, handsOn, openBrowser } from "./support.js";

const cluster = new Cluster();
const keys = path.join(cluster.folder, "keys");
after(async () => {
  await fleet.stop();
  await browser.close();
  await cluster.stop();
});
await convoy("keys", "--out", keys);
const flags = `--nodes 1 --port ${PORT + 41} --clock-speed 8 --duration-ms 20000 --lateness-ms 80000`;
await cluster.up(...flags.split(" "), "--keys", path.join(keys, "hosts/localhost"));
const { url } = cluster.nodes[0];
const { browser, page, faults } = await openBrowser();
const { click } = handsOn(page);

const admin = fs.readFileSync(path.join(keys, "tokens/admin"), "utf8").trim();
/** @param {string} method @param {string} target @param {unknown} [data] */
cluster.ask = async (method, target, data) => {
  const headers = { authorization: `Bearer ${admin}` };
  const options = { method, data, headers, failOnStatusCode: true };
  return (await page.request.fetch(url + target, options)).json();
};
({ charter: cluster.charter } = await cluster.ask("GET", "/v1/status"));
const fleet = new Fleet(cluster);
const rivals = [0, 1, 2, 3].map((number) => `a-rival::RIVAL${number}`);
fleet.add([...rivals, "bee::truck-1", "bee::truck-2"], (seconds) => [15 * seconds, 0]);

let sharedLink = "";

test("a tenant follows, tags and guards its own trucks, and is sent nothing of a rival's", async () => {
  const wanted = { name: "ana", scopes: ["dispatch"], tenant: "bee", adopt: true };
  const { token } = await cluster.ask("POST", "/v1/tokens", wanted);
  await page.goto(url);
  await page.getByLabel("Token").fill(token);
  page.on("response", async (answer) => {
    const text = await answer.text().catch(() => "");
    if (answer.status() === 403 || /RIVAL|a-rival|bee::/.test(text)) faults.push(answer.url());
  });
  await click("Sign in");
  await page.getByText("truck-1, truck-2 and 4 more").first().waitFor();
  const headers = { authorization: `Bearer ${token}` };
  const map = await (await page.request.get(`${url}/console/map`, { headers })).json();
  assert.equal(map.total, 2);

  await page.locator('a[href^="#/incident/"]').first().click();
  await page.getByText("and 4 of other fleets").waitFor();
  await page.getByText(/^Tracks from/).waitFor();
  await page.getByText("Only the control room acts on alerts.").waitFor();
  sharedLink = page.url();
  await page.getByRole("link", { name: "truck-1", exact: true }).click();
  await page.getByText("Change its tags").click();
  await page.getByLabel("Cargo", { exact: true }).fill("honey");
  await click("Save tags");
  await page.getByText("Tags saved").waitFor();
  await page.getByText("Give it a plan").click();
  await page.getByLabel("Plan name").fill("run");
  await click("Save plan");
  await page.getByRole("heading", { name: "Plan run" }).waitFor();
  const { plans } = await cluster.ask("GET", "/v1/plans");
  assert.deepEqual(plans["bee::run"].vehicles, ["bee::truck-1"]);

  await page.getByRole("link", { name: "Tags" }).click();
  await page.getByRole("button", { name: "Export tags" }).waitFor();
  assert.deepEqual(faults, []);
});

test("a tenant's search covers more vehicles than its map shows, and only its own", async () => {
  const wanted = { name: "ben", scopes: ["read", "ingest"], tenant: "large", adopt: true };
  const { token } = await cluster.ask("POST", "/v1/tokens", wanted);
  const headers = { authorization: `Bearer ${token}`, "content-type": "text/csv" };
  const count = async (/** @type {string} */ text) =>
    (await (await page.request.get(`${url}/v1/vehicles?search=${text}`, { headers })).json()).total;
  await eventually("all are found", async () => {
    const time = Math.round(cluster.now());
    const rows = Array.from(
      { length: 45_000 },
      (_, it) => `truck-${it},${time},${(it % 300) / 100 + 1},${Math.floor(it / 300) / 100 + 1}\n`,
    );
    const data = `vehicle,time,lat,lon\n${rows.join("")}`;
    await page.request.post(`${url}/v1/positions`, { headers, data });
    return (await count("truck")) === 45_000;
  });
  assert.equal(await count("large"), 0);
});

test("the control room can follow a tenant's link, and those in the log", async () => {
  const desk = await page.context().newPage();
  const isShown = async () => {
    await desk.getByText(/^Cannot show|^Tracks from/).waitFor();
    return desk.getByRole("link", { name: rivals[0], exact: true }).isVisible();
  };
  await desk.goto(sharedLink);
  await desk.getByLabel("Token").fill(admin);
  await handsOn(desk).click("Sign in");
  const wasShown = await isShown();
  await desk.getByRole("link", { name: "Log" }).click();
  const entries = desk.locator("tr").filter({ hasText: /ana.*incident replayed/ });
  await entries.getByRole("link").first().click();
  assert.deepEqual([wasShown, await isShown()], [true, true]);
});

test("saving a truck's tags takes its haulier's watch over, and the page says whose it is", async () => {
  const wanted = { name: "cem", scopes: ["dispatch"], tenant: "bee", adopt: true };
  const { token } = await cluster.ask("POST", "/v1/tokens", wanted);
  const headers = { authorization: `Bearer ${token}` };
  const watch = async (/** @type {boolean} */ watched) =>
    (
      await page.request.post(`${url}/v1/tags`, {
        headers,
        data: [{ vehicle: "truck-2", watched }],
      })
    ).status();
  assert.equal(await watch(true), 200);
  const desk = await page.context().newPage();
  await desk.goto(`${url}/#/vehicle/${encodeURIComponent("bee::truck-2")}`);
  await desk.getByLabel("Token").fill(admin);
  await handsOn(desk).click("Sign in");
  await desk.getByText("Change its tags").click();
  const wasTold = await desk.getByText("Its haulier, who can end that").isVisible();
  await handsOn(desk).click("Save tags");
  await desk.getByText("Tags saved").waitFor();
  assert.deepEqual([await watch(false), wasTold], [409, true]);
  await desk.getByText("The control room, and only it").waitFor();
});
