// A vehicle's plans: their list, and their corridors on its map.

import { deleteAsShown, may, session } from "../api.js";
import { button, causeOf, definitions, fill, h, toast } from "../dom.js";
import { clusterNow } from "../live.js";
import { project } from "../map/canvas.js";
import { colour, stroke } from "../map/layers.js";
import { clock, number } from "../words.js";
import { ZONES, holders, planForm, planPath, plansOf } from "./plan-form.js";

const EQUATOR_M = 40_075_017;

/** @param {import("../map/canvas.js").MapView} map @param {Corridor[]} corridors */
export function drawCorridors(map, corridors) {
  for (const { route, width_m } of corridors) {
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
    ["For", holders(plan)],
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

/** @param {string} vehicle @param {import("../map/canvas.js").MapView} map */
export function plansPanel(vehicle, map) {
  /** @type {[string, Plan][]} */
  let plans = [];
  /** @type {[string, Plan][]} Those of other tags. If no vehicle has the tag, no other list has them. */
  let others = [];
  const [list, otherList] = [h("div", "stack plans"), h("div", "stack other-plans")];
  const otherTags = h(
    "details",
    { hidden: Boolean(session.tenant) },
    h("summary", {}, "Plans of other tags"),
    otherList,
  );
  const element = h("div", "stack", list, otherTags);
  const isOwn = (/** @type {string} */ name) => plans.some(([it]) => it === name);
  /** @param {[string, Plan]} entry */
  const card = ([name, plan]) => {
    const remove = async () => {
      const shown = listed(name) ?? plan;
      const read = async () => new Map(await plansOf()).get(name);
      const question = `Delete ${name}, the plan of ${holders(shown)}?`;
      await deleteAsShown(planPath(name), question, shown, read);
      await load().then(loadOthers);
    };
    const tools = may("dispatch") && [
      button("Edit plan", () => editor.open(name), "small"),
      button("Delete plan", remove, "small"),
    ];
    return h(
      "div",
      "stack",
      h("div", "row", h("h2", { className: "line grow", title: name }, `Plan ${name}`), tools),
      terms(plan),
    );
  };
  const load = async () => {
    plans = await plansOf(vehicle);
    fill(list, plans.map(card));
    editor.refresh();
    if (may("dispatch") && !editor.element.parentNode) list.after(editor.element);
    map.redraw();
  };
  const loadOthers = async () => {
    const all = otherTags.open ? await plansOf() : [];
    others = all.filter(([name, plan]) => plan.tag && !isOwn(name));
    fill(otherList, others.map(card), otherTags.open && !others.length && h("p", "quiet", "None."));
  };
  otherTags.ontoggle = () => loadOthers().catch((error) => toast(causeOf(error), true));
  /** @param {string} name */
  const listed = (name) => new Map([...others, ...plans]).get(name);
  const editor = planForm(vehicle, map, listed, async (name) => {
    toast("Plan saved");
    await load();
    if (!isOwn(name)) {
      toast(`Saved, but not for ${vehicle}, which does not have that tag.`, true);
      otherTags.open = true;
    }
    await loadOthers();
  });
  map.layers.unshift(() =>
    drawCorridors(
      map,
      plans.map(([, plan]) => plan),
    ),
  );
  return { element, load };
}
