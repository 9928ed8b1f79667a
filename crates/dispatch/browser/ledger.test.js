// Far more actions than a node keeps in memory, on three real nodes.

import assert from "node:assert/strict";
import fs from "node:fs";
import { after, test } from "node:test";
import { Cluster, Fleet, PORT, eventually, five } from "./support.js";

const [GROUPS, ACTIONS] = [200, 52_000];

const cluster = new Cluster();
after(async () => {
  await fleet.stop();
  await cluster.stop();
});
await cluster.up(
  ...`--nodes 3 --port ${PORT + 35} --clock-speed 16 --duration-ms 20000`.split(" "),
);
const fleet = new Fleet(cluster);
fleet.add(five("convoy-"), (seconds) => [15 * seconds, -5000]);
for (let group = 0; group < GROUPS; group++)
  fleet.add(five(`parked-${group}-`), (seconds) => (seconds < 60 ? [0, 500 * group] : null));

const files = () =>
  fs
    .readdirSync(cluster.data, { recursive: true })
    .filter((it) => /\/ledger-actions-/.test(`${it}`));
let id = "";

test("a resolved incident stays resolved on every node, behind 52,000 later actions", async () => {
  const starts = async () => (await cluster.feed()).filter((it) => it.type === "group.started");
  await eventually("the groups have formed", async () => (await starts()).length > GROUPS);
  const ids = (await starts()).map((event) => event.id);
  id = ids.find((it) => it.includes("convoy")) ?? assert.fail();
  await cluster.ask("POST", `/v1/incidents/${id}/actions`, { state: "resolved", by: "ana" });
  const incidents = ids.filter((it) => it !== id);
  for (let count = 0; count < ACTIONS; count += incidents.length)
    await cluster.ask("POST", "/v1/actions", { incidents, action: { note: `note ${count}` } });
  await eventually("they are filed", () => files().length >= 3);
  cluster.nodes.forEach((node) => process.kill(node.pid, "SIGKILL"));
  await eventually("the nodes start again", () => cluster.up().then(() => true));

  for (const { url } of cluster.nodes) {
    const read = async () => (await (await fetch(`${url}/v1/incidents/${id}`)).json()).summary;
    const { state, decision } = await eventually(`${url} answers`, read);
    assert.deepEqual([state, decision.by], ["resolved", "ana"]);
  }
  let count = 0;
  for (let page = [null]; page.length; count += page.length) {
    const { actions } = await cluster.ask("GET", `/v1/actions?after=${count}`);
    page = actions;
    assert.equal(actions.at(-1)?.number ?? count, count + page.length);
  }
  assert.equal(count, 1 + ACTIONS);
});

test("they expire with the alerts", async () => {
  await cluster.ask("POST", "/v1/admin", { retain: { seconds: 600 } });
  const listed = async () => (await cluster.ask("GET", "/v1/actions")).actions.length;
  await eventually("none is listed", async () => (await listed()) === 0);
  await eventually("their files are gone", () => files().length === 0);
});
