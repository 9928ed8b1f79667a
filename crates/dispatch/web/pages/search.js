// Searches all the alerts that are retained.

import { isSame, json } from "../api.js";
import { button, causeOf, draft, field, fill, form, h, options } from "../dom.js";
import { on } from "../live.js";
import { KINDS, clock, plural } from "../words.js";
import { readOnlyHint, tagField, vehicleLinks } from "./fields.js";
import { IncidentList } from "./rows.js";

const PAGE_ROWS = 50;
const SEARCH_TIMEOUT_MS = 60_000;

/** The results of one search, which a node gives bit by bit. */
export class Results {
  /** @type {Summary[]} */
  #found = [];
  /** @type {import("../api.js").Query} */
  #query = {};
  /** Counts the runs, so that one which has been replaced or stopped ends. */
  #run = 0;
  #list = new IncidentList(() => this.start(this.#query, this.patienceMs, this.#found.length));
  #foot = h("div", { className: "pager", role: "log" });
  patienceMs = Infinity;
  element = h("div", "results", this.#list.bar, this.#list.element, this.#foot);

  /** @param {AbortSignal} signal */
  constructor(signal) {
    signal.addEventListener("abort", () => this.#run++);
    on("pulse", signal, () => this.#list.renewAges());
  }

  /**
   * @param {import("../api.js").Query} query
   * @param {number} patienceMs how long to go on before asking whether to
   */
  start(query, patienceMs = Infinity, wanted = PAGE_ROWS) {
    if (!isSame(query, this.#query)) this.#list.unpick();
    [this.#query, this.#found, this.patienceMs] = [query, [], patienceMs];
    fill(this.#foot, h("span", "quiet", "Searching…"));
    this.#go(undefined, Math.max(wanted, PAGE_ROWS));
  }

  /** @param {string | undefined} after @param {number} wanted */
  async #go(after, wanted) {
    const [run, began] = [++this.#run, performance.now()];
    const query = { ...this.#query, after, limit: PAGE_ROWS };
    /** @type {{incidents: Summary[], next: string | null, reached: string} | Error} */
    const page = await json("/v1/search", { query, timeoutMs: SEARCH_TIMEOUT_MS }).catch(Error);
    if (run !== this.#run) return;
    if (page instanceof Error) {
      const again = button("Try again", () => this.#go(after, wanted), "small");
      return fill(this.#foot, h("span", "problem", causeOf(page)), again);
    }
    const { incidents, next, reached } = page;
    this.#found.push(...incidents);
    this.#list.show(this.#found, next ? "" : "No alert matches.", Boolean(next));
    const told = `${plural(this.#found.length, "alert")} ${next ? `back to ${clock(reached)}` : "in all"}`;
    const pause = () => {
      const more = () => {
        this.patienceMs = Infinity;
        this.#go(next ?? undefined, this.#found.length + PAGE_ROWS);
      };
      this.#run++;
      this.#foot.replaceChildren(
        h("span", "quiet", told),
        next ? button("Older", more, "small") : "",
      );
    };
    this.patienceMs -= performance.now() - began;
    if (!next || this.#found.length >= wanted || this.patienceMs < 0) return pause();
    this.#foot.replaceChildren(h("span", "quiet", `${told}…`), button("Stop", pause, "small"));
    this.#go(next, wanted);
  }
}

/** @type {Page} */
export function searchPage(main, signal, asked) {
  const [results, tag] = [new Results(signal), tagField("")];
  const vehicle = draft("search-vehicle", h("input", { type: "search" }));
  const states = { "": "Any", new: "New", acknowledged: "Acknowledged", resolved: "Resolved" };
  const state = draft("search-state", h("select", {}, options(Object.entries(states))));
  const kind = draft(
    "search-kind",
    h("select", {}, options([["", "Any"], ...Object.entries(KINDS)])),
  );
  const [from, until] = ["from", "until"].map((end) =>
    draft(`search-${end}`, h("input", { type: "datetime-local" })),
  );
  if (asked) state.value = asked;
  const instant = (/** @type {HTMLInputElement} */ it) =>
    it.value && new Date(it.value).toISOString();
  const search = () =>
    results.start({
      vehicle: vehicle.value.trim(),
      state: state.value,
      kind: kind.value,
      tag: tag.read(),
      from: instant(from),
      until: instant(until),
    });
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
    readOnlyHint(),
    form("Search", search, fields),
  );
  main.append(h("div", "page", card, h("section", "card flush", results.element)));
  search();
}
