// The console on a cluster with TLS and tokens.

import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";
import { after, test } from "node:test";
import { Cluster, PORT, Receiver, convoy, handsOn, openBrowser } from "./support.js";

const cluster = new Cluster();
const keys = path.join(cluster.folder, "keys");
after(async () => {
  receiver.close();
  await browser.close();
  await cluster.stop();
});
await convoy("keys", "--out", keys, "--token", "ana=dispatch");
await cluster.up(
  "--nodes",
  "3",
  "--port",
  String(PORT + 30),
  "--keys",
  path.join(keys, "hosts/localhost"),
);
const { url } = cluster.nodes[0];
const { browser, page, faults } = await openBrowser();
const receiver = await new Receiver().listen();

/** @param {string} name */
const token = (name) => fs.readFileSync(path.join(keys, "tokens", name), "utf8").trim();
const { click } = handsOn(page);
/** @param {string} secret */
async function signIn(secret) {
  await page.getByLabel("Token").fill(secret);
  await click("Sign in");
}

test("each request needs its scope", async () => {
  const hook = { url: receiver.url };
  /** @type {[string, string, unknown, refused: string][]} */
  const requests = [
    ["GET", "/v1/incidents", undefined, "ingest"],
    ["GET", "/v1/incidents/1-a/tracks", undefined, "ingest"],
    ["GET", "/console/map", undefined, "ingest"],
    ["GET", "/console/pulse", undefined, "ingest"],
    ["POST", "/v1/incidents/1-a/actions", { state: "resolved" }, "read"],
    ["POST", "/v1/mutes", { vehicles: ["a"], duration_s: 1 }, "read"],
    ["DELETE", "/v1/zones/a", undefined, "read"],
    ["GET", "/v1/webhooks", undefined, "dispatch"],
    ["PUT", "/v1/webhooks/a", hook, "dispatch"],
    ["DELETE", "/v1/webhooks/a", undefined, "dispatch"],
    ["PUT", "/console/settings", {}, "dispatch"],
    ["GET", "/v1/search", undefined, "ingest"],
    ["GET", "/v1/log", undefined, "ingest"],
    ["GET", "/v1/tags", undefined, "ingest"],
    ["GET", "/v1/vehicles/a", undefined, "ingest"],
    ["GET", "/console/track/id-a", undefined, "ingest"],
    ["POST", "/v1/tags", [], "read"],
    ["POST", "/v1/actions", {}, "read"],
    ["POST", "/v1/zones", {}, "read"],
    ["PATCH", "/v1/zones/a", { name: "b" }, "read"],
    ["PUT", "/v1/priorities", {}, "dispatch"],
    ["POST", "/v1/webhooks/a/test", undefined, "dispatch"],
  ];
  for (const [method, target, data, refused] of requests) {
    const status = async (headers = {}) =>
      (await page.request.fetch(url + target, { method, data, headers })).status();
    assert.equal(await status(), 401, target);
    assert.equal(await status({ authorization: `Bearer ${token(refused)}` }), 403, target);
  }
});

test("an admin adds a webhook and a base map", async (t) => {
  const tiles = http.createServer((_, response) => response.writeHead(404).end());
  t.after(() => tiles.close().closeAllConnections());
  await once(tiles.listen(PORT + 39, "127.0.0.1"), "listening");
  await page.goto(`${url}/#/settings`);
  await signIn("wrong");
  await page.getByText("That token is unknown.").waitFor();
  await signIn(token("admin"));
  await page.getByLabel("Name").fill("pager");
  await page.getByLabel("URL", { exact: true }).fill(receiver.url);
  await click("Add webhook");
  await page.getByText(/whsec_/).waitFor();
  await page.getByText("Up to date").waitFor();

  await page.getByLabel("Tile URL").fill(`http://127.0.0.1:${PORT + 39}/{z}/{x}/{y}.png`);
  await page.getByLabel("Attribution").fill("© the tile maker");
  await click("Save");
  await page.getByText(/^Saved/).waitFor();
  const asked = page.waitForRequest(/\/\d+\/\d+\/\d+\.png$/);
  await page.getByRole("link", { name: "Alerts" }).click();
  await asked;
  await page.getByText("© the tile maker").waitFor();
});

test("changing a webhook's URL keeps its CA and its filters, and the log has no URL", async () => {
  const headers = { authorization: `Bearer ${token("admin")}` };
  const read = async (/** @type {string} */ target) =>
    (await page.request.get(url + target, { headers })).json();
  const ca = fs.readFileSync(path.join(keys, "hosts/localhost/ca.pem"), "utf8");
  const filter = { types: ["group.ended"], kinds: ["crowd"], every_change: true };
  await page.request.put(`${url}/v1/webhooks/pager`, {
    headers,
    data: { url: receiver.url, ca, filter },
  });
  const [before] = (await read("/v1/webhooks")).webhooks;
  await page.getByRole("link", { name: "Settings" }).click();
  await page.getByText("crowd, group.ended").waitFor();
  await click("Edit");
  await page.getByLabel("URL", { exact: true }).fill(`${receiver.url}moved`);
  await click("Save webhook");
  await page.getByRole("cell").getByText(`${receiver.url}moved`).waitFor();
  const [changed] = (await read("/v1/webhooks")).webhooks;
  assert.deepEqual([changed.filter, changed.has_ca], [before.filter, true]);
  const log = JSON.stringify(await read("/v1/log"));
  assert(log.includes('"by":"admin","what":"webhook.saved"') && !log.includes(receiver.url), log);
});

test("signing out signs out the other tabs too", async () => {
  const other = await page.context().newPage();
  await other.goto(url);
  await other.getByLabel("Token").fill(token("admin"));
  await handsOn(other).click("Sign in");
  await other.getByText("Nothing needs attention.").waitFor();
  await page.getByRole("link", { name: "Alerts" }).click();
  await click("Sign out");
  await other.getByLabel("Token").waitFor();
  await other.close();
});

test("a tab that was on another site during the sign-out is signed out when it comes back", async () => {
  const other = await page.context().newPage();
  await other.goto(`${url}/#/settings`);
  await other.getByLabel("Token").fill(token("admin"));
  await handsOn(other).click("Sign in");
  await other.getByLabel("URL", { exact: true }).fill("https://receiver.example/?key=half-typ");
  await other.goto(`${cluster.nodes[1].url}/healthz`);
  await signIn(token("admin"));
  await click("Sign out");
  await page.getByLabel("Token").waitFor();
  await other.goto(`${url}/#/settings`);
  await other.getByLabel("Token").waitFor();
  assert(!String(await other.evaluate("JSON.stringify(sessionStorage)")).includes("half-typ"));
  await other.close();
});

test("a console says that its token is refused, and shows its drafts to no later admin", async () => {
  await page.goto(`${url}/#/settings`);
  await signIn(token("admin"));
  const field = page.getByLabel("URL", { exact: true });
  await field.fill("https://receiver.example/?key=half-typ");
  const refusal = { status: 401, json: { error: "the token has been revoked" } };
  await page.route("**/console/pulse*", (route) => route.fulfill(refusal));
  await page.getByText("Your token has been revoked or has expired").waitFor();
  assert.equal(await page.title(), "⚠ Signed out · convoy");
  await page.unrouteAll();
  await signIn(token("admin"));
  assert.equal(await field.inputValue(), "");
  await page.getByRole("link", { name: "Alerts" }).click();
  await click("Sign out");
});

test("a tab whose token is refused does not come back as whoever has stayed signed in", async () => {
  const other = await page.context().newPage();
  await other.goto(cluster.nodes[1].url);
  await other.evaluate(`localStorage.setItem("token", ${JSON.stringify(token("admin"))})`);
  // That is where a tab goes when its own node is dead.
  await other.goto(`${cluster.nodes[1].url}/?token-refused#/`);
  await other.getByText("Your token has been revoked or has expired").waitFor();
  await other.reload();
  await other.getByLabel("Token").waitFor();
  await other.evaluate("localStorage.clear()");
  await other.close();
});

test("somebody who may only look is told why there are no buttons", async () => {
  await signIn(token("read"));
  await page.getByText("Your token can only look.").waitFor();
  await click("Sign out");
});

test("a dispatcher stays signed in when the node dies, and acts under the token's name", async () => {
  await signIn(token("ana"));
  await page.getByText("Nothing needs attention.").waitFor();
  assert(await page.getByRole("link", { name: "Settings" }).isHidden());
  process.kill(cluster.nodes[0].pid, "SIGKILL");
  await page.getByRole("link", { name: /cluster problem/ }).waitFor();
  await page.getByRole("link", { name: "Zones and mutes" }).click();
  await page.getByText("New mute").click();
  await page.getByLabel("Vehicles, one a line").fill("escort-1\nescort-2");
  await click("Mute");
  await page
    .locator(".mutes")
    .getByText(/left, by ana$/)
    .waitFor();
  await click("Unmute");
  await page.getByText("No mutes.").waitFor();
});

test("with two nodes dead, the cluster page says so", async () => {
  await page.getByRole("link", { name: "Cluster", exact: true }).click();
  await page.getByText("2 of 3", { exact: true }).waitFor();
  process.kill(cluster.nodes[1].pid, "SIGKILL");
  await page.getByText("1 of 3", { exact: true }).waitFor();
  assert.equal(await page.getByText("Up", { exact: true }).count(), 0);
  assert.deepEqual(faults, []);
});

test("signing out when the page's own node is dead leads to another node's sign-in", async () => {
  await click("Sign out");
  await page.getByLabel("Token").waitFor();
  assert.equal(new URL(page.url()).port, new URL(cluster.nodes[2].url).port);
  assert.equal(await page.title(), "Sign in · convoy");
});
