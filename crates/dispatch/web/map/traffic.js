// The live map: the density of traffic when zoomed out, and vehicles and groups when zoomed in.

import { Refusal, get, incidentLink } from "../api.js";
import { button, h } from "../dom.js";
import { clusterNow, on, watch } from "../live.js";
import { missing, number, plural, sort, span } from "../words.js";
import { MapView, project } from "./canvas.js";
import { colour, disc, drawZones, label, mark } from "./layers.js";

const GRID = 4096;
/** The most alerts that a node gives for one view. */
const MARKS_MAX = 600;
/** Up to this many are labelled. */
const LABELS_MAX = 60;
/** Standing groups are drawn once a pixel covers less than this. */
const STANDING_M_MAX = 40;
/** A healthy board is at most two slices behind the one that closes next. */
const STALLED_SLICES = 3;

/** @type {{centre: Pair, scale: number} | null} Where the map was, so that every page finds it there. */
let lastView = null;

/** @param {Section} section */
const isLoud = (section) => section === "attention" || section === "acknowledged";

/** Changes with each slice, and by the clock while slices are stalled. @param {Pulse} pulse */
function edition({ located, now_ms, charter: { settings } }) {
  const closing = Math.floor((now_ms - settings.lateness_ms) / settings.slice_ms);
  return Math.max(located, closing - STALLED_SLICES);
}

export class TrafficMap extends MapView {
  /** @type {Traffic | null} */
  traffic = null;
  /** @type {Pair[]} */
  dots = [];
  /** The ID of the incident to point out. */
  highlight = "";
  caption = h("span");
  #warning = h("p", { className: "map-warning", role: "status", hidden: true });

  /** @param {AbortSignal} signal @param {() => import("../api.js").Query} [filter] */
  constructor(signal, filter = () => ({})) {
    super(signal);
    Object.assign(this, lastView);
    this.layers = [
      () => this.#drawVehicles(),
      drawZones,
      () => this.#drawIncidents(),
      () => this.#nameVehicles(),
    ];
    this.refresh = watch(
      signal,
      // A hidden tab costs the cluster nothing.
      (pulse) => document.hidden || edition(pulse),
      async () => {
        if (!document.hidden) await this.#load(filter());
      },
    );
    this.onMove = () => {
      if (lastView) lastView = { centre: this.centre, scale: this.scale };
      this.refresh();
    };
    const showAll = () => {
      lastView = null;
      this.refresh();
    };
    this.tools.append(Object.assign(button("All", showAll), { title: "Show the whole fleet" }));
    this.element.append(this.#warning);
    on("rules", signal, () => this.redraw());
  }

  /** @param {Pair[]} places @param {number} [leastM] @override */
  fit(places, leastM) {
    super.fit(places, leastM);
    lastView = { centre: this.centre, scale: this.scale };
  }

  /** @param {import("../api.js").Query} filter */
  async #load(filter) {
    // Until the map is on the page it has no size. Getting one counts as a move.
    if (lastView && this.width === 1) return;
    const view = lastView ? this.bounds.join(",") : undefined;
    /** @type {Traffic | null} */
    const traffic = await get("/console/map", { ...filter, view }).catch((error) => {
      // The zone of the filter was deleted, which the list is about to notice.
      if (error instanceof Refusal && error.status === 404) return null;
      throw error;
    });
    if (!traffic) return;
    const [west, south, east, north] = traffic.view;
    this.traffic = traffic;
    this.dots = Array.from({ length: traffic.dots.length / 2 }, (_, index) =>
      project([
        west + (traffic.dots[2 * index] / GRID) * (east - west),
        south + (traffic.dots[2 * index + 1] / GRID) * (north - south),
      ]),
    );
    if (!lastView && traffic.total > 0) this.fit([project([west, south]), project([east, north])]);
    const share = Math.round(traffic.total / Math.max(1, this.dots.length));
    this.caption.textContent =
      share > 1
        ? `About ${number(Number(traffic.total.toPrecision(2)))} vehicles in view, ${number(share)} to a dot`
        : `${plural(traffic.total, "vehicle")} in view`;
    if (traffic.marks.filter(([, section]) => isLoud(section)).length >= MARKS_MAX) {
      this.caption.append(`. Only the first ${MARKS_MAX} alerts are marked`);
    }
    this.#warning.textContent = missing(traffic.missing_share);
    this.#warning.hidden = !traffic.missing_share;
    this.redraw();
  }

  #drawVehicles() {
    const { pen, dots } = this;
    const [named, tint] = [this.traffic?.named ?? [], colour("traffic")];
    if (!named.length) {
      // Faint dots add up, so the busiest places are the brightest.
      const [side, globalAlpha] = dots.length > 3000 ? [2, 0.45] : [2.5, 0.75];
      Object.assign(pen, { fillStyle: tint, globalAlpha, globalCompositeOperation: "lighter" });
      for (const dot of dots) {
        const [x, y] = this.toScreen(dot);
        pen.fillRect(x - side / 2, y - side / 2, side, side);
      }
      Object.assign(pen, { globalAlpha: 1, globalCompositeOperation: "source-over" });
    }
    named.forEach(([vehicle, timeMs], index) => {
      const [x, y] = this.toScreen(dots[index]);
      disc(this, [x, y], 3.5, tint);
      this.targets.push({ x, y, label: `${vehicle}, seen ${span(clusterNow() - timeMs)} ago` });
    });
  }

  /** Comes last, so that an alert's label wins a clash. */
  #nameVehicles() {
    const named = this.traffic?.named ?? [];
    if (named.length > LABELS_MAX) return;
    named.forEach(([vehicle], index) =>
      label(this, this.toScreen(this.dots[index]), vehicle, colour("quiet"), 9),
    );
  }

  #drawIncidents() {
    const marks = this.traffic?.marks ?? [];
    const loudCount = marks.filter(([, section]) => section === "attention").length;
    const labels = [];
    // The list's first are drawn last, on top.
    for (const [id, section, kind, size, lat, lon, alert, concern] of marks.toReversed()) {
      if (!isLoud(section) && kind !== "crowd" && this.metresAPixel > STANDING_M_MAX) continue;
      const [x, y] = this.toScreen(project([lon, lat]));
      const isStanding = section === "attention" && kind === "stationary";
      const shown = isStanding ? "convoy" : kind;
      const text = sort({ kind, alert, size, concern });
      const radius = kind === "crowd" ? 10 : loudCount > LABELS_MAX && isLoud(section) ? 3.5 : 6.5;
      this.pen.globalAlpha = isLoud(section) ? 1 : 0.6;
      mark(this, [x, y], shown, radius, section === "attention");
      this.pen.globalAlpha = 1;
      this.targets.push({ x, y, label: text, href: incidentLink(id) });
      if (section === "attention" && loudCount <= LABELS_MAX) labels.unshift({ x, y, text });
      if (id === this.highlight) mark(this, [x, y], shown, 16, false);
    }
    labels.forEach(({ x, y, text }) => label(this, [x, y], text, colour("text"), 12));
  }
}
