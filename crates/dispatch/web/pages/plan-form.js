// Makes a plan for a vehicle, or changes one. A change sends all that is saved but for the edited fields.

import { get, session } from "../api.js";
import { button, field, fill, form, h, options, remembered } from "../dom.js";
import { Edit, valuesOf } from "../edit.js";
import { clusterNow, live } from "../live.js";
import { project, unproject } from "../map/canvas.js";
import { colour, disc, stroke } from "../map/layers.js";
import { clock } from "../words.js";
import { nameInput, tagField } from "./fields.js";

/** @typedef {import("../edit.js").Binding} Binding */

export const ZONES = /** @type {const} */ ([
  ["stop_zones", "May stand in"],
  ["secure_zones", "Must not leave"],
  ["forbidden_zones", "Must not enter"],
]);
const ONLY_THIS = "This vehicle only";
/** The form's values in a new plan. */
const BLANK = {
  tag: null,
  from: null,
  until: null,
  route: null,
  width_m: null,
  stop_s_max: null,
  dark_s_max: null,
  ...Object.fromEntries(ZONES.map(([key]) => [key, []])),
};

/** @param {string} name */
export const planPath = (name) => `/v1/plans/${encodeURIComponent(name)}`;

/** @param {string} [vehicle] @returns {Promise<[string, Plan][]>} */
export const plansOf = async (vehicle) =>
  Object.entries((await get("/v1/plans", { vehicle })).plans);

/** @param {Pick<Plan, "tag" | "vehicles">} plan */
export const holders = (plan) => plan.tag ?? plan.vehicles.join(", ");

/** @param {HTMLInputElement} input @param {number} unit in those that are saved @returns {Binding} */
const asAmount = (input, unit) => ({
  read: () => Math.round(input.valueAsNumber * unit) || null,
  write: (value) => (input.value = value === null ? "" : String(+(value / unit).toFixed(2))),
});

/** @param {HTMLInputElement} input @returns {Binding} */
const asTime = (input) => ({
  read: () => (input.value ? new Date(input.value).toISOString() : null),
  write: (value) => {
    const local = new Date(Date.parse(value) - new Date(value).getTimezoneOffset() * 60_000);
    input.value = value ? local.toISOString().slice(0, 16) : "";
  },
});

/** @param {HTMLSelectElement} select @returns {Binding} */
const asZones = (select) => ({
  read: () => [...select.selectedOptions].map(({ value }) => value).sort(),
  write: (/** @type {string[]} */ chosen) => {
    const names = new Set([...live.zones.map((zone) => zone.properties.name), ...chosen]);
    fill(select, options([...names].map((name) => [name, name])));
    for (const option of select.options) option.selected = chosen.includes(option.value);
  },
});

/**
 * @param {string} vehicle @param {import("../map/canvas.js").MapView} map
 * @param {(name: string) => Plan | undefined} listed gives a plan that the page shows
 * @param {(name: string) => Promise<void>} onSaved
 */
export function planForm(vehicle, map, listed, onSaved) {
  /** @type {Pair[]} In degrees. */
  let route = [];
  /** The name of the saved plan whose values the form has, if any. */
  let opened = "";
  const [name, tag, hint] = [nameInput(), tagField("", ONLY_THIS), h("p", "hint")];
  const [from, until] = [0, 1].map(() => h("input", { type: "datetime-local" }));
  const [stop, dark] = [0, 1].map(() =>
    h("input", { type: "number", min: "1", max: "10080", step: "any" }),
  );
  const width = h("input", { type: "number", min: "50", max: "100000", placeholder: "1000" });
  const zones = ZONES.map(() => h("select", { multiple: true, size: 3 }));
  /** @param {Pair[]} corners */
  const draw = (corners) => {
    route = corners;
    map.redraw();
  };
  /** @param {Pair[]} corners */
  const redraw = (corners) => {
    draw(corners);
    keepDraft();
  };
  /** @type {Record<string, Binding>} */
  const bindings = {
    tag: { read: () => tag.read() || null, write: (value) => tag.write(value ?? "") },
    from: asTime(from),
    until: asTime(until),
    route: {
      read: () => (route.length ? { type: "LineString", coordinates: route } : null),
      write: (line) => draw(line?.coordinates ?? []),
    },
    width_m: asAmount(width, 1),
    stop_s_max: asAmount(stop, 60),
    dark_s_max: asAmount(dark, 60),
    ...Object.fromEntries(ZONES.map(([key], index) => [key, asZones(zones[index])])),
  };
  const fetchSaved = async () => {
    const id = name.value.trim();
    const plan = new Map(await plansOf()).get(id);
    if (plan && id !== opened)
      throw new Error(
        `Not saved: ${id} is the plan of ${holders(plan)}. Edit that, or choose another name.`,
      );
    if (!plan && opened) throw new Error(`Not saved: ${id} has been deleted.`);
    return plan ?? { ...BLANK, vehicles: [vehicle] };
  };
  const edit = new Edit(bindings, fetchSaved);
  const draft = remembered(`plan ${vehicle}`, /** @type {Record<string, any> | null} */ (null));
  /** A saved plan's values are not kept, since they would come back as edits over a colleague's. */
  const keepDraft = () => {
    draft.value = opened ? null : { ...valuesOf(bindings), name: name.value };
    draft.save();
  };
  /** Drops all edits. @param {string} id of a saved plan, or empty for a new one */
  const begin = (id) => {
    const plan = listed(id);
    opened = plan ? id : "";
    // Under another name, it would be another plan.
    Object.assign(name, { value: opened, readOnly: Boolean(plan) });
    edit.reset(plan ?? BLANK);
    hint.hidden = !plan;
    hint.textContent = plan ? `This changes the plan of ${holders(plan)}.` : "";
    tag.sort.options[0].text = plan && plan.vehicles.length > 1 ? "Its vehicles" : ONLY_THIS;
    Object.assign(draft, { value: null }).save();
  };
  const save = async () => {
    const id = name.value.trim();
    let agreed = "";
    /** @type {Parameters<typeof edit.save>[0]} */
    const request = (edited, saved) => {
      const plan = { ...saved, ...edited };
      if (!plan.route && edited.width_m)
        throw new Error("Not saved: a width needs a route. Click it on the map.");
      if (!plan.route) plan.width_m = null;
      // A new corridor says nothing of where the vehicle has been.
      const isRedrawn = "route" in edited || "width_m" in edited;
      if (isRedrawn && !edited.from && Date.parse(plan.from ?? "") < clusterNow()) plan.from = null;
      const startMs = Date.parse(plan.from ?? "") || clusterNow();
      if (Date.parse(plan.until ?? "") <= startMs)
        throw new Error(
          `Not saved: Plan until must be after ${clock(startMs)}, when the plan starts.`,
        );
      if (plan.tag !== saved.tag) {
        plan.vehicles = plan.tag ? [] : [vehicle];
        const question = `Take ${id} from ${holders(saved)}, and give it to ${holders(plan)}?`;
        if (opened && question !== agreed && !confirm(question)) throw new Error("Not saved.");
        agreed = question;
      }
      return ["PUT", planPath(id), plan];
    };
    await edit.save(request, opened ? undefined : id);
    close();
    await onSaved(id);
  };
  const close = () => {
    element.open = false;
    begin("");
  };
  const fields = form(
    "Save plan",
    save,
    field("Plan name", name),
    hint,
    !session.tenant && tag.element,
    field("Plan from", from),
    field("Plan until", until),
    h("p", "hint", "For a corridor, click its route on the map."),
    h(
      "div",
      "row",
      field("Width (m)", width),
      button("Undo", () => redraw(route.slice(0, -1)), "repeats"),
      button("Clear route", () => redraw([])),
    ),
    h("div", "row", field("Longest stop (min)", stop), field("Longest silence (min)", dark)),
    !session.tenant && ZONES.map(([, label], index) => field(label, zones[index])),
  );
  fields.lastElementChild?.append(button("Cancel", close));
  const element = h("details", { name: "map tool" }, h("summary", {}, "Give it a plan"));
  const pick = (/** @type {Pair} */ place) => redraw([...route, unproject(place)]);
  element.ontoggle = () => {
    if (!fields.parentNode) element.append(fields);
    if (element.open) map.onPick = pick;
    else if (map.onPick === pick) map.onPick = null;
    map.redraw();
  };
  map.layers.push(() => {
    if (!element.open) return;
    const corners = route.map(project);
    stroke(map, [corners], colour("accent"), 2);
    corners.forEach((corner) => disc(map, map.toScreen(corner), 5, colour("accent")));
  });
  fields.addEventListener("input", keepDraft);
  const left = draft.value;
  begin("");
  if (left) {
    name.value = left.name;
    for (const [key, { write }] of Object.entries(bindings)) write(left[key]);
    keepDraft();
  }
  return {
    element,
    /** @param {string} id */
    open(id) {
      begin(id);
      Object.assign(element, { open: true }).append(fields);
      name.focus();
    },
    /** Shows what colleagues have changed. */
    refresh() {
      const plan = listed(opened);
      if (plan) edit.take(plan);
      zones.map(asZones).forEach(({ read, write }) => write(read()));
    },
  };
}
