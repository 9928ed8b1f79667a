// The alert list beside the live map. The node filters and pages, so the page stays small.

import { Refusal, act, get, incidentLink, may } from "../api.js";
import { button, chip, fill, h, options, symbol } from "../dom.js";
import { clusterNow, live, on, watch } from "../live.js";
import { project } from "../map/canvas.js";
import { ringsOf } from "../map/layers.js";
import { TrafficMap } from "../map/traffic.js";
import { DEEDS, KINDS, clock, look, number, some, span, title, whereabouts } from "../words.js";

const PAGE_ROWS = 50;
/** Rows keep still for this long after the pointer moves on them, so that a click hits its aim. */
const STILL_MS = 700;
const STILL_MS_MAX = 3000;
const TYPING_MS = 250;

/** @type {[Section, name: string, whenEmpty: string][]} */
const SECTIONS = [
  ["attention", "New", "Nothing needs attention."],
  ["acknowledged", "Acknowledged", "No acknowledged incidents."],
  ["standing", "Standing", "No standing groups or crowds."],
  ["muted", "Muted", "Nothing is muted."],
  ["resolved", "Resolved", "Nothing was resolved lately."],
];

/** Kept while other pages are shown. */
const filter = { kind: "", zone: "", vehicle: "" };
const place = { section: /** @type {Section} */ ("attention"), offset: 0 };

/**
 * A row that is updated in place, so that its buttons keep the focus while its incident moves.
 * @param {Summary} incident @param {TrafficMap} map @param {() => void} refresh
 */
function row(incident, map, refresh) {
  const [sign, about, side] = [h("div"), h("div", "about"), h("div", "side")];
  const element = h("li", "incident", sign, about, side);
  const acknowledge = () => act(incident, "acknowledged").finally(refresh);
  const locate = () => map.fit([project([incident.lon, incident.lat])], 2500);
  element.onpointerenter = () => Object.assign(map, { highlight: incident.id }).redraw();
  element.onpointerleave = () => Object.assign(map, { highlight: "" }).redraw();
  return (/** @type {Summary} */ latest) => {
    const { id, state, ended, explanation, decision, last_action: action } = (incident = latest);
    const age = span(Math.max(clusterNow() - Date.parse(latest.raised), 60_000));
    const deed = decision && state !== "new" && `${DEEDS[state]} by ${decision.by}`;
    const mayAcknowledge = state === "new" && may("dispatch");
    element.classList.toggle("over", Boolean(ended));
    fill(sign, symbol(look(latest)));
    fill(
      about,
      h("div", "row", h("a", { href: incidentLink(id) }, title(latest)), ended && chip("Ended")),
      explanation
        ? h("div", "explanation", explanation)
        : h("div", "line", some(latest.vehicles.slice(0, 3), latest.size)),
      h("div", "line quiet", whereabouts(latest)),
      deed && h("div", "line deed", deed, decision.note && `: ${decision.note}`),
      action?.note_only && action.note && h("div", "line deed", `${action.by}: ${action.note}`),
    );
    fill(
      side,
      h("time", { title: clock(latest.raised) }, `${age} ago`),
      h(
        "div",
        "row",
        button("Map", locate, "small"),
        mayAcknowledge && button("Acknowledge", acknowledge, "small"),
      ),
    );
    return element;
  };
}

/** @param {HTMLElement} list @param {TrafficMap} map @param {() => void} refresh */
function rows(list, map, refresh) {
  /** @type {Map<string, ReturnType<typeof row>>} */
  let shown = new Map();
  return (/** @type {Summary[]} */ incidents, /** @type {string} */ whenEmpty) => {
    shown = new Map(incidents.map((it) => [it.id, shown.get(it.id) ?? row(it, map, refresh)]));
    fill(
      list,
      incidents.map((it) => shown.get(it.id)?.(it)),
      !incidents.length && h("li", "empty", whenEmpty),
    );
  };
}

/** @param {Record<Section, number>} counts @param {(to: Partial<typeof place>) => void} go */
function tabsOf(counts, go) {
  return SECTIONS.map(([section, text]) => {
    const count = h(
      "b",
      section === "attention" && counts[section] ? "urgent" : "",
      number(counts[section]),
    );
    const onclick = () => go({ section, offset: 0 });
    return h(
      "button",
      { role: "tab", ariaSelected: String(section === place.section), onclick },
      count,
      text,
    );
  });
}

/** @param {AbortSignal} signal @param {TrafficMap} map @param {() => void} changed */
function filters(signal, map, changed) {
  const kind = h(
    "select",
    { ariaLabel: "Kind" },
    options([["", "All kinds"], ...Object.entries(KINDS)]),
  );
  const zone = h("select", { ariaLabel: "Zone" });
  const vehicle = h("input", { type: "search", placeholder: "Vehicle", ariaLabel: "Vehicle" });
  [kind.value, vehicle.value] = [filter.kind, filter.vehicle];
  const read = () => {
    Object.assign(filter, { kind: kind.value, zone: zone.value, vehicle: vehicle.value.trim() });
    changed();
  };
  on("rules", signal, () => {
    const names = live.zones.map((it) => it.properties.name);
    fill(zone, options([["", "All zones"]]), options(names.map((name) => [name, name])));
    zone.value = names.includes(filter.zone) ? filter.zone : "";
    if (zone.value !== filter.zone) queueMicrotask(read);
  });
  let typing = 0;
  kind.onchange = read;
  zone.onchange = () => {
    const chosen = live.zones.find((it) => it.properties.name === zone.value);
    if (chosen) map.fit(ringsOf(chosen).flat());
    read();
  };
  vehicle.oninput = () => {
    clearTimeout(typing);
    typing = window.setTimeout(read, TYPING_MS);
  };
  return h("div", "filters", kind, zone, vehicle);
}

/** @param {TrafficMap} map */
function legend(map) {
  const kinds = /** @type {[Kind, string][]} */ (Object.entries(KINDS));
  return h(
    "div",
    "legend",
    h(
      "div",
      "row",
      kinds.map(([kind, name]) => h("span", {}, symbol(kind), name)),
    ),
    map.caption,
  );
}

/** @type {Page} */
export function alertsPage(main, signal) {
  const map = new TrafficMap(signal, () => filter);
  const [tabs, list, pager] = [
    h("div", { className: "tabs", role: "tablist" }),
    h("ul", "list", h("li", "empty", "Reading the latest alerts…")),
    h("div", { className: "pager", hidden: true }),
  ];
  let movedAt = -Infinity;
  list.onpointermove = () => (movedAt = performance.now());
  /** @param {Partial<typeof place>} to */
  const go = (to) => {
    Object.assign(place, to);
    list.scrollTop = 0;
    refreshNow();
  };
  const refreshNow = () => {
    movedAt = -Infinity;
    refresh();
  };
  const showRows = rows(list, map, refreshNow);

  /** @param {{counts: Record<Section, number>, incidents: Summary[]}} page */
  const show = ({ counts, incidents }) => {
    const { section, offset } = place;
    fill(tabs, tabsOf(counts, go));
    const isFiltered = Object.values(filter).some(Boolean);
    const whenEmpty = isFiltered
      ? "Nothing here matches the filters."
      : SECTIONS.find(([name]) => name === section)?.[2];
    showRows(incidents, whenEmpty ?? "");
    const end = offset + incidents.length;
    pager.hidden = counts[section] <= PAGE_ROWS && !offset;
    fill(
      pager,
      h("span", "quiet", `${number(offset + 1)} to ${number(end)} of ${number(counts[section])}`),
      offset > 0 &&
        button("Newer", () => go({ offset: Math.max(0, place.offset - PAGE_ROWS) }), "small"),
      end < counts[section] &&
        button("Older", () => go({ offset: place.offset + PAGE_ROWS }), "small"),
    );
    if (offset > 0 && !incidents.length) go({ offset: 0 });
  };

  const load = async () => {
    const query = () => ({ ...filter, ...place, limit: PAGE_ROWS });
    const asked = query();
    const page = await get("/v1/incidents", asked).catch((error) => {
      if (!(error instanceof Refusal && error.status === 404)) throw error;
    });
    const latest = performance.now() + STILL_MS_MAX;
    while (performance.now() < Math.min(movedAt + STILL_MS, latest)) {
      await new Promise((resolve) => setTimeout(resolve, 50));
    }
    if (page && JSON.stringify(asked) === JSON.stringify(query())) show(page);
  };
  const refresh = watch(signal, (pulse) => pulse.revision, load);
  const filtered = () => {
    go({ offset: 0 });
    map.refresh();
  };
  map.element.append(legend(map));
  main.append(h("aside", {}, tabs, filters(signal, map, filtered), list, pager), map.element);
}
