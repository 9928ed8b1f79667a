// A vehicle's plans: their list, their corridors on its map, and the form for a new one.

import { amend, get, may, send, session } from "../api.js";
import { button, definitions, field, fill, form, h, options, toast } from "../dom.js";
import { clusterNow, live } from "../live.js";
import { project, unproject } from "../map/canvas.js";
import { colour, disc, stroke } from "../map/layers.js";
import { clock, number } from "../words.js";
import { nameInput, tagField } from "./fields.js";

const EQUATOR_M = 40_075_017;
const ZONES = /** @type {const} */ ([
  ["stop_zones", "May stand in"],
  ["secure_zones", "Must not leave"],
  ["forbidden_zones", "Must not enter"],
]);

/** @param {string} name */
const planPath = (name) => `/v1/plans/${encodeURIComponent(name)}`;

/** @param {string} [vehicle] @returns {Promise<[string, Plan][]>} */
export const plansOf = async (vehicle) =>
  Object.entries((await get("/v1/plans", { vehicle })).plans);

/** @param {import("../map/canvas.js").MapView} map @param {[string, Plan][]} plans */
export function drawCorridors(map, plans) {
  for (const [, { route, width_m }] of plans) {
    if (!route || !width_m) continue;
    const circleM = EQUATOR_M * Math.cos((route.coordinates[0][1] * Math.PI) / 180);
    const widthPx = Math.max(3, (map.scale * width_m) / circleM);
    stroke(map, [route.coordinates.map(project)], colour("accent"), widthPx, 0.2);
  }
}

/** @param {Plan} plan */
function terms(plan) {
  const minutes = (/** @type {number | null} */ s) => s !== null && `${+(s / 60).toFixed(1)} min`;
  const isOver = plan.until !== null && Date.parse(plan.until) <= clusterNow();
  return definitions([
    ["For", plan.tag ?? plan.vehicles.join(", ")],
    ["From", clock(plan.from)],
    [isOver ? "Ended" : "Until", plan.until && clock(plan.until)],
    ["Corridor", plan.width_m !== null && `${number(plan.width_m)} m wide`],
    ["Longest stop", minutes(plan.stop_s_max)],
    ["Longest silence", minutes(plan.dark_s_max)],
    ...ZONES.map(([key, term]) => /** @type {[string, string]} */ ([term, plan[key].join(", ")])),
    ["Further alarms", plan.alarms.join(", ")],
    ["Note", plan.note],
  ]);
}

/** @param {string} vehicle @param {import("../map/canvas.js").MapView} map @param {() => Promise<void>} onSaved */
function planForm(vehicle, map, onSaved) {
  /** @type {Pair[]} */
  const route = [];
  const [name, tag] = [nameInput(), tagField("", "This vehicle only")];
  const [from, until] = [0, 1].map(() => h("input", { type: "datetime-local" }));
  const [stop, dark] = [0, 1].map(() => h("input", { type: "number", min: "1" }));
  const width = h("input", { type: "number", min: "50", defaultValue: "1000", required: true });
  const zones = ZONES.map(() => h("select", { multiple: true, size: 3 }));
  const save = async () => {
    const time = (/** @type {HTMLInputElement} */ it) => (it.value ? new Date(it.value) : null);
    const seconds = (/** @type {HTMLInputElement} */ it) => it.valueAsNumber * 60 || null;
    const chosen = zones.map((it) => [...it.selectedOptions].map(({ value }) => value));
    const line = { type: "LineString", coordinates: route.map(unproject) };
    const plan = {
      ...(tag.read() ? { tag: tag.read() } : { vehicles: [vehicle] }),
      ...(route.length > 0 && { route: line, width_m: width.valueAsNumber }),
      ...Object.fromEntries(ZONES.map(([key], index) => [key, chosen[index]])),
      from: time(from),
      until: time(until),
      stop_s_max: seconds(stop),
      dark_s_max: seconds(dark),
    };
    const id = name.value.trim();
    await amend(async () => {
      if ((await plansOf()).some(([it]) => it === id) && !confirm(`Replace ${id}?`))
        throw new Error(`Not saved: there is a plan named ${id}.`);
      return ["PUT", planPath(id), plan];
    });
    toast("Plan saved");
    [route.length, element.open] = [0, false];
    fields.reset();
    tag.write("");
    await onSaved();
  };
  const undo = () => route.pop() && map.redraw();
  const fields = form(
    "Save plan",
    save,
    field("Plan name", name),
    !session.tenant && tag.element,
    field("Plan from", from),
    field("Plan until", until),
    h("p", "hint", "For a corridor, click its route on the map."),
    h("div", "row", field("Width (m)", width), button("Undo", undo, "repeats")),
    h("div", "row", field("Longest stop (min)", stop), field("Longest silence (min)", dark)),
    !session.tenant && ZONES.map(([, label], index) => field(label, zones[index])),
  );
  const element = h("details", { name: "map tool" }, h("summary", {}, "Give it a plan"));
  const pick = (/** @type {Pair} */ place) => route.push(place) && map.redraw();
  element.ontoggle = () => {
    element.append(fields);
    if (element.open) map.onPick = pick;
    else if (map.onPick === pick) map.onPick = null;
    map.redraw();
  };
  map.layers.push(() => {
    if (!element.open) return;
    stroke(map, [route], colour("accent"), 2);
    route.forEach((corner) => disc(map, map.toScreen(corner), 5, colour("accent")));
  });
  /** @param {string[]} names */
  const offerZones = (names) =>
    zones.forEach((it) => fill(it, options(names.map((name) => [name, name]))));
  return { element, offerZones };
}

/** @param {string} vehicle @param {import("../map/canvas.js").MapView} map */
export function plansPanel(vehicle, map) {
  /** @type {[string, Plan][]} */
  let plans = [];
  const list = h("div", "stack plans");
  const element = h("div", "stack", list);
  /** @param {[string, Plan]} entry */
  const card = ([name, plan]) => {
    const remove = () => confirm(`Delete ${name}?`) && send("DELETE", planPath(name)).then(load);
    const deletion = may("dispatch") && button("Delete plan", remove, "small");
    return h(
      "div",
      "stack",
      h("div", "row", h("h2", "grow", `Plan ${name}`), deletion),
      terms(plan),
    );
  };
  const load = async () => {
    plans = await plansOf(vehicle);
    fill(list, plans.map(card));
    editor.offerZones(live.zones.map((zone) => zone.properties.name));
    if (may("dispatch") && !editor.element.parentNode) element.append(editor.element);
    map.redraw();
  };
  const editor = planForm(vehicle, map, load);
  map.layers.unshift(() => drawCorridors(map, plans));
  return { element, load };
}
