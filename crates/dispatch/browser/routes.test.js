// A route alert, and its link once it has left the list. One node with a very fast clock.

import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { after, test } from "node:test";
import {
  Cluster,
  Fleet,
  PORT,
  convoy,
  degrees,
  eventually,
  five,
  handsOn,
  openBrowser,
} from "./support.js";

const [REST_S, DRIVE_S, SPEED_MPS] = [420, 600, 15];

/** Rests, drives east, and rests. A stray turns north, and then goes silent. @returns {import("./support.js").Way} */
const trip =
  (strays = false) =>
  (seconds) => {
    const drivenM = SPEED_MPS * Math.max(0, Math.min(DRIVE_S, seconds - REST_S));
    const eastM = strays ? Math.min(drivenM, (SPEED_MPS * DRIVE_S) / 3) : drivenM;
    return strays && seconds > REST_S + DRIVE_S ? null : [eastM, drivenM - eastM];
  };

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await cluster.stop();
});
await cluster.up(
  "--nodes",
  "1",
  "--port",
  String(PORT + 20),
  "--clock-speed",
  "60",
  "--lateness-ms",
  "240000",
);
const { url } = cluster.nodes[0];
const { browser, page, faults } = await openBrowser();

test("a route alert shows the normal path under the driven one, and its link outlasts the list", async (t) => {
  const lines = ["vehicle,time,lat,lon"];
  for (let number = 1; number <= 30; number++) {
    for (let seconds = 0; seconds < 2 * REST_S + DRIVE_S; seconds += 10) {
      const [lon, lat] = degrees(trip()(seconds) ?? assert.fail());
      lines.push(
        `past-${number},${Date.now() - number * 3_600_000 + seconds * 1000},${lat},${lon}`,
      );
    }
  }
  const history = path.join(cluster.folder, "history.csv");
  fs.writeFileSync(history, lines.join("\n"));
  await convoy("seed", history, "--url", url);
  const fleet = new Fleet(cluster);
  t.after(() => fleet.stop());
  fleet.add(["stray"], trip(true));
  fleet.add(five("Forgotten-"), (seconds) => (seconds < 300 ? [15 * seconds, 50_000] : null));

  await page.goto(url);
  await page.getByRole("link", { name: "Off its route: stray" }).click();
  await page.getByText("Normal paths from this origin").waitFor();
  assert.match(
    await page.locator(".explanation").innerText(),
    /from where it left the route of 30 trips/,
  );
  await page.getByRole("button", { name: "Acknowledge" }).click();
  await page
    .locator(".timeline")
    .getByText(/^Ended: /)
    .waitFor();

  const listed = async () => (await cluster.ask("GET", "/v1/incidents")).counts.acknowledged;
  assert.equal(await listed(), 1);
  await eventually("an hour has passed", async () => (await listed()) === 0);
  await page.reload();
  await page
    .locator(".timeline")
    .getByText(/^Ended: /)
    .waitFor();
  await page.locator(".timeline").getByText("Acknowledged by local").waitFor();
  await page.getByText(/^Tracks from/).waitFor();

  await page.goto(`${url}/#/incident/1-nobody`);
  await page.getByText("there is no such incident").waitFor();
});

test("an alert that nobody has handled is still listed hours later, by a node that has restarted", async () => {
  process.kill(cluster.nodes[0].pid, "SIGKILL");
  await eventually("it starts again", () => cluster.up().then(() => true));
  await page.goto(url);
  await page.locator(".incident").getByText("Forgotten-0, ").waitFor();
  await handsOn(page).counted("New", 1);
});

test("a search finds what has left the list, which returns when it is reopened", async () => {
  const { click, counted } = handsOn(page);
  await page.getByRole("link", { name: "Search", exact: true }).click();
  await page.getByText("2 alerts in all").waitFor();
  await page.getByLabel("Vehicle").fill("STRAY");
  await page.getByLabel("State").selectOption("acknowledged");
  await click("Search");
  await page.getByText("1 alert in all").waitFor();
  await page.getByRole("link", { name: "Off its route: stray" }).click();
  await click("Reopen");
  await page.getByRole("link", { name: "← Alerts" }).click();
  await counted("New", 2);

  /** @param {string} query @returns {Promise<Summary[]>} */
  const found = async (query) => {
    const all = [];
    for (let after = ""; ;) {
      const { incidents, next } = await cluster.ask("GET", `/v1/search?limit=1&${query}${after}`);
      all.push(...incidents);
      if (!next) return all;
      after = `&after=${encodeURIComponent(next)}`;
    }
  };
  const [later, earlier] = await found("");
  assert.deepEqual(await found(`until=${later.ended}`), [earlier]);
  assert.deepEqual(await found(`from=${later.ended}`), [later]);
  assert.deepEqual(faults, []);
});
