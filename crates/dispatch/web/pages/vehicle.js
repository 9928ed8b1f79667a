// One vehicle: where it is, its tags and plans, its last refusal, its alerts, and its track at any time.

import { get, may, nodes, once, session } from "../api.js";
import {
  button,
  chip,
  definitions,
  exported,
  field,
  fill,
  form,
  h,
  refuse,
  saveAs,
  tick,
  toast,
} from "../dom.js";
import { Edit, asText, asTick } from "../edit.js";
import { clusterNow, watch } from "../live.js";
import { clock, motionWords, span, whereabouts } from "../words.js";
import { readOnlyHint, timeInput } from "./fields.js";
import { nearbyPanel } from "./nearby.js";
import { plansPanel } from "./plans.js";
import { GAP_MS_MAX, Replay } from "./replay.js";
import { Results } from "./search.js";

/** How long its alerts are searched for before the dispatcher is asked whether to go further back. */
const SEARCH_MS = 2000;
const ANSWER_MS_MAX = 2500;
const WATCHERS = {
  service: "The control room, and only it can end that",
  tenant: "Its haulier, who can end that until the control room saves its tags",
};

/** @param {string} vehicle @returns {Promise<VehicleDetail>} */
const detailOf = (vehicle) => get(`/console/vehicle/id-${encodeURIComponent(vehicle)}`);

/** Each node remembers only its own refusals. @param {string} vehicle */
async function lastRefusal(vehicle) {
  /** @param {string} node @returns {Promise<Refused | null>} */
  const ask = async (node) => {
    const answer = await once(node, "/v1/refusals", {
      query: { vehicle },
      timeoutMs: ANSWER_MS_MAX,
    });
    return JSON.parse(await answer.text()).last;
  };
  const all = await Promise.all(nodes.all.map((node) => ask(node).catch(() => null)));
  const found = all.filter((it) => it !== null);
  return found.sort((a, b) => Date.parse(a.at) - Date.parse(b.at)).at(-1);
}

/** @param {VehicleDetail} detail @param {Refused | undefined} refusal */
function heading(
  { vehicle, tags, watched_by, last_fix: fix, unseen_since, motion, zones },
  refusal,
) {
  const ageMs = clusterNow() - Date.parse(fix?.time ?? "");
  const unseen = unseen_since
    ? `Not since ${clock(unseen_since)}. Looking further back…`
    : "No position of it is retained";
  return [
    h("h1", {}, vehicle, tags.watched && chip("Watched", "warn")),
    definitions([
      ["Last seen", fix ? `${clock(fix.time)}, ${span(ageMs)} ago` : unseen],
      ["Place", fix && whereabouts({ ...fix, zones })],
      [ageMs > GAP_MS_MAX ? "When last seen" : "Moving", motion && motionWords(motion).join(", ")],
      ["Watched by", watched_by && WATCHERS[watched_by]],
      ["Owner", tags.owner],
      ["Cargo", tags.cargo],
      [
        refusal?.reason.includes(" s old, and is kept") ? "Late, but kept" : "Refused",
        refusal && `${clock(refusal.at)}, ${refusal.status}: ${refusal.reason}`,
      ],
    ]),
  ];
}

/** Its `load` gives the vehicle's details. @param {string} vehicle @param {() => void} refresh */
function tagsForm(vehicle, refresh) {
  const [owner, cargo, watched] = [h("input"), h("input"), h("input")];
  const bindings = { owner: asText(owner), cargo: asText(cargo), watched: asTick(watched) };
  const edit = new Edit(bindings, () => detailOf(vehicle).then((it) => ({ ...it, ...it.tags })));
  const save = async () => {
    await edit.save((edited, { watched_by }) => {
      // The control room takes a haulier's watch over by repeating it.
      const watched = watched_by === "tenant" || undefined;
      return ["POST", "/v1/tags", [{ vehicle, watched, ...edited }]];
    });
    toast("Tags saved");
    refresh();
  };
  const fields = [
    h("div", "row", field("Owner", owner), field("Cargo", cargo)),
    tick("Watched", watched),
  ];
  const summary = h("summary", {}, "Change its tags");
  return {
    element: h("details", {}, summary, form("Save tags", save, fields)),
    load: () => edit.load(),
  };
}

/** An export has its late rows last. @param {Blob[]} files as CSV, whose second column is the time */
async function inTimeOrder(files) {
  const texts = await Promise.all(files.map((csv) => csv.text()));
  const tables = texts.map((text) => text.match(/(?:"[^"]*"|[^"\n])*\n/g) ?? [""]);
  const [head, lines] = [tables[0][0], tables.flatMap((table) => table.slice(1))];
  const timeOf = (/** @type {string} */ line) => line.replace(/"[^"]*"/g, "").split(",")[1];
  const rows = lines.map((line) => ({ line, time: Number(timeOf(line)) }));
  rows.sort((a, b) => a.time - b.time);
  return new Blob([head, ...rows.map(({ line }) => line)], { type: files[0].type });
}

/** @type {Page} */
export function vehiclePage(main, signal, vehicle) {
  const name = encodeURIComponent(vehicle);
  const [replay, results] = [
    new Replay(`/console/track/id-${name}`, signal),
    new Results("vehicle", signal),
  ];
  const [head, tagging, from] = [
    h("div", "stack"),
    h("div"),
    Object.assign(timeInput(), { required: true }),
  ];
  const tags = tagsForm(vehicle, () => refresh());
  const plans = plansPanel(vehicle, replay.map);
  const load = async () => {
    /** @type {[VehicleDetail, Refused | undefined]} */
    const [detail, refusal] = await Promise.all([tags.load(), lastRefusal(vehicle)]);
    fill(head, heading(detail, refusal));
    if (!tagging.firstChild && may("dispatch")) tagging.append(tags.element);
    await plans.load();
    if (detail.unseen_since && !replay.until) return;
    await replay.keepUp(Date.parse(detail.last_fix?.time ?? "") || clusterNow());
  };
  const refresh = watch(signal, (pulse) => pulse.published, load);
  results.start({ member: vehicle }, SEARCH_MS);
  results.follow(signal, true);
  const showTrack = () => {
    const time = new Date(from.value).getTime();
    return time > clusterNow() ? refuse(from, "That time has not come yet.") : replay.load(time);
  };
  /** Saves all the tracks that the replay shows. */
  const save = async () => {
    const [from, until] = [replay.from, replay.until].map(Math.floor);
    const files = [];
    for (const shown of new Set([vehicle, ...replay.tracks.map((it) => it.vehicle)]))
      files.push(
        await exported("/v1/export", { vehicle: shown, from, until, by: "time", late: "true" }),
      );
    saveAs(`${vehicle}.csv`, await inTimeOrder(files));
  };
  const bar = h(
    "div",
    "row bar",
    h("a", { href: "#/", className: "grow" }, "← Alerts"),
    button("CSV", save, "small"),
  );
  const body = h(
    "div",
    "body",
    head,
    readOnlyHint(),
    tagging,
    plans.element,
    form("Show track", showTrack, field("Track from", from)),
    !session.tenant && nearbyPanel(() => vehicle, replay),
    h("div", "stack", h("h2", {}, "Its alerts"), results.element),
  );
  main.append(h("aside", {}, bar, body), replay.element);
}
