// Replays the tracks of an incident or a vehicle on a map, with a trip's normal paths under them.

import { json } from "../api.js";
import { button, causeOf, fill, h, options, tick, toast } from "../dom.js";
import { clusterNow, live, on } from "../live.js";
import { MapView, project } from "../map/canvas.js";
import { colour, disc, drawZones, hue, label, mark, stroke } from "../map/layers.js";
import { clock } from "../words.js";

/** Reading a long replay from the archive takes a while in a large fleet. */
const TRACKS_TIMEOUT_MS = 60_000;
const STEP_MS = 1_800_000;
/** How long before an alert its replay may start. */
const LEAD_MS_MAX = 900_000;
/** A live replay keeps this much. */
const SPAN_MS_MAX = 3_600_000;
/** A vehicle that has been silent for longer is not drawn, and its way is not known. */
export const GAP_MS_MAX = 120_000;
/** Fixes this old may still arrive. */
const OVERLAP_MS = 60_000;
/**
 * A backlog may add fixes at any time, so all that is shown is read again now and then: after so much
 * of the cluster's time, and after so many times as long as that last took, or a minute.
 */
const REREAD_MS = 30_000;
const REREAD_REST = 10;
const REREAD_REST_MS_MAX = 60_000;
const TAIL_MS = 120_000;
/** The map zooms out when a live vehicle comes this near its edge. */
const MARGIN_PX = 30;

/** @typedef {{vehicle: string, times: number[], places: Pair[], alarms: TrackAlarm[], mayLack?: true}} Track */

/** @param {ReplayFeature} feature */
function placesOf({ geometry }) {
  if (!geometry) return [];
  return (geometry.type === "Point" ? [geometry.coordinates] : geometry.coordinates).map(project);
}

/** The way that a vehicle has come by an instant, which ends where it is. @param {Track} track @param {number} time */
function wayUntil({ times, places }, time) {
  const last = times.findLastIndex((it) => it <= time);
  const way = places.slice(0, last + 1);
  const gapMs = times[last + 1] - times[last];
  if (gapMs <= GAP_MS_MAX) {
    const [[x0, y0], [x1, y1], share] = [
      places[last],
      places[last + 1],
      (time - times[last]) / gapMs,
    ];
    way.push([x0 + (x1 - x0 - Math.round(x1 - x0)) * share, y0 + (y1 - y0) * share]);
  }
  return { way, here: time - times[last] <= GAP_MS_MAX ? way.at(-1) : undefined };
}

/** A way's driven stretches, and the leaps between them. @param {number[]} times @param {Pair[]} way */
function stretches(times, way) {
  const cuts = [...way.keys()].filter((at) => times[at] - times[at - 1] > GAP_MS_MAX);
  return {
    driven: [0, ...cuts].map((from, index) => way.slice(from, cuts[index])),
    leaps: cuts.map((at) => way.slice(at - 1, at + 1)),
  };
}

export class Replay {
  /** @type {Track[]} */
  tracks = [];
  /** @type {Pair[][]} */
  normalPaths = [];
  /** @type {Pair[][]} Those that may have been learned since the alert. */
  doubtfulPaths = [];
  /** @type {Summary | null} */
  incident = null;
  from = 0;
  until = 0;
  time = 0;
  /** Whether the tracks reach the present, and grow with it. */
  #isLive = false;
  #isPlaying = false;
  /** The time of a vehicle's last fix, as it was last told. */
  #lastFix = Infinity;
  /** Counts the windows loaded, so that a late answer for an earlier one is dropped. */
  #epoch = 0;
  /** @type {Set<string>} The vehicles that have been added. */
  #added = new Set();
  #frame = 0;
  /** When all is next read again, by `performance.now()`. */
  #rereadAt = 0;
  /** What its page has to add to the legend. */
  remark = h("span", { hidden: true });
  #slider = h("input", { type: "range", step: "1000", ariaLabel: "Replay time" });
  #flag = h("span", "flag", "Alert");
  #clock = h("time");
  #play = button("Play", () => this.#toggle(), "primary play");
  #speed = h(
    "select",
    { ariaLabel: "Replay speed" },
    options([
      ["5", "5×"],
      ["20", "20×"],
      ["60", "60×"],
    ]),
  );
  #follow = h("input");
  #legend = h("div", "legend", "Loading the tracks…");
  #later = button("Later", () => this.#step(STEP_MS), "small repeats");
  /** @type {number | undefined} The start of a window that has been stepped to, and has yet to come. */
  #awaited;

  /** @param {string} path of the tracks @param {AbortSignal} signal */
  constructor(path, signal) {
    this.path = path;
    this.map = new MapView(signal);
    this.map.layers = [drawZones, () => this.#draw()];
    this.map.tools.append(
      Object.assign(
        button("All", () => this.#showAll()),
        { title: "Show the whole tracks" },
      ),
    );
    this.map.element.append(this.#legend);
    this.#speed.value = "20";
    this.#slider.oninput = () => this.#seek(this.#slider.valueAsNumber);
    this.#follow.onchange = () =>
      this.#follow.checked ? this.map.fit(this.#positions(), 600) : this.#showAll();
    const earlier = button("Earlier", () => this.#step(-STEP_MS), "small repeats");
    const controls = [
      this.#play,
      this.#speed,
      earlier,
      h("div", "slider", this.#flag, this.#slider),
      this.#later,
    ];
    this.element = h(
      "div",
      "replay",
      this.map.element,
      h("div", "controls", controls, this.#clock, tick("Follow", this.#follow)),
    );
    signal.addEventListener("abort", () => cancelAnimationFrame(this.#frame));
    on("rules", signal, () => this.map.redraw());
  }

  /** @param {number} [from] @param {number} [until] @returns {Promise<{tracks: Track[], normalPaths: Pair[][], doubtfulPaths: Pair[][], from: number, until: number}>} */
  async #fetch(from, until, path = this.path) {
    const query = { from: from && Math.floor(from), until: until && Math.floor(until) };
    /** @type {{features: ReplayFeature[]}} */
    const { features } = await json(path, {
      query,
      timeoutMs: TRACKS_TIMEOUT_MS,
    });
    const found = {
      tracks: /** @type {Track[]} */ ([]),
      normalPaths: /** @type {Pair[][]} */ ([]),
      doubtfulPaths: /** @type {Pair[][]} */ ([]),
      from: query.from ?? 0,
      until: query.until ?? 0,
    };
    for (const feature of features) {
      const [about, places] = [feature.properties, placesOf(feature)];
      if (about.role === "track") {
        const { vehicle, times_ms: times, alarms, late_file_lost: mayLack } = about;
        found.tracks.push({ vehicle, times, places, alarms, mayLack });
      } else if (about.role === "normal_path") found.normalPaths.push(places);
      else if (about.role === "doubtful_path") found.doubtfulPaths.push(places);
      else if (about.role === "incident")
        [found.from, found.until] = [Date.parse(about.from), Date.parse(about.until)];
    }
    for (const vehicle of path === this.path ? this.#added : []) {
      const own = `/console/track/id-${encodeURIComponent(vehicle)}`;
      found.tracks.push(...(await this.#fetch(found.from, found.until, own)).tracks);
    }
    return found;
  }

  /** Shows another vehicle too, and goes to an instant. @param {string} vehicle @param {number} time */
  async add(vehicle, time) {
    this.element.scrollIntoView({ block: "nearest" });
    if (!this.tracks.some((it) => it.vehicle === vehicle)) {
      this.#added.add(vehicle);
      const epoch = ++this.#epoch;
      const { tracks } = await this.#fetch(this.from, this.until);
      if (epoch !== this.#epoch) return;
      this.tracks = tracks;
    }
    if (time < this.from || time > this.until) await this.#loadUntil(time);
    this.#seek(time);
  }

  /**
   * Loads the half hour from an instant. By default that is the time around the alert, or the
   * latest half hour if the incident has been open for longer than that covers. A silence has
   * nothing to show there.
   * @param {number} [from]
   */
  async load(from) {
    const [epoch, askedAt, began] = [++this.#epoch, clusterNow(), performance.now()];
    if (this.incident && !this.incident.ended && this.incident.kind !== "silent") {
      const isOld = askedAt - Date.parse(this.incident.raised) > STEP_MS - LEAD_MS_MAX;
      from ??= isOld ? askedAt - STEP_MS : undefined;
    }
    const found = await this.#fetch(
      from,
      from && Math.max(from, Math.min(from + STEP_MS, askedAt)),
    );
    if (epoch !== this.#epoch) return;
    Object.assign(this, found);
    this.#rest(began);
    this.#isLive = this.until > askedAt - OVERLAP_MS;
    this.#showAll();
    this.#seek(this.until);
  }

  /** It does not wait, since its button would take no click meanwhile. @param {number} byMs */
  #step(byMs) {
    const from = (this.#awaited ?? (byMs < 0 ? this.from : this.until - byMs)) + byMs;
    if (from >= clusterNow()) return;
    this.#awaited = from;
    this.load(from)
      .catch((error) => toast(causeOf(error), true))
      .finally(() => this.#awaited === from && (this.#awaited = undefined));
  }

  /** Loads the half hour that ends a little after an instant, or now. @param {number} time */
  #loadUntil(time) {
    return this.load(Math.min(time + TAIL_MS, clusterNow()) - STEP_MS);
  }

  /**
   * Keeps up with a vehicle, also across a silence, unless an earlier time has been chosen.
   * @param {number} lastFix
   */
  async keepUp(lastFix) {
    const isBack = !this.#isLive && this.#lastFix <= this.until && this.until < lastFix;
    const isFound =
      this.#isLive && lastFix < this.from && this.from <= this.#lastFix && !this.#hasFixes();
    await (isBack || isFound || !this.until ? this.#loadUntil(lastFix) : this.extend());
    this.#lastFix = lastFix;
  }

  /** Adds what has come since the last load, also for times that it has shown as silent. */
  async extend() {
    const ended = this.incident?.ended;
    const isOver = ended && this.until >= Date.parse(ended) + TAIL_MS;
    if (isOver) this.#isLive = false;
    // The tab has slept.
    if (this.#isLive && clusterNow() - this.until > STEP_MS)
      return this.incident ? this.load() : this.#loadUntil(Infinity);
    const [epoch, began] = [this.#epoch, performance.now()];
    const rereads = began >= this.#rereadAt;
    if (!rereads && !this.#isLive) return this.#seek(this.time);
    const from = rereads ? this.from : this.until - OVERLAP_MS;
    const until = this.#isLive ? clusterNow() : this.until;
    const shown = this.tracks;
    const found = await this.#fetch(Math.max(from, until - SPAN_MS_MAX), until);
    if (rereads) this.#rest(began);
    // A window that was asked for before this may have come meanwhile.
    if (shown !== this.tracks) return;
    if (epoch !== this.#epoch) return;
    for (const { vehicle, times, places, alarms } of found.tracks) {
      const track = this.tracks.find((it) => it.vehicle === vehicle);
      const kept = track?.times.filter((time) => time < found.from).length ?? 0;
      track?.times.splice(kept, Infinity, ...times);
      track?.places.splice(kept, Infinity, ...places);
      if (track)
        track.alarms = [...track.alarms.filter((it) => it.time_ms < found.from), ...alarms];
      else this.tracks.push({ vehicle, times, places, alarms });
    }
    this.from = Math.max(this.from, found.until - SPAN_MS_MAX);
    for (const { times, places } of this.tracks) {
      const stale = times.filter((time) => time < this.from).length;
      [times, places].forEach((list) => list.splice(0, stale));
    }
    const wasAtEnd = this.time >= this.until;
    const isSeen = () =>
      this.#positions()
        .map((it) => this.map.toScreen(it))
        .every(([x, y]) => Math.min(x, y, this.map.width - x, this.map.height - y) > MARGIN_PX);
    const wasSeen = isSeen();
    this.until = found.until;
    this.#seek(wasAtEnd ? this.until : this.time);
    if (wasSeen && !isSeen() && !this.#follow.checked) this.#showAll();
  }

  /** Puts off reading all again. @param {number} began when the last such read did */
  #rest(began) {
    const restMs = Math.min(REREAD_REST * (performance.now() - began), REREAD_REST_MS_MAX);
    const gapMs = REREAD_MS / (live.pulse?.charter.clock_speed ?? 1);
    this.#rereadAt = performance.now() + Math.max(restMs, gapMs);
  }

  #hasFixes() {
    return this.tracks.some((track) => track.times.length);
  }

  #positions() {
    return this.tracks
      .map((track) => wayUntil(track, this.time).here)
      .filter((here) => here !== undefined);
  }

  #showAll() {
    this.#follow.checked = false;
    const places = this.tracks.flatMap((track) => track.places);
    this.map.fit(
      places.length || !this.incident ? places : [project([this.incident.lon, this.incident.lat])],
    );
  }

  #toggle() {
    this.#isPlaying = !this.#isPlaying;
    this.#play.textContent = this.#isPlaying ? "Pause" : "Play";
    cancelAnimationFrame(this.#frame);
    if (!this.#isPlaying) return;
    if (this.time >= this.until - 1000) this.#seek(this.from);
    let before = performance.now();
    const step = () => {
      const now = performance.now();
      this.#seek(this.time + (now - before) * Number(this.#speed.value));
      before = now;
      if (this.time >= this.until) this.#toggle();
      else this.#frame = requestAnimationFrame(step);
    };
    this.#frame = requestAnimationFrame(step);
  }

  /** @param {number} time */
  #seek(time) {
    this.time = time > this.until - 1000 ? this.until : time;
    Object.assign(this.#slider, { min: this.from, max: this.until, value: this.time });
    this.#clock.textContent = clock(this.time);
    this.#later.hidden = this.#isLive;
    const { incident } = this;
    const flagged = Date.parse((incident?.alert ? incident.raised : incident?.started) ?? "");
    const share = (flagged - this.from) / (this.until - this.from);
    this.#flag.hidden = !(share >= 0 && share <= 1);
    this.#flag.style.left = `${share * 100}%`;
    this.#flag.textContent = this.incident?.alert ? "Alert" : "Start";
    const positions = this.#positions().sort((a, b) => a[0] - b[0]);
    if (this.#follow.checked && positions.length)
      this.map.centre = positions[positions.length >> 1];
    const added = this.tracks.filter((it) => this.#added.has(it.vehicle) && it.times.length);
    const hasLeaps = this.tracks.some((it) => stretches(it.times, it.places).leaps.length);
    fill(
      this.#legend,
      h(
        "span",
        {},
        `${this.#hasFixes() ? "Tracks" : "No saved positions"} from ${clock(this.from)} to ${this.#isLive ? "now" : clock(this.until)}`,
      ),
      this.tracks.some((it) => it.mayLack) &&
        h("span", {}, "A file is lost, so late positions and alarms may be missing"),
      added.length > 0 && h("span", {}, `With ${added.map((it) => it.vehicle).join(", ")}`),
      this.normalPaths.length > 0 &&
        h(
          "span",
          {},
          h("span", "symbol normal"),
          "Normal paths from this origin, as learned by now",
        ),
      this.doubtfulPaths.length > 0 &&
        h(
          "span",
          {},
          h("span", "symbol normal doubtful"),
          "Normal paths near the alert, which may have been learned since",
        ),
      hasLeaps && h("span", {}, "Dashed: no positions, so the way is unknown"),
      this.remark,
    );
    this.map.redraw();
  }

  #draw() {
    const { map, tracks, incident } = this;
    stroke(map, this.normalPaths, colour("normal"), 9);
    map.pen.setLineDash([2, 14]);
    stroke(map, this.doubtfulPaths, colour("normal"), 9);
    map.pen.setLineDash([]);
    const ways = tracks.map((track) => wayUntil(track, this.time));
    tracks.forEach(({ times, places }, index) => {
      const { driven, leaps } = stretches(times, places);
      stroke(map, driven, hue(index), 1.25, 0.25);
      map.pen.setLineDash([4, 6]);
      stroke(map, leaps, hue(index), 1.25, 0.6);
      map.pen.setLineDash([]);
    });
    ways.forEach(({ way }, index) => {
      const { driven } = stretches(tracks[index].times, way);
      stroke(map, driven, hue(index), tracks.length > 1 ? 1.75 : 3, 0.8);
    });
    ways.forEach(({ here }, index) => {
      if (!here) return;
      const [x, y] = map.toScreen(here);
      disc(map, [x, y], 6, hue(index));
      label(map, [x, y], tracks[index].vehicle, hue(index));
      map.targets.push({ x, y, label: tracks[index].vehicle });
    });
    for (const { times, places, alarms } of tracks) {
      for (const { time_ms, alarm } of alarms.filter((it) => it.time_ms >= this.from)) {
        const [x, y] = map.toScreen(places[times.indexOf(time_ms)]);
        const text = `${alarm} at ${clock(time_ms)}`;
        disc(map, [x, y], 5, colour("bad"));
        label(map, [x, y], text, colour("bad"));
        map.targets.push({ x, y, label: text });
      }
    }
    if (!incident?.alert || !incident.raised_at) return;
    const place = project([incident.raised_at.lon, incident.raised_at.lat]);
    const kind = incident.kind === "stationary" ? "convoy" : incident.kind;
    const text = `Alert at ${clock(incident.raised)}`;
    mark(map, map.toScreen(place), kind, 10, false);
    label(map, map.toScreen(place), text, colour("text"), 17);
    const [x, y] = map.toScreen(place);
    map.targets.push({ x, y, label: text });
  }
}
