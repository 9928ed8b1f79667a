// One incident: what happened, who did what about it, and the replay.

import {
  Refusal,
  act,
  get,
  incidentLink,
  incidentPath,
  mayAct,
  nodes,
  vehicleLink,
} from "../api.js";
import {
  button,
  causeOf,
  chip,
  consume,
  definitions,
  download,
  draft,
  fill,
  h,
  slot,
  symbol,
  toast,
} from "../dom.js";
import { lastedMs, watch } from "../live.js";
import { hue } from "../map/layers.js";
import {
  DEEDS,
  KINDS,
  clock,
  explained,
  facts,
  look,
  number,
  plural,
  some,
  span,
  title,
  whereabouts,
} from "../words.js";
import { noActionsHint } from "./fields.js";
import { drawCorridors } from "./plans.js";
import { Replay } from "./replay.js";
import { forgetTick, priorityBadge } from "./rows.js";
import { muteForm } from "./zones.js";

/** @typedef {import("../dom.js").Child} Child */

const MEMBERS_SHOWN = 100;

/** @param {string} id */
const link = (id) => h("a", { href: incidentLink(id), className: "id" }, id);

/** @type {Partial<Record<Kind, string>>} */
const BECOMINGS = {
  convoy: "Moving as a convoy",
  stationary: "Standing",
  crowd: "Grew into a crowd",
};

/** @param {Happening} what @returns {Child[]} */
function tell(what) {
  switch (what.type) {
    case "started": {
      if (what.kind === "silent") return ["Found silent"];
      const size = what.size > 1 ? ` of ${number(what.size)}` : "";
      const parents = what.from.names.flatMap((id, index) => [
        index ? ", " : ", split from ",
        link(id),
      ]);
      return [`${KINDS[what.kind]}${size} detected`, ...parents];
    }
    case "changed": {
      const { joined, left } = what;
      const parts = [
        what.kind !== what.was && BECOMINGS[what.kind],
        joined.count && `${some(joined.names.slice(0, 5), joined.count)} joined`,
        left.count && `${some(left.names.slice(0, 5), left.count)} left`,
      ];
      return [
        parts.filter(Boolean).join("; "),
        joined.count + left.count > 0 && ` (now ${number(what.size)})`,
      ];
    }
    case "split":
      return ["Some members split off as ", link(what.into)];
    case "absorbed":
      return ["Joined by the group ", link(what.group)];
    case "alarm":
      return [`Raised again: ${explained(what.explanation)}`];
    case "ended":
      if (what.reason === "silent") return ["Ended: its members went silent"];
      return what.into ? ["Ended: merged into ", link(what.into)] : [`Ended: ${what.reason}`];
  }
}

/** The latest to arrive first. @param {Detail} detail */
function timeline({ timeline, actions, abridged }) {
  let place = 0;
  const events = timeline.map(({ at, what, after_action = 0 }) => {
    place = Math.max(place, after_action);
    return {
      at: Date.parse(at),
      place,
      isAlarm: what.type === "alarm",
      tone: "",
      words: tell(what),
    };
  });
  const said = actions.filter(({ note, note_only }) => note || !note_only);
  const deeds = said.map(({ number: place, at, state, by, note, note_only }) => {
    const deed = note_only ? "Note" : DEEDS[state];
    return {
      at: Date.parse(at),
      place,
      isAlarm: false,
      tone: "deed",
      words: [`${deed} by ${by}`, note && h("blockquote", {}, note)],
    };
  });
  // The sort is stable, so an action stays before the events that follow it.
  const entries = [...deeds, ...events].sort((a, b) => a.place - b.place);
  const lines = entries.map(({ at, isAlarm, tone, words }, index) => {
    const isLate = isAlarm && entries.slice(0, index).some((earlier) => earlier.at > at);
    return h(
      "li",
      tone,
      h("time", {}, clock(at)),
      h("div", {}, words, isLate && " (arrived late)"),
    );
  });
  return [
    ...lines.reverse(),
    abridged && h("li", "quiet", "Some events are left out. The alert feed has them all."),
  ];
}

/** A group is found to stand some time after it has stopped. @param {Detail} detail */
function stopped({ summary, timeline }) {
  const found = timeline.findLast(
    ({ what }) => what.type === "started" || (what.type === "changed" && what.kind !== what.was),
  );
  const stands = found && "kind" in found.what && found.what.kind === "stationary";
  return summary.kind === "stationary" && stands && `by ${clock(found.at)}`;
}

/** @param {Detail} detail */
function heading(detail) {
  const incident = detail.summary;
  const { state, ended, started, decision } = incident;
  const lasted = span(lastedMs(incident));
  return [
    h("h1", {}, symbol(look(incident)), title(incident)),
    h(
      "div",
      "row",
      state === "new"
        ? incident.alert && chip("New", "bad")
        : chip(DEEDS[state] + (decision ? ` by ${decision.by}` : ""), "good"),
      chip(ended ? `Ended after ${lasted}` : `Open for ${lasted}`),
      incident.muted && chip("Muted"),
    ),
    incident.explanation && h("p", "explanation", explained(incident.explanation)),
    definitions([
      ["Priority", incident.alert && h("ul", {}, priority(incident))],
      ["Facts", facts(incident).join(", ")],
      ["Stopped", stopped(detail)],
      incident.alert ? ["Raised", clock(incident.raised)] : ["Detected", clock(started)],
      [ended ? "Last place" : "Place", whereabouts(incident)],
      ["Owners", incident.owners.join(", ")],
      ["Cargo", incident.cargoes.join(", ")],
      ["ID", incident.id],
    ]),
  ];
}

/** @param {Summary} incident */
function priority(incident) {
  const { reasons, ended } = incident;
  const sum = reasons.length ? ended && " (halved, since it has ended)" : " (nothing raises it)";
  return [
    h("li", {}, priorityBadge(incident), sum),
    ...reasons.map(({ points, text }) => h("li", "reasons", `+${points} ${explained(text)}`)),
  ];
}

/** An earlier alert on the same vehicles, with what was said of it. @param {Summary["earlier"][0]} earlier */
function meeting({ id, raised }) {
  const said = h("div");
  /** @param {Detail} detail */
  const show = ({ summary: { state, decision }, actions }) =>
    fill(
      said,
      h("div", "quiet", decision ? `${DEEDS[state]} by ${decision.by}` : "Nobody has acted on it"),
      actions.map(({ by, note }) => note && h("blockquote", {}, `${by}: ${note}`)),
    );
  get(incidentPath(id)).then(show, (error) => fill(said, h("div", "quiet", causeOf(error))));
  return h("div", {}, h("a", { href: incidentLink(id) }, clock(raised)), said);
}

/** @param {Detail} detail @param {Replay} replay */
function members({ members, summary }, replay) {
  const chips = members.slice(0, MEMBERS_SHOWN).map((vehicle) => {
    const [swatch, index] = [h("i"), replay.tracks.findIndex((track) => track.vehicle === vehicle)];
    if (index >= 0) swatch.style.background = hue(index);
    return h("li", "chip", swatch, h("a", { href: vehicleLink(vehicle) }, vehicle));
  });
  const more = summary.size - chips.length;
  return [
    h("h2", {}, plural(summary.size, "vehicle")),
    h(
      "ul",
      "members",
      chips,
      more > 0 &&
        h(
          "li",
          "quiet",
          `and ${number(more)} ${more === summary.strangers ? "of other fleets" : "more"}`,
        ),
    ),
  ];
}

/** @param {string} id @param {Replay} replay */
function sharing(id, replay) {
  /** Saves what the replay shows. @param {string} format */
  const save = (format) => {
    const query = { format, from: replay.from || undefined, until: replay.until || undefined };
    return download(`${incidentPath(id)}/tracks`, query, `incident-${id}.${format}`);
  };
  const copy = () =>
    navigator.clipboard
      .writeText(`${nodes.current}/${incidentLink(id)}`)
      .then(() => toast("Link copied"));
  const exports = ["GeoJSON", "CSV"].map((name) =>
    button(name, () => save(name.toLowerCase()), "small"),
  );
  return h(
    "div",
    "row bar",
    h("a", { href: "#/", className: "grow" }, "← Alerts"),
    button("Copy link", copy, "small"),
    exports,
  );
}

/** Goes on to the incident that a tenant knows by an ID. @param {string} tenant @returns {Page} */
export const aliasPage = (tenant) => (main, signal, id) =>
  get(`/console/alias/${encodeURIComponent(id)}`, { tenant }).then(
    (found) => signal.aborted || location.replace(incidentLink(found)),
    (error) =>
      signal.aborted || main.append(h("p", "empty", `Cannot show ${id}: ${causeOf(error)}.`)),
  );

/** @type {Page} */
export function incidentPage(main, signal, id) {
  const replay = new Replay(`/console/replay/${encodeURIComponent(id)}`, signal);
  replay.map.layers.unshift((map) => drawCorridors(map, detail?.corridors?.left ?? []));
  const [head, buttons, roll, history] = [
    h("div", "stack"),
    h("div", "row wrap"),
    h("div", "stack"),
    h("ol", "timeline"),
  ];
  const note = h("textarea", { rows: 2, placeholder: "Note (optional)", ariaLabel: "Note" });
  const before = h(
    "div",
    { className: "stack before", hidden: true },
    h("h2", {}, "They have met before"),
  );
  draft(`note ${id}`, note);
  /** @type {Detail | null} */
  let detail = null;
  /** @param {State} [state] none, to add only a note */
  const decide = (state) => {
    // At once, since its user may go back to the list before the answer comes.
    if (state) forgetTick(id);
    return consume(note, (text) => detail && act(detail.summary, state, text)).finally(refresh);
  };
  const addNote = () => (note.value.trim() ? decide() : note.focus());
  const show = () => {
    if (!detail) return;
    const { state, earlier } = detail.summary;
    if (before.hidden && earlier.length)
      Object.assign(before, { hidden: false }).append(...earlier.map(meeting));
    fill(head, heading(detail));
    fill(
      buttons,
      slot(state === "new", "Acknowledge", () => decide("acknowledged"), "primary"),
      slot(state !== "resolved", "Resolve", () => decide("resolved")),
      slot(state !== "new", "Reopen", () => decide("new")),
      button("Add note", addNote),
    );
    fill(roll, members(detail, replay));
    fill(history, timeline(detail));
  };
  const load = async () => {
    try {
      detail = await get(incidentPath(id));
    } catch (error) {
      if (!(error instanceof Refusal) || signal.aborted) throw error;
      missing.textContent = `Cannot show ${id}: ${error.message}.`;
      return main.replaceChildren(missing);
    }
    replay.incident = detail?.summary ?? null;
    if (missing.isConnected) main.replaceChildren(panel, replay.element);
    show();
    if (!replay.until) refreshTracks();
    if (!detail?.corridors) return;
    const names = detail.corridors.left.map((it) => it.plan);
    if (detail.corridors.withheld) names.push("the control room (not shown)");
    const textContent = names.length
      ? `Corridor of ${names.join(", ")}`
      : "The corridor that it left is no longer known";
    Object.assign(replay.remark, { textContent, hidden: false });
    replay.map.redraw();
  };
  const refresh = watch(signal, (pulse) => pulse.revision, load);
  const loadTracks = async () =>
    detail && (replay.until ? replay.extend() : replay.load()).then(show);
  const refreshTracks = watch(signal, (pulse) => pulse.published, loadTracks);

  const mute = muteForm(`mute ${id}`, () => ({ vehicles: detail?.members }));
  const muting = mayAct() && h("details", {}, h("summary", {}, "Mute these vehicles"), mute);
  const acting = mayAct() ? h("div", "stack", note, buttons) : noActionsHint();
  const body = h(
    "div",
    "body",
    head,
    acting,
    before,
    roll,
    muting,
    h("div", "stack", h("h2", {}, "Timeline"), history),
  );
  const [panel, missing] = [h("aside", {}, sharing(id, replay), body), h("p", "empty")];
  main.append(panel, replay.element);
}
