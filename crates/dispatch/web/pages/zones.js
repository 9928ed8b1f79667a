// Zones, drawn on the map or read from GeoJSON, and the mutes in force.

import { Refusal, json, may, ownName, send } from "../api.js";
import { button, causeOf, chip, consume, field, fill, form, h, options, toast } from "../dom.js";
import { clusterNow, live, mutesInForce, on } from "../live.js";
import { unproject } from "../map/canvas.js";
import { area, colour, disc, ringsOf } from "../map/layers.js";
import { TrafficMap } from "../map/traffic.js";
import { number, plural, some, span } from "../words.js";

const ROWS_MAX = 100;
const IMPORT_TIMEOUT_MS = 120_000;
/** @type {[string, string][]} */
const DURATIONS = [
  ["3600", "1 hour"],
  ["28800", "8 hours"],
  ["86400", "1 day"],
  ["604800", "1 week"],
  ["2592000", "30 days"],
  ["31536000", "1 year"],
];

/** @param {string} name */
const zonePath = (name) => `/v1/zones/${encodeURIComponent(name)}`;

/** @param {string} name */
const isTaken = (name) => live.zones.some((zone) => zone.properties.name === name);

/**
 * @param {string} label
 * @param {() => {zone?: string, vehicles?: string[]}} target
 * @param {...HTMLElement} fields
 */
export function muteForm(label, target, ...fields) {
  const [duration, note] = [h("select", {}, options(DURATIONS)), h("input")];
  const mute = async () => {
    const body = { ...target(), duration_s: Number(duration.value), by: ownName() };
    await consume(note, (text) => send("POST", "/v1/mutes", { ...body, note: text }));
    toast(`Muted for ${duration.selectedOptions[0].text}`);
  };
  return form(label, mute, fields, h("div", "row", field("For", duration), field("Reason", note)));
}

/** @param {AbortSignal} signal */
function newMute(signal) {
  const [zone, vehicles] = [h("select"), h("textarea", { rows: 2, required: true })];
  const list = field("Vehicles, one a line or with commas between", vehicles);
  zone.onchange = () => (vehicles.disabled = list.hidden = Boolean(zone.value));
  on("rules", signal, () => {
    fill(
      zone,
      options([["", "Some vehicles"]]),
      options(live.zones.map(({ properties: { name } }) => [name, `Zone: ${name}`])),
    );
    zone.dispatchEvent(new Event("change"));
  });
  const listed = () =>
    vehicles.value
      .split(/[\n\t,;]/)
      .map((line) => line.trim())
      .filter(Boolean);
  const target = () => (zone.value ? { zone: zone.value } : { vehicles: listed() });
  return h(
    "details",
    {},
    h("summary", {}, "New mute"),
    muteForm("Mute", target, field("What", zone), list),
  );
}

/** Saves all of a file's polygons, or none. @param {File} file */
async function importZones(file) {
  const name = file.name.replace(/\.[^.]*$/, "");
  /** @param {string} [replace] @returns {Promise<{saved: number, skipped: number}>} */
  const post = (replace) =>
    json("/v1/zones", {
      method: "POST",
      query: { name, replace },
      body: file,
      timeoutMs: IMPORT_TIMEOUT_MS,
    });
  const answer = await post().catch((error) => {
    if (!(error instanceof Refusal && error.status === 412)) throw error;
    return confirm(`${error.message.split(";")[0]}. Replace?`) ? post("true") : null;
  });
  if (!answer) return;
  const skipped = `, and skipped ${plural(answer.skipped, "feature")} with no polygon`;
  toast(`Imported ${plural(answer.saved, "zone")}${answer.skipped ? skipped : ""}`);
}

/** @param {TrafficMap} map */
function zoneTools(map) {
  /** @type {Pair[]} */
  const corners = [];
  const name = h("input", { required: true });
  const file = h("input", {
    type: "file",
    accept: ".geojson,.json",
    hidden: true,
    ariaLabel: "GeoJSON file",
  });
  const progress = h("progress", { hidden: true, ariaLabel: "Importing" });
  file.onchange = async () => {
    const chosen = file.files?.[0];
    if (!chosen) return;
    progress.hidden = false;
    await importZones(chosen).catch((error) => toast(`Nothing imported: ${causeOf(error)}`, true));
    [progress.hidden, file.value] = [true, ""];
  };
  /** @param {boolean} isDrawing */
  const setDrawing = (isDrawing) => {
    [corners.length, name.value, editor.hidden, starters.hidden] = [0, "", !isDrawing, isDrawing];
    map.onPick = isDrawing ? (place) => corners.push(place) && map.redraw() : null;
    map.redraw();
  };
  const save = async () => {
    if (corners.length < 3) throw new Error("Click at least three corners on the map.");
    if (isTaken(name.value.trim()) && !confirm(`Replace ${name.value}?`)) return;
    await send("PUT", zonePath(name.value.trim()), {
      type: "Polygon",
      coordinates: [[...corners, corners[0]].map(unproject)],
    });
    setDrawing(false);
  };
  const editor = form(
    "Save zone",
    save,
    h("p", "hint", "Click the zone's corners on the map."),
    field("Name", name),
  );
  editor.lastElementChild?.append(
    button("Undo corner", () => corners.pop() && map.redraw(), "repeats"),
    button("Cancel", () => setDrawing(false)),
  );
  const starters = h(
    "div",
    "row",
    button("Draw a zone", () => setDrawing(true), "primary"),
    button("Import GeoJSON", () => file.click()),
    file,
    progress,
  );
  map.layers.push(() => {
    if (corners.length) area(map, [[...corners, corners[0]]], colour("accent"), 0.2);
    corners.forEach((corner) => disc(map, map.toScreen(corner), 5, colour("accent")));
  });
  setDrawing(false);
  return [starters, editor];
}

/** @param {Zone} zone @param {TrafficMap} map @param {boolean} isMuted */
function zoneRow(zone, map, isMuted) {
  const { name } = zone.properties;
  const current = () => live.zones.find((it) => it.properties.name === name) ?? zone;
  const remove = () =>
    confirm(`Delete the zone ${name} and its mutes?`) && send("DELETE", zonePath(name));
  const locate = button("Map", () => map.fit(ringsOf(current()).flat()), "small");
  return h(
    "li",
    "row",
    h("span", "line grow", name),
    isMuted && chip("Muted"),
    locate,
    may("dispatch") && button("Delete", remove, "small"),
  );
}

/** @param {Mute} mute */
function muteRow({ id, zone, vehicles, until, by, note }) {
  const about = h(
    "div",
    "grow",
    h("div", "line", zone ? `Zone: ${zone}` : some(vehicles.slice(0, 4), vehicles.length)),
    h(
      "div",
      "line quiet",
      `${span(Date.parse(until) - clusterNow())} left, by ${by}${note && `: ${note}`}`,
    ),
  );
  const element = h(
    "li",
    "row",
    about,
    may("dispatch") && button("Unmute", () => send("DELETE", `/v1/mutes/${id}`), "small"),
  );
  element.dataset.key = id;
  return element;
}

/** @template T @param {T[]} items @param {(item: T) => HTMLElement} row @param {string} whenEmpty */
function rows(items, row, whenEmpty) {
  const more = items.length - ROWS_MAX;
  const last = more > 0 ? `${number(more)} more. Search to see them.` : !items.length && whenEmpty;
  return [...items.slice(0, ROWS_MAX).map(row), last && h("li", "quiet", last)];
}

/** @type {Page} */
export function zonesPage(main, signal) {
  const map = new TrafficMap(signal);
  const [zones, mutes] = [h("ul", "plain zones"), h("ul", "plain mutes")];
  const search = h("input", {
    type: "search",
    placeholder: "Search zones and mutes",
    ariaLabel: "Search",
  });
  const show = () => {
    const matches = (/** @type {string | null} */ name) =>
      name?.toLowerCase().includes(search.value.toLowerCase());
    const inForce = mutesInForce();
    const muted = new Set(inForce.map((mute) => mute.zone));
    const found = live.zones.filter((zone) => matches(zone.properties.name));
    fill(
      zones,
      rows(found, (zone) => zoneRow(zone, map, muted.has(zone.properties.name)), "No zones."),
    );
    fill(
      mutes,
      rows(
        inForce.filter((mute) => [mute.zone, ...mute.vehicles].some(matches)),
        muteRow,
        "No mutes.",
      ),
    );
  };
  search.oninput = show;
  on("rules", signal, show);
  on("pulse", signal, show);
  const promise =
    "A mute silences the list, the sound and webhooks. Everything is still recorded, and a group that drives out of a muted zone alerts.";
  const body = h(
    "div",
    "body",
    search,
    h("div", "stack", h("h2", {}, "Zones"), may("dispatch") && zoneTools(map), zones),
    h(
      "div",
      "stack",
      h("h2", {}, "Mutes"),
      h("p", "quiet", promise),
      may("dispatch") && newMute(signal),
      mutes,
    ),
  );
  map.element.append(h("div", "legend", map.caption));
  main.append(h("aside", {}, body), map.element);
}
