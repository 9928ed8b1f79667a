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

/** Teaches 30 past trips of each way. @param {Record<string, import("./support.js").Way>} ways */
async function seed(ways) {
  const lines = ["vehicle,time,lat,lon"];
  for (const [name, way] of Object.entries(ways)) {
    for (let number = 1; number <= 30; number++) {
      for (let seconds = 0; seconds < 2 * REST_S + DRIVE_S; seconds += 10) {
        const [lon, lat] = degrees(way(seconds) ?? assert.fail());
        lines.push(
          `${name}-${number},${Date.now() - number * 3_600_000 + seconds * 1000},${lat},${lon}`,
        );
      }
    }
  }
  const history = path.join(cluster.folder, "history.csv");
  fs.writeFileSync(history, lines.join("\n"));
  await convoy("seed", history, "--url", url);
}

test("a route alert shows the normal path under the driven one, and its link outlasts the list", async (t) => {
  await seed({ past: trip() });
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

  // How the truck moved at the end says nothing of its alert.
  assert.doesNotMatch(await page.locator('dt:text-is("Facts") + dd').innerText(), /km\/h|standing/);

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

test("the silent feed's banner has the time of the last position, also after a restart", async () => {
  const lines = await (await fetch(`${url}/v1/export?format=jsonl&from=0`)).text();
  const received = lines
    .trim()
    .split("\n")
    .map((it) => Math.round(1000 * JSON.parse(it).received));
  const told = async () => (await cluster.ask("GET", "/console/pulse")).saved_at_ms;
  await eventually("it is told", async () => (await told()) === Math.max(...received));
});

test("a vehicle's older alerts follow a colleague's action", async () => {
  await handsOn(page).visit(`${url}/#/vehicle/Forgotten-0`);
  const row = page.locator(".incident");
  const older = page.getByRole("button", { name: "Older" });
  await row.or(older).first().waitFor();
  if (await row.isHidden()) await older.click();
  const id = (await row.getByRole("link").getAttribute("href"))?.split("/").at(-1);
  // In a large fleet, a search's first answer does not reach back so far.
  const json = { incidents: [], next: "more", reached: new Date() };
  await page.route("**/v1/search?*", (route) => route.fulfill({ json }));
  await cluster.ask("POST", `/v1/incidents/${id}/actions`, { state: "resolved", by: "Bo" });
  await row.getByText("Resolved by Bo").waitFor();
});

test("an old detour is not drawn on a normal path that has been learned since", async () => {
  /** @param {number} side @returns {import("./support.js").Way} */
  const turning = (side) => (seconds) => {
    const [east, north] = trip(true)(Math.min(seconds, REST_S + DRIVE_S)) ?? assert.fail();
    return [east, side * north];
  };
  await seed({ north: turning(1), south: turning(-1) });
  const [{ id }] = (await cluster.ask("GET", "/v1/incidents?kind=route")).incidents;
  const northmost = await eventually("the new paths are learned", async () => {
    /** @type {{features: ReplayFeature[]}} */
    const { features } = await cluster.ask("GET", `/console/replay/${id}`);
    const paths = features.filter((it) => it.properties.role === "normal_path");
    const places = paths.flatMap((it) =>
      it.geometry?.type === "LineString" ? it.geometry.coordinates : [],
    );
    const lats = places.map(([, lat]) => lat);
    return Math.min(...lats) < degrees([0, -4000])[1] ? Math.max(...lats) : null;
  });
  assert(northmost < degrees([0, 500])[1], `${northmost}`);
  // The route that a truck has left may pass as near its alert, so no path is left out.
  await handsOn(page).visit(`${url}/#/incident/${id}`);
  await page.getByText("which may have been learned since").waitFor();
});
