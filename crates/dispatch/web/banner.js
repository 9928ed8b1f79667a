// Says whether what the console shows can be trusted. A quiet list must never pass for a quiet road.

import { nodes, session } from "./api.js";
import { byId, fill, h } from "./dom.js";
import { clusterNow, live, on } from "./live.js";
import { chime, warn } from "./sound.js";
import { clock, number, plural, span } from "./words.js";

/** Real time without a pulse. */
const LOST_MS = 4000;
/** Real time from a slice's close, within which its alerts are promised. */
const STALE_MS = 10_000;
/** The cluster's time without a saved position: a little over the longest gap between reports. */
const SILENT_MS = 40_000;

/** The nodes' count of late positions, and when it last grew, by the cluster's time. */
const late = { count: Infinity, grewAt: -Infinity };

/** @returns {[headline: string, detail: string] | null} */
function trouble() {
  const { pulse, heardAt, failure, troubles } = live;
  const unheardMs = performance.now() - heardAt;
  if (unheardMs > LOST_MS && (pulse || failure)) {
    const cause = failure ? ` (${failure})` : "";
    return ["Connection lost", `Nothing heard for ${span(unheardMs)}${cause}. Trying every node.`];
  }
  if (!pulse) return null;
  const { settings, clock_speed } = pulse.charter;
  const shownUntil = (pulse.published + 1) * settings.slice_ms;
  const overdueMs =
    (pulse.now_ms - shownUntil - settings.slice_ms - settings.lateness_ms) / clock_speed;
  if (overdueMs > STALE_MS) {
    const causes = pulse.problems.length ? `Cause: ${pulse.problems.slice(0, 2).join("; ")}.` : "";
    return [
      "Alerts are stale",
      `They are ${span(overdueMs)} overdue, and end at ${clock(shownUntil)}. ${causes}`,
    ];
  }
  if (!pulse.saved_per_s && pulse.now_ms - pulse.saved_at_ms > SILENT_MS) {
    const since = `No position has arrived in time since ${clock(pulse.saved_at_ms)}.`;
    return pulse.now_ms - late.grewAt <= SILENT_MS
      ? ["Positions arrive too late", `${since} Late ones are not watched for groups or routes.`]
      : ["The feed is silent", since];
  }
  const [cause] = troubles.values();
  return cause ? ["Part of this page is out of date", cause] : null;
}

function show() {
  const [banner, found, { pulse }] = [byId("banner"), trouble(), live];
  if (found && banner.hidden) warn();
  banner.hidden = !found;
  if (found) fill(banner, h("strong", {}, found[0]), h("span", {}, found[1]));
  const problems = pulse?.problems.length ?? 0;
  const speed = pulse?.charter.clock_speed ?? 1;
  const [tone, word] = found ? ["bad", "Not live"] : pulse ? ["good", "Live"] : ["", "Connecting"];
  fill(
    byId("condition"),
    problems > 0 &&
      h("a", { href: "#/cluster", className: "chip warn" }, plural(problems, "cluster problem")),
    h("span", { className: `light ${tone}`, title: `Through ${nodes.current}` }, word),
    pulse && !found && !session.tenant && h("span", {}, `${number(pulse.saved_per_s)} positions/s`),
    pulse && h("span", {}, clock(clusterNow()) + (speed > 1 ? ` (${speed}× clock)` : "")),
  );
  const waiting = pulse?.attention ?? 0;
  Object.assign(byId("waiting"), { hidden: !waiting, textContent: number(waiting) });
  document.title = `${found ? "⚠ " : ""}${waiting ? `(${number(waiting)}) ` : ""}convoy`;
}

/** @type {Map<number, number> | undefined} When each of the latest alerts surfaced, by its mark. */
let heard;
/** An alert that surfaced before this slice is an old one, though it has not been heard of. */
let heardFrom = 0;

/** Whether an alert has come since the pulse before, from whichever node. @param {Pulse} pulse */
function hear({ surfaced, marks, published }) {
  const news = marks.filter(
    ([slice, mark]) => slice >= heardFrom && slice > (heard?.get(mark) ?? -1),
  );
  const isNews = Boolean(heard) && news.length > 0;
  heardFrom = Math.max(heardFrom, Math.min(published, surfaced));
  heard = new Map([...(heard ?? [])].filter(([, slice]) => slice >= heardFrom));
  for (const [slice, mark] of news) heard.set(mark, slice);
  return isNews;
}

export function showCondition() {
  on("pulse", undefined, () => {
    const { pulse } = live;
    if (!pulse) return;
    if (hear(pulse)) chime();
    if (pulse.late > late.count) late.grewAt = pulse.now_ms;
    late.count = pulse.late;
    show();
  });
  setInterval(show, 500);
}
