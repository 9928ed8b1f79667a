// Changing plans and importing zones loses nothing, and a backlog corrects what a page shows.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, PORT, degrees, eventually, handsOn, openBrowser, square } from "./support.js";

const cluster = new Cluster();
after(async () => {
  await browser.close();
  await cluster.stop();
});
await cluster.up(...`--nodes 1 --port ${PORT + 3} --clock-speed 8`.split(" "));
const { url } = cluster.nodes[0];
const { browser, page, faults } = await openBrowser();
const { click, visit } = handsOn(page);

/** @returns {Promise<Record<string, Plan>>} */
const plans = async () => (await cluster.ask("GET", "/v1/plans")).plans;

/** @param {string} vehicle @param {string} name */
async function beginPlan(vehicle, name) {
  await visit(url);
  await page.evaluate("sessionStorage.clear()");
  await visit(`${url}/#/vehicle/${vehicle}`);
  await page.getByText("Give it a plan").click();
  await page.getByLabel("Plan name").fill(name);
}

/** @type {string[]} */
const questions = [];
/** @type {() => Promise<unknown>} It gives "no" to decline. */
let whileAsked = async () => null;
page.on("dialog", async (dialog) => {
  questions.push(dialog.message());
  await ((await whileAsked()) === "no" ? dialog.dismiss() : dialog.accept());
});

/** Gives what the page says to it. */
async function savePlan() {
  await click("Save plan");
  return page.locator("#toast:visible").innerText();
}

test("changing one value of a plan keeps the rest, and a colleague's change", async () => {
  await cluster.ask("PUT", "/v1/zones/yard", square([0, 0]));
  await cluster.ask("PUT", "/v1/plans/run-1", {
    vehicles: ["load", "escort"],
    until: new Date(cluster.now() + 86_400_123),
    route: { type: "LineString", coordinates: [degrees([0, 0]), degrees([9000, 70])] },
    width_m: 300,
    stop_s_max: 600,
    dark_s_max: 100,
    stop_zones: ["yard"],
    alarms: ["door"],
    note: "Call first",
  });
  await visit(`${url}/#/vehicle/load`);
  await click("Edit plan");
  const shown = await page.getByLabel("Longest stop").inputValue();
  await page.getByLabel("Longest stop").fill("20");
  const before = { ...(await plans())["run-1"], width_m: 400 };
  await cluster.ask("PUT", "/v1/plans/run-1", before);
  assert.equal(await savePlan(), "Plan saved");
  assert.deepEqual((await plans())["run-1"], { ...before, stop_s_max: 1200 });
  assert.equal(shown, "10");

  await page.locator(".plans").getByText("20 min").waitFor();
  await click("Edit plan");
  await click("Clear route");
  await click("Save plan");
  await page.locator(".plans").getByText("400 m wide").waitFor({ state: "detached" });
  const cleared = (await plans())["run-1"];
  const { from } = cleared;
  assert.deepEqual(cleared, { ...before, from, stop_s_max: 1200, route: null, width_m: null });
  assert(Date.parse(from) > Date.parse(before.from), "another corridor holds from now");
});

test("reusing a plan's name does not take it from other trucks", async () => {
  await cluster.ask("PUT", "/v1/plans/night", { vehicles: ["one", "two"], stop_s_max: 600 });
  const before = await plans();
  await beginPlan("three", "night");
  assert.match(await savePlan(), /^Not saved: night is the plan of one, two/);
  assert.deepEqual(await plans(), before);
});

test("a width without a route is refused", async () => {
  await beginPlan("four", "narrow");
  await page.getByLabel("Width").fill("200");
  assert.match(await savePlan(), /a width needs a route/);
});

test("a plan for a tag that no vehicle has can be found and deleted", async () => {
  await beginPlan("four", "typo");
  await page.getByLabel("Tag", { exact: true }).selectOption("cargo:");
  await page.getByLabel("Owner or cargo").fill("glod");
  await click("Save plan");
  await page.getByRole("heading", { name: "Plan typo" }).waitFor();
  await visit(`${url}/#/vehicle/five`);
  await page.getByText("Plans of other tags").click();
  await click("Delete plan");
  await eventually("it is gone", async () => !(await plans()).typo);
});

test("an import replaces only the zones that its question has named", async () => {
  const names = ["A", "B", "C", "D", "E", "Köln; Tor 3", "Twin"];
  const draw = (/** @type {string} */ name) =>
    cluster.ask("PUT", `/v1/zones/${encodeURIComponent(name)}`, square([0, 0]));
  for (const name of names) await draw(name);
  const features = [...names, "Gate"].map((name) => ({
    type: "Feature",
    properties: { name },
    geometry: square([5000, 0]),
  }));
  const buffer = Buffer.from(JSON.stringify({ type: "FeatureCollection", features }));
  questions.length = 0;
  whileAsked = () => draw(questions.length === 1 ? "Gate" : "Not in the file");
  await visit(`${url}/#/zones`);
  await page.getByLabel("GeoJSON file").setInputFiles({ name: "z.json", mimeType: "", buffer });
  await page.getByText("Imported 8 zones").waitFor({ state: "attached" });
  assert.deepEqual(
    questions.map((it) => it.split("\n").slice(2)),
    [names, [...names, "Gate"].sort()],
  );
});

test("a backlog corrects where a truck was last seen, also from before the founding", async () => {
  const now = cluster.now();
  for (const [hoursAgo, east] of [
    [30, 10_000],
    [3, 37_000],
  ]) {
    await cluster.store("stolen", [[now - hoursAgo * 3_600_000, [east, 0]]]);
    await visit(`${url}/#/vehicle/stolen`);
    await page.getByText(`52.5000, ${degrees([east, 0])[0].toFixed(4)}`).waitFor();
  }
});

/** Has a colleague act while the next question is open, and declines any further one. @param {() => Promise<unknown>} deed */
function duringQuestion(deed) {
  questions.length = 0;
  whileAsked = async () => {
    if (questions.length === 1) await deed();
    return questions.length > 1 ? "no" : undefined;
  };
}
const told = () => page.locator("#toast:visible").innerText();
/** @param {string} name @param {number} east */
const redraw = (name, east) => cluster.ask("PUT", `/v1/zones/${name}`, square([east, 0]));
/** @param {string} name */
async function outline(name) {
  /** @type {{features: Zone[]}} */
  const { features } = await cluster.ask("GET", "/v1/zones");
  return features.find((it) => it.properties.name === name)?.geometry;
}
/** @param {string} name */
async function openZone(name) {
  await visit(url);
  await page.evaluate("sessionStorage.clear()");
  await visit(`${url}/#/zones`);
  await page.getByRole("searchbox").fill(name);
  await page.locator(".zones").getByText(name).waitFor();
}
/** @param {string} label @param {string} text */
const upload = (label, text) =>
  page.getByLabel(label).setInputFiles({ name: "file", mimeType: "", buffer: Buffer.from(text) });
/** @param {string} name */
const zoneFile = (name) =>
  JSON.stringify({ type: "Feature", properties: { name }, geometry: square([-70_000, 0]) });

for (const [way, replace] of Object.entries({
  drawn: async () => {
    await click("Draw a zone");
    await page.getByLabel("Name", { exact: true }).fill("Twin");
    for (const [x, y] of [
      [200, 200],
      [400, 200],
      [300, 400],
    ])
      await page.locator("canvas").click({ position: { x, y } });
    await click("Save zone");
  },
  imported: () => upload("GeoJSON file", zoneFile("Twin")),
})) {
  test(`a zone that is ${way} asks again before it replaces a colleague's newer outline`, async () => {
    await redraw("Twin", 0);
    await openZone("Twin");
    let theirs;
    duringQuestion(async () => (theirs = await redraw("Twin", 9000).then(() => outline("Twin"))));
    await replace();
    await eventually("it asks again", () => questions[1]);
    assert.match(questions[1], /^A colleague has just saved Twin/);
    assert.deepEqual(await outline("Twin"), theirs);
  });
}

test("a zone is not deleted if a colleague has just redrawn it, muted it or made it one of risk", async () => {
  const mute = () => cluster.ask("POST", "/v1/mutes", { zone: "Twin", duration_s: 9999 });
  const risk = () => cluster.ask("PUT", "/v1/priorities", { risk_zones: ["Twin"] });
  for (const deed of [() => redraw("Twin", 5000), risk, mute]) {
    await openZone("Twin");
    duringQuestion(deed);
    await click("Delete");
    assert.match(await told(), /^Not deleted: a colleague/);
  }
  await page.locator(".zones").getByText("Muted").waitFor();
  duringQuestion(async () => {});
  await click("Delete");
  await eventually("it is gone", async () => !(await outline("Twin")));
});

test("a zone is not renamed if a colleague has put another in its place", async () => {
  await redraw("Twin", 0);
  await openZone("Twin");
  await click("Edit");
  await page.getByLabel("Name", { exact: true }).fill("Former twin");
  await redraw("Twin", 9000);
  await click("Save zone");
  assert.match(await told(), /^Twin has been redrawn/);
  assert(await outline("Twin"));
});

test("a plan or a webhook is not deleted if a colleague has just changed it", async () => {
  const hook = { url: `${url}/ours`, filter: { tags: ["owner:nobody"] } };
  for (const [path, ours, theirs, name, label] of /** @type {const} */ ([
    [
      "plans/kept",
      { vehicles: ["six"] },
      { vehicles: ["six", "seven"] },
      "vehicle/six",
      "Delete plan",
    ],
    ["webhooks/kept", hook, { ...hook, url: `${url}/theirs` }, "settings", "Delete"],
    ["webhooks/kept", hook, { ...hook, parallel: 4 }, "settings", "Delete"],
  ])) {
    await cluster.ask("PUT", `/v1/${path}`, ours);
    await visit(`${url}/#/${name}`);
    duringQuestion(() => cluster.ask("PUT", `/v1/${path}`, theirs));
    await click(label);
    assert.match(await told(), /^Not deleted: a colleague/);
    await cluster.ask("DELETE", `/v1/${path}`);
  }
});

test("an older export of tags asks before it ends a watch, and again for a newer one", async () => {
  /** @param {string} vehicle */
  const watch = (vehicle) => cluster.ask("POST", "/v1/tags", [{ vehicle, watched: true }]);
  const watched = async () =>
    (await fetch(`${url}/v1/tags`)).text().then((it) => it.match(/true/g));
  const older = "vehicle,owner,cargo,watched\nt1,acme,,false\nt2,acme,,false\n";
  await watch("t1");
  await visit(`${url}/#/zones`);
  duringQuestion(() => watch("t2"));
  await upload("Tags file", older);
  await eventually("it asks again", () => questions[1]);
  assert.match(questions[0], /ends the watch on 1 vehicle\b.*t1: no longer watched/s);
  assert.match(questions[1], /ends the watch on 2 vehicles/);
  assert.equal((await watched())?.length, 2);

  await visit(`${url}/#/zones`);
  duringQuestion(async () => {});
  await upload("Tags file", older);
  assert.match(await told(), /^Imported 2 rows/);
  assert.equal(await watched(), null);
});

test("an import asks again before it puts back a watch that a colleague has just ended", async () => {
  /** @param {string} vehicle @param {boolean} watched */
  const watch = (vehicle, watched) => cluster.ask("POST", "/v1/tags", [{ vehicle, watched }]);
  await Promise.all([watch("t3", true), watch("t4", true)]);
  await visit(`${url}/#/zones`);
  duringQuestion(() => watch("t4", false));
  await upload("Tags file", "vehicle,watched\nt3,false\nt4,true\n");
  await eventually("it asks again", () => questions[1]);
  assert.match(questions[1], /^A colleague has just changed/);
  assert.equal((await cluster.ask("GET", "/v1/vehicles/t4")).tags.watched, false);
});

/** Lets the page's next write be made, and loses the answer. @param {RegExp} path */
async function loseAnswer(path) {
  let isLost = false;
  await page.route(path, async (route) => {
    if (route.request().method() === "GET" || isLost) return route.fallback();
    isLost = true;
    assert((await route.fetch()).ok());
    await route.abort();
  });
}

test("an import whose answer is lost is called unknown", async () => {
  await visit(`${url}/#/zones`);
  await loseAnswer(/\/v1\/zones\?/);
  await upload("GeoJSON file", zoneFile("Unanswered"));
  assert.match(await told(), /^It is unknown whether/);
  assert(await outline("Unanswered"));
});

/** Clicks, and waits until the page calls the outcome unknown. @param {string} name */
async function saveUnanswered(name) {
  await click(name);
  assert.match(await told(), /^It is unknown whether/);
  await page.evaluate("document.getElementById('toast').hidden = true");
}

/** Clicks twice, and loses the first answer. @param {string} name @param {RegExp} path */
async function saveTwice(name, path) {
  await loseAnswer(path);
  await saveUnanswered(name);
  await click(name);
}

test("a new plan whose answer was lost is saved by the next try", async () => {
  await beginPlan("nine", "unanswered");
  await page.getByLabel("Longest stop").fill("5");
  await saveTwice("Save plan", /\/v1\/plans\/unanswered$/);
  assert.equal(await told(), "Plan saved");
  assert.equal((await plans()).unanswered.stop_s_max, 300);
});

test("a save that never arrived is not repeated over a colleague's", async () => {
  await beginPlan("nine", "contested");
  await page.getByLabel("Longest stop").fill("5");
  await page.route(/\/v1\/plans\/contested$/, (route) => route.abort(), { times: 1 });
  await saveUnanswered("Save plan");
  await cluster.ask("PUT", "/v1/plans/contested", { vehicles: ["ten"], stop_s_max: 600 });
  await click("Save plan");
  assert.match(await told(), /^Not saved: contested is the plan of ten/);
  assert.deepEqual((await plans()).contested.vehicles, ["ten"]);
});

test("a zone's rename whose answer was lost is finished by the next try", async () => {
  await redraw("Former", 0);
  await openZone("Former");
  await page.locator(".zones li", { hasText: "Former" }).getByText("Edit").click();
  await page.getByLabel("Name", { exact: true }).fill("Latter");
  await saveTwice("Save zone", /\/v1\/zones\/Former$/);
  await page.getByRole("button", { name: "Draw a zone" }).waitFor();
  assert(await outline("Latter"));
});

test("a new webhook whose answer was lost shows its secret at the next try", async () => {
  await visit(`${url}/#/settings`);
  await page.getByLabel("Name", { exact: true }).fill("unanswered");
  await page.getByLabel("URL", { exact: true }).fill(`${url}/healthz`);
  await saveTwice("Add webhook", /\/v1\/webhooks\/unanswered$/);
  await page.getByText(/signing secret: whsec_/).waitFor();
  await cluster.ask("DELETE", "/v1/webhooks/unanswered");
});

/** @returns {Promise<Mute[]>} */
const mutes = async () => (await cluster.ask("GET", "/v1/mutes")).mutes;

test("a new mute keeps its zone over a reload, and is made once though it is sent again", async () => {
  await redraw("Loud", 0);
  await openZone("Loud");
  await page.getByText("New mute").click();
  await page.getByLabel("Vehicles, one a line").fill("escort");
  await page.getByLabel("What").selectOption("Zone: Loud");
  await loseAnswer(/\/v1\/mutes$/);
  await click("Mute");
  assert.match(await told(), /^It is unknown whether/);
  await page.reload();
  await page.locator(".zones").getByText("Loud").waitFor();
  await page.getByText("New mute").click();
  await click("Mute");
  assert.match(await told(), /^Muted/);
  assert.deepEqual(
    (await mutes()).map(({ zone }) => zone),
    ["Loud"],
  );
});

test("a mute asks before it takes IDs with spaces between them as one", async () => {
  await openZone("Loud");
  await page.getByText("New mute").click();
  await page.getByLabel("Vehicles, one a line").fill("van-1 van-2");
  whileAsked = async () => "no";
  await click("Mute");
  assert.match(await told(), /^Not muted: put commas/);
  assert((await mutes()).every(({ vehicles }) => !vehicles.length));
});

test("a key that is typed into an edited plan's name does not make it another plan", async () => {
  await cluster.ask("PUT", "/v1/plans/haul", { vehicles: ["eight"], stop_s_max: 600 });
  await visit(`${url}/#/vehicle/eight`);
  await click("Edit plan");
  await page.keyboard.press("x");
  assert.equal(await page.getByLabel("Longest stop").inputValue(), "10");
  assert.equal(await savePlan(), "Plan saved");
  assert.deepEqual(Object.keys((await cluster.ask("GET", "/v1/plans?vehicle=eight")).plans), [
    "haul",
  ]);
  assert.deepEqual(faults, []);
});
