// A list of incidents, of which a dispatcher can pick several and act on them at once.

import { act, incidentLink, mayAct, ownName, send } from "../api.js";
import { button, chip, fill, h, slot, symbol, tick, toast } from "../dom.js";
import { clusterNow } from "../live.js";
import { project } from "../map/canvas.js";
import {
  DEEDS,
  clock,
  explained,
  facts,
  look,
  plural,
  some,
  span,
  title,
  whereabouts,
} from "../words.js";

/** @typedef {import("../map/traffic.js").TrafficMap} TrafficMap */

/** From this priority on, an alert stands out. It is the default weight of a watched member. */
const PRIORITY_HIGH = 50;
/** The most that a node takes in one request. */
const PICKED_MAX = 1000;

/** @param {Summary} incident */
export function priorityBadge({ alert, priority }) {
  const className = priority >= PRIORITY_HIGH ? "priority high" : "priority";
  return alert && h("b", { className, title: "Priority" }, String(priority));
}

/** @param {Summary} incident */
function description(incident) {
  const { id, state, ended, explanation, reasons, earlier, decision } = incident;
  const [note, motion] = [incident.last_note, facts(incident).join(" · ")];
  const why = reasons.map(({ text }) => explained(text)).join(" · ");
  return [
    h(
      "div",
      "row",
      h("a", { href: incidentLink(id) }, title(incident)),
      ended && chip("Ended"),
      earlier.length > 0 && chip("Met before", "warn"),
    ),
    explanation && h("div", "explanation", explained(explanation)),
    incident.size > 1 && h("div", "line", some(incident.vehicles.slice(0, 3), incident.size)),
    why && h("div", "reasons", why),
    h("div", "quiet", motion),
    decision &&
      h(
        "div",
        "line deed",
        `${DEEDS[state]} by ${decision.by}`,
        decision.note && `: ${decision.note}`,
      ),
    note && note.number !== decision?.number && h("div", "line deed", `${note.by}: ${note.note}`),
    h("div", "line quiet", whereabouts(incident)),
  ];
}

/** A row that is updated in place, so that its controls keep the focus while its incident moves. */
class Row {
  box = h("input", { type: "checkbox", ariaLabel: "Pick", hidden: !mayAct() });
  #age = h("time");
  #parts = [h("div", "rank"), h("div", "about"), h("div", "side")];
  element = h("li", "incident", h("div", "sign", this.#parts[0], this.box), this.#parts.slice(1));

  /** @param {Summary} incident @param {() => void} refresh @param {TrafficMap} [map] */
  constructor(incident, refresh, map) {
    this.incident = incident;
    const acknowledge = () =>
      act(this.incident, "acknowledged")
        .then(() => {
          this.box.checked = false;
          forgetTick(this.incident.id);
        })
        .finally(refresh);
    const locate = () => map?.fit([project([this.incident.lon, this.incident.lat])], 2500);
    this.buttons = () => [
      map && button("Map", locate, "small"),
      this.incident.state === "new" && mayAct() && button("Acknowledge", acknowledge, "small"),
    ];
    if (!map) return;
    this.element.onpointerenter = () => Object.assign(map, { highlight: incident.id }).redraw();
    this.element.onpointerleave = () => Object.assign(map, { highlight: "" }).redraw();
  }

  /** @param {Summary} incident */
  show(incident) {
    const [rank, about, side] = this.#parts;
    this.incident = incident;
    this.element.classList.toggle("over", Boolean(incident.ended));
    fill(rank, symbol(look(incident)), priorityBadge(incident));
    fill(about, description(incident));
    this.renewAge();
    fill(side, this.#age, h("div", "row", this.buttons()));
    return this.element;
  }

  renewAge() {
    const raised = Date.parse(this.incident.raised);
    this.#age.title = clock(raised);
    const ageMs = clusterNow() - raised;
    fill(this.#age, ageMs < 60_000 ? "under 1 min ago" : `${span(ageMs)} ago`);
  }
}

/**
 * How each page's list was left: what was ticked, and how far it and what holds it were scrolled.
 * @type {Map<string, {picked: Summary[], scrolled: number[]}>}
 */
const left = new Map();

/** Takes an incident's tick from the lists that are not shown. @param {string} id */
export function forgetTick(id) {
  left.forEach((list) => (list.picked = list.picked.filter((it) => it.id !== id)));
}

/** @param {Element | null} element @returns {Element[]} it, and all that hold it */
const outwards = (element) => (element ? [element, ...outwards(element.parentElement)] : []);

export class IncidentList {
  /** @type {Map<string, Row>} */
  #rows = new Map();
  /** @type {Row[]} Those that were ticked when they moved to another page. */
  #elsewhere = [];
  /** @type {number[]} Where to scroll to, once the rows are back. */
  #scrolled;
  #all = h("input");
  #deeds = h("div", "row");
  bar = h(
    "div",
    { className: "row picking", hidden: true },
    tick("Pick all", this.#all),
    this.#deeds,
  );
  element = h("ul", "list");

  /**
   * @param {string} name of its page, which finds it again as it was left @param {AbortSignal} signal
   * @param {() => void} refresh called after an action @param {TrafficMap} [map]
   */
  constructor(name, signal, refresh, map) {
    this.refresh = refresh;
    this.map = map;
    const { picked = [], scrolled = [] } = left.get(name) ?? {};
    this.#scrolled = scrolled;
    this.#elsewhere = picked.map((incident) => new Row(incident, refresh, map));
    this.#elsewhere.forEach((row) => (row.box.checked = true));
    signal.addEventListener("abort", () =>
      left.set(name, {
        picked: this.#picked().map((row) => row.incident),
        scrolled: outwards(this.element).map((it) => it.scrollTop),
      }),
    );
    this.element.onchange = () => this.#offer();
    this.#all.onchange = () => {
      this.#rows.forEach((row) => (row.box.checked = this.#all.checked));
      if (!this.#all.checked) this.#elsewhere = [];
      this.#offer();
    };
  }

  /** Goes back to where the list was left. Only the first call does anything. */
  scrollBack() {
    const holders = outwards(this.element);
    this.#scrolled.splice(0).forEach((top, index) => holders[index]?.scrollTo({ top }));
  }

  /** On a small screen it is not the list that scrolls, but what holds it. */
  scrollToStart() {
    this.element.scrollTop = 0;
    this.element.firstElementChild?.scrollIntoView({ block: "nearest" });
  }

  renewAges() {
    this.#rows.forEach((row) => row.renewAge());
  }

  #picked() {
    return [...this.#rows.values(), ...this.#elsewhere].filter((row) => row.box.checked);
  }

  unpick() {
    this.#scrolled = [];
    this.#picked().forEach((row) => (row.box.checked = false));
    this.#offer();
  }

  /** Acts on those that are still as they were shown. @param {State} state */
  async #act(state) {
    const rows = this.#picked().filter((row) => row.incident.state !== state);
    const shown = rows.map(({ incident }) => incident);
    let [count, isCounted] = [0, true];
    for (const if_state of new Set(shown.map((it) => it.state))) {
      const seen = shown.filter((it) => it.state === if_state).map((it) => [it.id, it.raising]);
      while (seen.length) {
        const if_raising = Object.fromEntries(seen.splice(0, PICKED_MAX));
        const action = { state, if_state, if_raising, by: ownName() };
        const body = { incidents: Object.keys(if_raising), action };
        /** @type {{actions: Action[]} | null} */
        const answer = await send("POST", "/v1/actions", body);
        count += answer?.actions.filter((it) => !it.note_only).length ?? 0;
        isCounted &&= Boolean(answer);
      }
    }
    const rest = rows.length - count;
    const others = rest
      ? `. Colleagues had acted on ${rest}, or ${rest > 1 ? "they were" : "it was"} raised again`
      : "";
    const told = isCounted
      ? `${plural(count, "incident")}${others}`
      : "those that were still as shown";
    toast(`${DEEDS[state]} ${told}`);
    this.unpick();
    this.refresh();
  }

  #offer() {
    const states = this.#picked().map((row) => row.incident.state);
    const away = this.#elsewhere.filter((row) => row.box.checked).length;
    /** @param {string} verb @param {State} state */
    const offer = (verb, state, applies = true) => {
      const count = states.filter((it) => it !== state).length;
      const act = () => this.#act(state);
      return states.length > 0 && slot(applies && count > 0, `${verb} ${count}`, act, "small");
    };
    this.bar.hidden = !this.#rows.size || !mayAct();
    this.#all.checked =
      states.length > 0 && [...this.#rows.values()].every((row) => row.box.checked);
    this.#all.indeterminate = states.length > 0 && !this.#all.checked;
    fill(
      this.#deeds,
      away > 0 && h("span", "quiet", `${away} not on this page`),
      offer("Acknowledge", "acknowledged", !states.includes("resolved")),
      offer("Resolve", "resolved"),
    );
  }

  /** @param {Summary[]} incidents @param {string} whenEmpty @param {boolean} hasOtherPages */
  show(incidents, whenEmpty, hasOtherPages = false) {
    const picked = this.#picked();
    const known = new Map([...this.#rows.values(), ...picked].map((row) => [row.incident.id, row]));
    // An alert that is raised again during a search may come twice, and the first is the later.
    const latest = new Map(incidents.toReversed().map((it) => [it.id, it]));
    const shown = incidents.filter((it) => latest.get(it.id) === it);
    const rows = shown.map((it) => known.get(it.id) ?? new Row(it, this.refresh, this.map));
    this.#rows = new Map(shown.map((it, index) => [it.id, rows[index]]));
    this.#elsewhere = picked.filter((row) => hasOtherPages && !latest.has(row.incident.id));
    fill(
      this.element,
      rows.map((row, index) => row.show(shown[index])),
      !incidents.length && whenEmpty && h("li", "empty", whenEmpty),
    );
    this.#offer();
  }
}
