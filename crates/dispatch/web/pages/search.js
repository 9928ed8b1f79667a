// Searches all the alerts that are retained.

import { isSame, json } from "../api.js";
import { button, causeOf, draft, draftAll, field, fill, form, h, options, refuse } from "../dom.js";
import { on, watch } from "../live.js";
import { KINDS, clock, plural } from "../words.js";
import { noActionsHint, tagField, timeInput, vehicleLinks } from "./fields.js";
import { IncidentList } from "./rows.js";

const PAGE_ROWS = 50;
/** The most that a node describes in one request. */
const SUMMARIES_MAX = 1000;
const SEARCH_TIMEOUT_MS = 60_000;

/** @typedef {import("../api.js").Query} Query */
/** @typedef {{incidents: Summary[], next: string | null, reached: string}} Found */

/** @type {Map<string, {query: Query, rows: number}>} Each page's last search, and how far it went. */
const left = new Map();

/** @param {Query} query @param {string} [after] @returns {Promise<Found>} */
const ask = (query, after) =>
  json("/v1/search", {
    query: { ...query, after, limit: PAGE_ROWS },
    timeoutMs: SEARCH_TIMEOUT_MS,
  });

/** @param {Summary[]} first @param {Summary[]} rest of which those that are in `first` are left out */
function joined(first, rest) {
  const ids = new Set(first.map(({ id }) => id));
  return [...first, ...rest.filter(({ id }) => !ids.has(id))];
}

/** By ID, those of some incidents that may have changed lately. @param {Summary[]} shown */
async function renewed(shown) {
  const ids = shown.map(({ id }) => id);
  /** @type {Summary[]} */
  const all = [];
  while (ids.length) {
    const body = ids.splice(0, SUMMARIES_MAX);
    all.push(...(await json("/console/summaries", { method: "POST", body, isRead: true })));
  }
  return new Map(all.map((it) => [it.id, it]));
}

/** The results of one search, which a node gives bit by bit. */
export class Results {
  /** @type {Found} */
  #found = { incidents: [], next: null, reached: "" };
  /** @type {Query} */
  #query;
  /** @type {number} The rows shown. A repeat shows none until it has as many, to keep the place. */
  #rows;
  /** Counts the runs, so that one which has been replaced or stopped ends. */
  #run = 0;
  /** Counts the searches, so that a renewal never overwrites a later one. */
  #starts = 0;
  #isPaused = false;
  #list;
  #foot = h("div", { className: "pager", role: "log" });
  patienceMs = Infinity;

  /** @param {string} name of its page @param {AbortSignal} signal */
  constructor(name, signal) {
    ({ query: this.#query, rows: this.#rows } = left.get(name) ?? { query: {}, rows: 0 });
    this.#list = new IncidentList(name, signal, () => this.start(this.#query, this.patienceMs));
    this.element = h("div", "results", this.#list.bar, this.#list.element, this.#foot);
    signal.addEventListener("abort", () => {
      this.#run++;
      left.set(name, { query: this.#query, rows: this.#rows });
    });
    on("pulse", signal, () => this.#list.renewAges());
  }

  /** @param {Query} query @param {number} patienceMs how long to go on before asking whether to */
  start(query, patienceMs = Infinity) {
    if (!isSame(query, this.#query)) {
      this.#list.unpick();
      this.#list.show([], "");
      this.#rows = 0;
    }
    this.#starts++;
    [this.#query, this.patienceMs] = [query, patienceMs];
    this.#found = { incidents: [], next: null, reached: "" };
    fill(this.#foot, h("span", "quiet", "Searching…"));
    this.#go(Math.max(this.#rows, PAGE_ROWS));
  }

  /** Keeps the rows current. @param {AbortSignal} signal @param {boolean} takesNew alerts too */
  follow(signal, takesNew) {
    const renew = async () => {
      const starts = this.#starts;
      const latest = takesNew ? (await ask(this.#query)).incidents : [];
      const known = await renewed(joined(latest, this.#found.incidents).slice(latest.length));
      if (starts !== this.#starts) return;
      const older = this.#found.incidents.map((it) => known.get(it.id) ?? it);
      this.#found.incidents = joined(latest, older);
      if (this.#isPaused) this.#pause();
    };
    watch(signal, (pulse) => pulse.revision, renew);
  }

  #show() {
    const { incidents, next, reached } = this.#found;
    if (this.#isPaused || incidents.length >= this.#rows) {
      this.#list.show(incidents, next ? "" : "No alert matches.", Boolean(next));
      this.#rows = incidents.length;
      this.#list.scrollBack();
    }
    return `${plural(incidents.length, "alert")} ${next ? `back to ${clock(reached)}` : "in all"}`;
  }

  #pause() {
    const more = () => {
      this.patienceMs = Infinity;
      this.#go(this.#found.incidents.length + PAGE_ROWS);
    };
    this.#run++;
    this.#isPaused = true;
    fill(
      this.#foot,
      h("span", "quiet", this.#show()),
      this.#found.next && button("Older", more, "small"),
    );
  }

  /** @param {number} wanted */
  async #go(wanted) {
    const [run, began] = [++this.#run, performance.now()];
    this.#isPaused = false;
    const page = await ask(this.#query, this.#found.next ?? undefined).catch(Error);
    if (run !== this.#run) return;
    if (page instanceof Error) {
      // Rows that an earlier search has left would pass for this one's result.
      this.#list.show(this.#found.incidents, "", true);
      const again = button("Try again", () => this.#go(wanted), "small");
      return fill(this.#foot, h("span", "problem", `The search failed: ${causeOf(page)}`), again);
    }
    const incidents = joined(this.#found.incidents, page.incidents);
    this.#found = { ...page, incidents };
    this.patienceMs -= performance.now() - began;
    if (!page.next || incidents.length >= wanted || this.patienceMs < 0) return this.#pause();
    const stop = button("Stop", () => this.#pause(), "small");
    this.#foot.replaceChildren(h("span", "quiet", `${this.#show()}…`), stop);
    this.#go(wanted);
  }
}

/** @type {Page} */
export function searchPage(main, signal, asked) {
  const [results, tag] = [new Results("search", signal), tagField("")];
  draftAll("search-tag", tag.element, { tag });
  const vehicle = draft("search-vehicle", h("input", { type: "search" }));
  const states = { "": "Any", new: "New", acknowledged: "Acknowledged", resolved: "Resolved" };
  const state = draft("search-state", h("select", {}, options(Object.entries(states))));
  const kind = draft(
    "search-kind",
    h("select", {}, options([["", "Any"], ...Object.entries(KINDS)])),
  );
  const [from, until] = ["from", "until"].map((end) => draft(`search-${end}`, timeInput()));
  if (asked) state.value = asked;
  const instant = (/** @type {HTMLInputElement} */ it) =>
    it.value && new Date(it.value).toISOString();
  const search = () => {
    if (!from.reportValidity() || !until.reportValidity()) return;
    if (until.value && from.value >= until.value)
      return refuse(from, `This must be before ${clock(instant(until))}.`);
    results.start({
      vehicle: vehicle.value.trim(),
      state: state.value,
      kind: kind.value,
      tag: tag.isWhole() ? tag.read() : "",
      from: instant(from),
      until: instant(until),
    });
  };
  const fields = [
    h("div", "row", field("Vehicle", vehicle), field("State", state), field("Kind", kind)),
    vehicleLinks(vehicle),
    h(
      "div",
      "row",
      field("Ended from", from),
      field("Ended before", until),
      field("With", tag.element),
    ),
  ];
  const card = h(
    "section",
    "card stack",
    h("h1", {}, "Search"),
    noActionsHint(),
    form("Search", search, fields),
  );
  main.append(h("div", "page", card, h("section", "card flush", results.element)));
  search();
  results.follow(signal, false);
}
