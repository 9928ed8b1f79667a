// The alert list beside the live map. The node filters and pages, so the page stays small.

import { Refusal, get, session, vehicleLink } from "../api.js";
import { button, chip, fill, h, options, remembered, symbol } from "../dom.js";
import { live, on, watch } from "../live.js";
import { project } from "../map/canvas.js";
import { ringsOf } from "../map/layers.js";
import { TrafficMap } from "../map/traffic.js";
import { KINDS, number, plural } from "../words.js";
import { afterTyping, readOnlyHint, tagField, vehicleLinks } from "./fields.js";
import { IncidentList } from "./rows.js";

const PAGE_ROWS = 50;
/** Rows keep still for this long after the pointer moves on them, so that a click hits its aim. */
const STILL_MS = 700;
const STILL_MS_MAX = 3000;

/** @type {[Section, name: string, whenEmpty: string][]} */
const SECTIONS = [
  ["attention", "New", "Nothing needs attention."],
  ["acknowledged", "Acknowledged", "No acknowledged incidents."],
  ["standing", "Standing", "No standing groups or crowds."],
  ["muted", "Muted", "Nothing is muted."],
  ["resolved", "Resolved", "Nothing was resolved lately."],
];

/** Kept while other pages are shown, and over a reload. */
const view = remembered("alerts", {
  filter: { kind: "", zone: "", vehicle: "", tag: "" },
  place: { section: /** @type {Section} */ ("attention"), offset: 0 },
});
const { filter, place } = view.value;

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
  const zone = h("select", { ariaLabel: "Zone", hidden: Boolean(session.tenant) });
  const vehicle = h("input", { type: "search", placeholder: "Vehicle", ariaLabel: "Vehicle" });
  const tag = tagField(filter.tag);
  [kind.value, vehicle.value] = [filter.kind, filter.vehicle];
  const read = () => {
    Object.assign(filter, {
      kind: kind.value,
      zone: zone.value,
      tag: tag.isWhole() ? tag.read() : "",
    });
    filter.vehicle = vehicle.value.trim();
    changed();
  };
  on("rules", signal, () => {
    const names = live.zones.map((it) => it.properties.name);
    fill(zone, options([["", "All zones"]]), options(names.map((name) => [name, name])));
    zone.value = names.includes(filter.zone) ? filter.zone : "";
    if (live.hasRules && zone.value !== filter.zone) queueMicrotask(read);
  });
  kind.onchange = read;
  zone.onchange = () => {
    const chosen = live.zones.find((it) => it.properties.name === zone.value);
    if (chosen) map.fit(ringsOf(chosen).flat());
    read();
  };
  [vehicle, tag.element].forEach((control) => afterTyping(control, read));
  const clear = () => {
    [kind.value, zone.value, vehicle.value] = ["", "", ""];
    tag.write("");
    read();
  };
  const element = h("div", "filters", vehicle, kind, zone, tag.element, vehicleLinks(vehicle));
  return { element, clear };
}

/** The early warnings, in one line under the list, so that its rows keep still. @param {Forming} forming @param {TrafficMap} map */
function warnings({ count, convoys: [first] }, map) {
  if (!first) return [];
  const locate = button("Map", () => map.fit([project([first.lon, first.lat])], 2500), "small");
  locate.dataset.key = first.vehicles[0];
  const lead = h("a", { href: vehicleLink(first.vehicles[0]) }, first.vehicles[0]);
  const told = [`${plural(count, "convoy")} forming: `, lead, ` and ${first.size - 1} more`];
  return [h("span", "line grow", told), first.watched && chip("Watched", "warn"), locate];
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
  const rows = new IncidentList("alerts", signal, () => refreshNow(), map);
  const [tabs, list] = [h("div", { className: "tabs", role: "tablist" }), rows.element];
  const pager = h("div", { className: "pager", hidden: true });
  const older = h(
    "a",
    { href: "#/search/new", className: "pager", hidden: true },
    "Older unhandled ones may be missing here. Search for them",
  );
  const showAll = () => {
    place.section = "attention";
    controls.clear();
  };
  const hiddenSos = h(
    "div",
    { className: "pager problem", role: "alert", hidden: true },
    h("b", "grow", "The filters hide an SOS."),
    button("Show all", showAll, "small"),
  );
  const warned = h("div", "pager forming");
  rows.show([], "Reading the latest alerts…", true);
  let movedAt = -Infinity;
  list.onpointermove = () => (movedAt = performance.now());
  /** @param {Partial<typeof place>} to */
  const go = (to) => {
    if (to.section) rows.unpick();
    if (to.offset === place.offset) list.scrollTop = 0;
    else rows.scrollToStart();
    Object.assign(place, to);
    view.save();
    refreshNow();
  };
  const refreshNow = () => {
    movedAt = -Infinity;
    refresh();
  };

  /** @param {{counts: Record<Section, number>, complete: boolean, hidden_sos: number, forming: Forming, incidents: Summary[]}} page */
  const show = ({ counts, complete, hidden_sos, forming, incidents }) => {
    const { section, offset } = place;
    fill(tabs, tabsOf(counts, go));
    const isFiltered = Object.values(filter).some(Boolean);
    const whenEmpty = isFiltered
      ? "Nothing here matches the filters."
      : SECTIONS.find(([name]) => name === section)?.[2];
    rows.show(incidents, whenEmpty ?? "", counts[section] > incidents.length);
    fill(warned, warnings(forming, map));
    hiddenSos.hidden = !hidden_sos;
    older.hidden = complete || section !== "attention";
    const end = offset + incidents.length;
    pager.hidden = counts[section] <= PAGE_ROWS && !offset;
    fill(
      pager,
      h("span", "quiet", `${number(offset + 1)} to ${number(end)} of ${number(counts[section])}`),
      offset > 0 &&
        button("Previous", () => go({ offset: Math.max(0, place.offset - PAGE_ROWS) }), "small"),
      end < counts[section] &&
        button("Next", () => go({ offset: place.offset + PAGE_ROWS }), "small"),
    );
    rows.scrollBack();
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
    rows.unpick();
    go({ offset: 0 });
    map.refresh();
  };
  const controls = filters(signal, map, filtered);
  map.element.append(legend(map));
  main.append(
    h(
      "aside",
      {},
      tabs,
      controls.element,
      hiddenSos,
      readOnlyHint(),
      rows.bar,
      list,
      warned,
      pager,
      older,
    ),
    map.element,
  );
}
