// What people have done: actions on incidents, changes to settings, and exports.

import { get, incidentLink } from "../api.js";
import { button, field, fill, h, table, tableRow } from "../dom.js";
import { watch } from "../live.js";
import { clock, explained } from "../words.js";
import { timeInput } from "./fields.js";

const PAGE_ROWS = 100;
const SHOWN_CHARACTERS = 600;

/** @param {string} words */
const folded = (words) =>
  words.length <= SHOWN_CHARACTERS
    ? h("div", "quiet", words)
    : h(
        "details",
        "quiet",
        h("summary", {}, words.slice(0, SHOWN_CHARACTERS)),
        words.slice(SHOWN_CHARACTERS),
      );

/** @param {LogEntry} entry */
function row({ at, by, what, subject, detail, was, continues }) {
  const named = what.startsWith("incident.")
    ? h("a", { href: incidentLink(subject) }, subject)
    : subject;
  const told = what.startsWith("mute.") ? explained : String;
  const deed = [
    `${what.replace(/[._]/g, " ")} `,
    named,
    continues && "(continued)",
    folded(told(detail)),
    was && folded(`Was: ${told(was)}`),
  ];
  return tableRow([[clock(at), h("div", "quiet", by)], deed]);
}

/** @type {Page} */
export function logPage(main, signal) {
  const [rows, pager, from] = [h("tbody"), h("div", "row"), timeInput()];
  /** @type {number | null} The entry before the first that is shown. By default, the latest are. */
  let after = null;
  /** The first entry that is not shown. */
  let until = Infinity;
  /** @param {number | null} to */
  const go = (to, before = Infinity) => {
    [after, until, from.value] = [to, before, ""];
    refresh();
  };
  const load = async () => {
    const latest = async () => (await get("/v1/log", { after: 2 ** 52 })).last - PAGE_ROWS;
    const view = () => String([after, until, from.value]);
    const asked = view();
    const start = from.value
      ? { from: new Date(from.value).toISOString() }
      : { after: Math.max(0, after ?? (await latest())) };
    /** @type {{entries: LogEntry[], last: number}} */
    const { entries: read, last } = await get("/v1/log", { ...start, limit: PAGE_ROWS });
    if (view() !== asked) return;
    const entries = read.filter(({ number }) => from.value || number < until);
    // Entries expire, so a page that starts later than was asked is the oldest.
    const first = entries.at(0)?.number ?? Math.min(until, last + 1);
    const hasOlder = first > 1 && first <= (start.after ?? Infinity) + 1;
    const end = entries.at(-1)?.number ?? first - 1;
    fill(
      rows,
      entries.toReversed().map(row),
      !entries.length &&
        tableRow([end < last ? "Nothing older is retained." : "Nothing is logged.", ""]),
    );
    pager.replaceChildren(
      ...(end < last ? [button("Newer", () => go(end + PAGE_ROWS < last ? end : null))] : []),
      ...(hasOlder ? [button("Older", () => go(first - 1 - PAGE_ROWS, first))] : []),
    );
  };
  const refresh = watch(signal, (pulse) => after === null && !from.value && pulse.published, load);
  from.onchange = () => from.checkValidity() && refresh();
  const about = "Actions on incidents, changes and exports, for as long as alerts are retained.";
  const card = h(
    "section",
    "card stack",
    h("h1", {}, "Log"),
    h("p", "quiet", about),
    h("div", "row", field("From", from)),
    table(["When and who", "What"], rows),
    pager,
  );
  main.append(h("div", "page", card));
}
