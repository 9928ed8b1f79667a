// The console while two machines are down.

import { after, test } from "node:test";
import { Cluster, PORT, degrees, eventually, openBrowser } from "./support.js";

after(() => browser.close());
const { browser, page } = await openBrowser();

/** @param {import("node:test").TestContext} context @param {number} nodes */
async function start(context, nodes) {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.up("--nodes", String(nodes), "--port", String(PORT + 42));
  return cluster;
}

test("the Cluster page names the two nodes that are down, though no console was open before", async (context) => {
  const cluster = await start(context, 3);
  /** @type {Status} */
  const { nodes } = await cluster.ask("GET", "/v1/status");
  const [dead, { url }] = [cluster.nodes.slice(0, 2), cluster.nodes[2]];
  dead.forEach((node) => process.kill(node.pid, "SIGKILL"));
  await page.goto(`${url}/#/cluster`);
  for (const { address } of nodes.filter((node) => node.url !== url))
    await page.locator("tr").filter({ hasText: address }).getByText("No answer").waitFor();
  await page.getByText("1 of 3", { exact: true }).waitFor();
});

test("the map and the search show the shards that are there, and say what is missing", async (context) => {
  const cluster = await start(context, 4);
  /** @type {Status} */
  const { nodes, replicas } = await eventually("every log has its copies", async () => {
    const status = await cluster.ask("GET", "/v1/status");
    return status.problems.length === 0 && status;
  });
  // The control log, which comes first, keeps its majority. So do some shards, but not all.
  const [control, ...shards] = replicas.map((log) => log.wanted);
  const outsider = nodes.find((node) => !control.includes(node.address))?.address ?? "";
  const team = shards.find((copies) => copies.includes(outsider)) ?? [];
  const down = [outsider, team.find((address) => address !== outsider)];
  const [dead, [{ url }]] = [true, false].map((isDown) =>
    nodes.filter((node) => down.includes(node.address) === isDown),
  );
  await page.goto("about:blank");
  await page.goto(`${url}/`);
  const [lon, lat] = degrees([0, 0]);
  const time = cluster.now();
  const vans = Array.from({ length: 200 }, (_, at) => ({ vehicle: `van-${at}`, time, lat, lon }));
  await eventually("the vans are saved", async () => {
    return (await cluster.ask("POST", "/v1/positions", vans)).refused.length === 0;
  });
  await page.getByText("200 vehicles in view").waitFor();

  for (const node of cluster.nodes.filter(({ url }) => dead.some((it) => it.url === url)))
    process.kill(node.pid, "SIGKILL");
  const warning = /^\d\d% of the fleet is missing here/;
  await page.locator(".map").getByText(warning).waitFor();
  await page.getByText(/^(\d|1\d)\d vehicles in view/).waitFor();
  await page.getByLabel("Vehicle", { exact: true }).fill("van");
  await page.locator(".found").getByText(warning).waitFor();
  await page.locator(".found").getByText("Reporting:").waitFor();
});
