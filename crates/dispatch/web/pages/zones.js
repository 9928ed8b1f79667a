// Zones, drawn on the map or read from GeoJSON, the mutes in force, and the vehicles' tags.

import {
  Refusal,
  Unanswered,
  deleteAsShown,
  get,
  json,
  may,
  ownName,
  send,
  withRules,
} from "../api.js";
import {
  button,
  causeOf,
  chip,
  consume,
  download,
  draft,
  draftAll,
  field,
  filePicker,
  fill,
  form,
  h,
  options,
  refuse,
  toast,
} from "../dom.js";
import { clusterNow, live, mutesInForce, on } from "../live.js";
import { ringsOf } from "../map/layers.js";
import { TrafficMap } from "../map/traffic.js";
import { number, plural, some, span } from "../words.js";
import { readOnlyHint, tagField } from "./fields.js";
import { Consent, OutlineEditor, outlineIn, savedZones, zonePath } from "./outline.js";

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

/**
 * @param {string} key under which its draft is kept
 * @param {() => {zone?: string, vehicles?: string[], tag?: string}} target
 * @param {...HTMLElement} fields
 */
export function muteForm(key, target, ...fields) {
  const duration = draft(`duration of ${key}`, h("select", {}, options(DURATIONS)));
  const note = draft(key, h("input"));
  const alarms = draft(`alarms of ${key}`, h("input", { placeholder: "None" }));
  const mute = async () => {
    const body = { ...target(), duration_s: Number(duration.value), by: ownName() };
    const names = alarms.value
      .split(/[,;|]/)
      .map((it) => it.trim())
      .filter(Boolean);
    const length = duration.selectedOptions[0].text;
    if (names.length && body.zone)
      return refuse(alarms, "A zone's mute hides no alarms. Choose vehicles or a tag.");
    const warning = `For ${length}, nobody will be told of these alarms: ${names.join(", ")}. Mute them?`;
    if (names.length && !confirm(warning)) return;
    await consume(note, (text) =>
      send("POST", "/v1/mutes", { ...body, alarms: names, note: text }),
    );
    // The next mute must not hide them unasked.
    Object.assign(alarms, { value: "" }).dispatchEvent(new Event("input"));
    toast(`Muted for ${length}. ${names.length ? "All other alerts" : "Alarms"} still get through`);
  };
  return form(
    "Mute",
    mute,
    fields,
    h("div", "row", field("For", duration), field("Reason", note)),
    field("Alarms to hide instead, such as jamming", alarms),
  );
}

/** @param {AbortSignal} signal */
function newMute(signal) {
  // No zone has these names, since a name has no line break.
  const [VEHICLES, TAG] = ["\nvehicles", "\ntag"];
  const vehicles = draft("mute-vehicles", h("textarea", { rows: 2, required: true }));
  const [what, tag] = [h("select", { required: true }), tagField("watched", "Choose a tag")];
  const list = field("Vehicles, one a line or with commas between", vehicles);
  const tagged = h("fieldset", {}, tag.element);
  tag.sort.required = true;
  const show = () => {
    vehicles.disabled = list.hidden = what.value !== VEHICLES;
    tagged.disabled = tagged.hidden = what.value !== TAG;
  };
  let chosen = VEHICLES;
  what.oninput = () => {
    chosen = what.value;
    show();
  };
  const asChoice = { read: () => chosen, write: (/** @type {string} */ it) => (chosen = it) };
  draftAll("mute-what", what, { what: asChoice });
  draftAll("mute-tag", tag.element, { tag });
  on("rules", signal, () => {
    const names = live.zones.map(({ properties }) => properties.name);
    const isGone = ![VEHICLES, TAG, ...names].includes(chosen);
    fill(
      what,
      isGone &&
        options([["", live.hasRules ? "That zone is gone. Choose again" : "Reading the zones…"]]),
      options([
        [VEHICLES, "Some vehicles"],
        [TAG, "All that have a tag"],
      ]),
      options(names.map((name) => [name, `Zone: ${name}`])),
    );
    what.value = isGone ? "" : chosen;
    show();
  });
  const listed = () => {
    const ids = vehicles.value
      .split(/[\n\t,;]/)
      .map((line) => line.trim())
      .filter(Boolean);
    // An ID may hold spaces, so only its user knows.
    const spaced = ids.filter((id) => /\s/.test(id));
    if (spaced.length && !confirm(`Is each of these lines one vehicle?\n\n${spaced.join("\n")}`))
      throw new Error("Not muted: put commas between the vehicles.");
    return ids;
  };
  const target = () =>
    what.value === VEHICLES
      ? { vehicles: listed() }
      : what.value === TAG
        ? { tag: tag.read() }
        : { zone: what.value };
  const mute = muteForm("mute", target, field("What", what), list, tagged);
  return h("details", {}, h("summary", {}, "New mute"), mute);
}

/** Saves all of a file's polygons, or none. @param {File} file */
async function importZones(file) {
  const name = file.name.replace(/\.[^.]*$/, "");
  /** @param {string} [replace] @param {number} [ifRules] @returns {Promise<{saved: number, skipped: number} | null | false>} */
  const post = (replace, ifRules) =>
    json("/v1/zones", {
      method: "POST",
      query: { name, replace },
      body: file,
      timeoutMs: IMPORT_TIMEOUT_MS,
      ifRules,
    });
  const consent = new Consent();
  /** @param {string[]} taken */
  const mayReplace = async (taken) => {
    const question = `Replace ${plural(taken.length, "zone")}?\n\n${taken.join("\n")}`;
    return consent.ask(question, taken, await savedZones());
  };
  const answer = await withRules((ifRules) =>
    post().catch(async (error) => {
      if (!(error instanceof Refusal && error.body.taken)) throw error;
      return (await mayReplace(error.body.taken)) && post("true", ifRules);
    }),
  );
  if (answer === null) toast("Imported the zones");
  if (!answer) return;
  const skipped = `, and skipped ${plural(answer.skipped, "feature")} with no polygon`;
  toast(`Imported ${plural(answer.saved, "zone")}${answer.skipped ? skipped : ""}`);
}

/** Asks whether an import may take these tags away. @param {TagsReplaced} replaced */
function mayReplaceTags({ watches, words, first }, isAskedAgain = false) {
  const deeds = [
    watches && `ends the watch on ${plural(watches, "vehicle")}`,
    words && `replaces ${plural(words, "tag")} of owner or cargo`,
  ];
  const more = watches + words - first.length;
  const list = [...first, ...(more ? [`and ${number(more)} more`] : [])].join("\n");
  const news = "A colleague has just changed tags that this file would overwrite.";
  const told = [
    isAskedAgain && news,
    first.length && `This file ${deeds.filter(Boolean).join(", and ")}.`,
    `Import it?\n\n${list}`,
  ];
  return confirm(told.filter(Boolean).join(" "));
}

/** @param {File} file @param {string} if_replaces what its user has agreed to @returns {Promise<void>} */
async function importTags(file, if_replaces = "none") {
  const options = { method: "POST", body: file, type: "text/csv", timeoutMs: IMPORT_TIMEOUT_MS };
  let answer;
  try {
    answer = await json("/v1/tags", { ...options, query: { if_replaces } });
  } catch (error) {
    if (!(error instanceof Refusal && error.body.replaced)) throw error;
    const { replaced } = error.body;
    if (mayReplaceTags(replaced, if_replaces !== "none")) await importTags(file, replaced.digest);
    return;
  }
  if (!answer) return toast("Imported the tags");
  const { rows, tagged, watched } = answer;
  const now = `${plural(tagged, "vehicle")} tagged, ${number(watched)} watched`;
  toast(`Imported ${plural(rows, "row")}. Now ${now}`);
}

export function tagTools() {
  const about = "A CSV file with the column vehicle, and any of owner, cargo and watched.";
  const picker = may("dispatch") && filePicker("Import tags", "Tags", ".csv", importTags);
  const save = button("Export tags", () => download("/v1/tags", {}, "tags.csv"));
  return h(
    "div",
    "stack",
    h("h2", {}, "Tags"),
    h("p", "quiet", about),
    h("div", "row", picker, save),
  );
}

/** @param {TrafficMap} map */
function zoneTools(map) {
  /** @param {File} file */
  const read = (file) =>
    importZones(file).catch((error) => {
      throw error instanceof Unanswered ? error : new Error(`Nothing imported: ${causeOf(error)}`);
    });
  const starters = h(
    "div",
    "row",
    button("Draw a zone", () => editor.draw(), "primary"),
    filePicker("Import GeoJSON", "GeoJSON", ".geojson,.json", read),
  );
  const editor = new OutlineEditor(map, (isOpen) => {
    const hadFocus = !isOpen && starters.hidden;
    starters.hidden = isOpen;
    if (hadFocus) starters.querySelector("button")?.focus();
  });
  return { editor, elements: [starters, editor.element] };
}

/** @param {Zone} zone @param {TrafficMap} map @param {boolean} isMuted @param {OutlineEditor} [editor] */
function zoneRow(zone, map, isMuted, editor) {
  const { name } = zone.properties;
  const current = () => live.zones.find((it) => it.properties.name === name) ?? zone;
  /** @param {Zone[]} zones @param {Mute[]} mutes */
  const doomed = (zones, mutes) => {
    const outline = outlineIn(zones, name);
    const own = mutes.filter((it) => it.zone === name && Date.parse(it.until) > clusterNow());
    return outline && [outline, own.map(({ id }) => id)];
  };
  /** @returns {Promise<boolean>} */
  const isOfRisk = async () => (await get("/v1/priorities")).risk_zones.includes(name);
  const remove = async () => {
    const [shown, wasOfRisk] = [doomed(live.zones, live.mutes), await isOfRisk()];
    const read = async () => {
      const saved = doomed(await savedZones(), (await get("/v1/mutes")).mutes);
      return saved && [saved, await isOfRisk()];
    };
    const question = `Delete the zone ${name} and its mutes?${wasOfRisk ? " It is a zone of risk." : ""}`;
    await deleteAsShown(zonePath(name), question, [shown, wasOfRisk], read);
  };
  const locate = button("Map", () => map.fit(ringsOf(current()).flat()), "small");
  return h(
    "li",
    "row",
    h("span", "line grow", name),
    isMuted && chip("Muted"),
    locate,
    editor && button("Edit", () => editor.edit(current()), "small"),
    editor && button("Delete", remove, "small"),
  );
}

/**
 * It renews the row that a list has, since a click on a button that is being replaced is lost.
 * @param {Mute} mute @param {HTMLElement} list
 */
function muteRow({ id, zone, tag, vehicles, alarms, until, by, note }, list) {
  const about = h(
    "div",
    "grow",
    h(
      "div",
      "line",
      zone ? `Zone: ${zone}` : tag ? `Tag: ${tag}` : some(vehicles.slice(0, 4), vehicles.length),
    ),
    alarms.length > 0 && h("div", "problem", `Hides alarms: ${alarms.join(", ")}`),
    h(
      "div",
      "line quiet",
      `${span(Date.parse(until) - clusterNow())} left, by ${by}${note && `: ${note}`}`,
    ),
  );
  const element =
    [...list.querySelectorAll("li")].find((it) => it.dataset.key === id) ?? h("li", "row");
  fill(
    element,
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
  const tools = may("dispatch") ? zoneTools(map) : undefined;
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
      rows(
        found,
        (zone) => zoneRow(zone, map, muted.has(zone.properties.name), tools?.editor),
        live.hasRules ? "No zones." : "The zones have not been read yet.",
      ),
    );
    fill(
      mutes,
      rows(
        inForce.filter((mute) => [mute.zone, mute.tag, ...mute.vehicles].some(matches)),
        (mute) => muteRow(mute, mutes),
        live.hasRules ? "No mutes." : "The mutes have not been read yet.",
      ),
    );
  };
  search.oninput = show;
  on("rules", signal, show);
  on("pulse", signal, show);
  const promise =
    "A mute silences the list, the sound and webhooks. One that names alarms hides only those, and any other hides no alarm. Everything is still recorded, and a group that drives out of a muted zone alerts.";
  const body = h(
    "div",
    "body",
    readOnlyHint(),
    search,
    h("div", "stack", h("h2", {}, "Zones"), tools?.elements, zones),
    h(
      "div",
      "stack",
      h("h2", {}, "Mutes"),
      h("p", "quiet", promise),
      may("dispatch") && newMute(signal),
      mutes,
    ),
    tagTools(),
  );
  map.element.append(h("div", "legend", map.caption));
  main.append(h("aside", {}, body), map.element);
}
