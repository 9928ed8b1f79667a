// Draws a new zone, or renames and reshapes one.

import { amend, get, isSame } from "../api.js";
import { button, draft, field, form, h, remembered } from "../dom.js";
import { unproject } from "../map/canvas.js";
import { area, colour, disc, ringsOf } from "../map/layers.js";
import { nameInput } from "./fields.js";

const GRIP_PX = 14;
/** A width below this share of an outline's length is none. */
const ROUNDING = 1e-6;
const HINTS = {
  drawing: "Click the zone's corners on the map.",
  editing: "Drag a corner to move it, click one to remove it, or click elsewhere to add one.",
  renaming: "This zone has several rings. To change them, import it again.",
};

/** @param {string} name */
export const zonePath = (name) => `/v1/zones/${encodeURIComponent(name)}`;

/** The place in a ring at which another corner lengthens it least. @param {Pair[]} ring @param {Pair} added */
function cheapestPlace(ring, added) {
  const far = (/** @type {Pair} */ a, /** @type {Pair} */ b) =>
    Math.hypot(a[0] - b[0], a[1] - b[1]);
  const costs = ring.map((from, index) => {
    const to = ring[(index + 1) % ring.length];
    return far(from, added) + far(added, to) - far(from, to);
  });
  return costs.indexOf(Math.min(...costs)) + 1;
}

/** @param {Pair[]} corners */
function areInLine([[x0, y0], ...rest]) {
  const arms = rest.map(([x, y]) => [x - x0, y - y0]);
  const [far] = arms.toSorted((a, b) => Math.hypot(...b) - Math.hypot(...a));
  const slack = ROUNDING * Math.hypot(...far) ** 2;
  return arms.every(([x, y]) => Math.abs(x * far[1] - y * far[0]) <= slack);
}

/** @returns {Promise<Zone[]>} */
export const savedZones = async () => (await get("/v1/zones")).features;

/** @param {Zone[]} zones @param {string} name */
export const outlineIn = (zones, name) =>
  zones.find((zone) => zone.properties.name === name)?.geometry;

/** Asks before zones are replaced, and again if one of them has been saved since. */
export class Consent {
  /** @type {Map<string, unknown>} The outlines that may be replaced. */
  #agreed = new Map();

  /** @param {string} question @param {string[]} names @param {Zone[]} zones as they are now */
  ask(question, names, zones) {
    const outlines = new Map(zones.map((zone) => [zone.properties.name, zone.geometry]));
    const news = names.filter((name) => !isSame(this.#agreed.get(name), outlines.get(name)));
    if (!news.length) return true;
    const warning = this.#agreed.size ? `A colleague has just saved ${news.join(", ")}. ` : "";
    news.forEach((name) => this.#agreed.set(name, outlines.get(name)));
    return confirm(warning + question);
  }
}

/**
 * @typedef {{mode: keyof HINTS | "", old: string, seen?: Zone["geometry"], steps: Pair[][]}} Work
 * `seen` is the saved outline. Each step is all the corners, and the first is as the zone was.
 */

export class OutlineEditor {
  /** @type {{value: Work, save: () => void}} */
  #work = remembered("outline", { mode: "", old: "", steps: [[]] });
  #name = draft("outline-name", nameInput());
  #hint = h("p", "hint");
  element = form("Save zone", () => this.#save(), this.#hint, field("Name", this.#name));

  /** @param {import("../map/canvas.js").MapView} map @param {(isOpen: boolean) => void} onToggle */
  constructor(map, onToggle) {
    this.map = map;
    this.onToggle = onToggle;
    const undo = () =>
      this.#work.value.steps.length > 1 && this.#work.value.steps.pop() && this.#show();
    this.element.lastElementChild?.append(
      button("Undo", undo, "repeats"),
      button("Cancel", () => this.#begin("", "", [])),
    );
    map.layers.push(() => {
      const corners = this.#corners;
      if (corners.length) area(map, [[...corners, corners[0]]], colour("accent"), 0.2);
      corners.forEach((corner) => disc(map, map.toScreen(corner), 6, colour("accent")));
    });
    this.#show();
  }

  get #corners() {
    return this.#work.value.steps.at(-1) ?? [];
  }

  draw() {
    this.#begin("drawing", "", []);
  }

  /** @param {Zone} zone */
  edit(zone) {
    if (this.#work.value.steps.length > 1 && !confirm("Drop the outline that you have not saved?"))
      return;
    const [rings, { name }] = [ringsOf(zone), zone.properties];
    this.map.fit(rings.flat());
    if (rings.length > 1) this.#begin("renaming", name, [], zone.geometry);
    else this.#begin("editing", name, rings[0].slice(0, -1), zone.geometry);
  }

  /** @param {Work["mode"]} mode @param {string} old @param {Pair[]} corners @param {Work["seen"]} [seen] */
  #begin(mode, old, corners, seen) {
    this.#work.value = { mode, old, seen, steps: [corners] };
    Object.assign(this.#name, { value: old }).dispatchEvent(new Event("input"));
    this.#show();
    if (mode) this.#name.focus();
  }

  #show() {
    const { mode } = this.#work.value;
    const hasOutline = mode === "drawing" || mode === "editing";
    [this.element.hidden, this.#hint.textContent] = [!mode, mode && HINTS[mode]];
    this.map.onPick = hasOutline ? (place) => this.#pick(place) : null;
    this.map.onGrab = hasOutline ? (place) => this.#grab(place) : null;
    this.#work.save();
    this.onToggle(Boolean(mode));
    this.map.redraw();
  }

  /** @param {Pair} place */
  #cornerAt(place) {
    const [x, y] = this.map.toScreen(place);
    const gaps = this.#corners
      .map((it) => this.map.toScreen(it))
      .map((it) => Math.hypot(it[0] - x, it[1] - y));
    return gaps.indexOf(Math.min(GRIP_PX, ...gaps));
  }

  /** @param {Pair} place */
  #pick(place) {
    const [corners, index, { mode, steps }] = [
      this.#corners,
      this.#cornerAt(place),
      this.#work.value,
    ];
    const at =
      mode === "editing" && corners.length ? cheapestPlace(corners, place) : corners.length;
    if (index < 0) steps.push(corners.toSpliced(at, 0, place));
    else if (mode === "editing") steps.push(corners.toSpliced(index, 1));
    this.#show();
  }

  /** @param {Pair} place */
  #grab(place) {
    const [index, { steps }] = [this.#cornerAt(place), this.#work.value];
    const [step, before] = [steps.length, this.#corners];
    if (index < 0) return null;
    return (/** @type {Pair} */ to) => {
      steps[step] = before.with(index, to);
      this.#show();
    };
  }

  async #save() {
    const [corners, name, work] = [this.#corners, this.#name.value.trim(), this.#work.value];
    const isReshaped = work.steps.length > 1 || !work.old;
    if (isReshaped && corners.length < 3)
      throw new Error("Click at least three corners on the map.");
    if (isReshaped && areInLine(corners))
      throw new Error("Not saved: corners in one line enclose nothing.");
    const checkOld = async () => {
      const outline = outlineIn(await savedZones(), work.old);
      if (!outline) throw new Error(`${work.old} has been renamed or deleted meanwhile.`);
      if (!isSame(outline, work.seen))
        throw new Error(`${work.old} has been redrawn meanwhile. Look at it, and edit it again.`);
    };
    const consent = new Consent();
    const checkNew = async () => {
      if (!consent.ask(`Replace ${name}?`, [name], await savedZones()))
        throw new Error(`Not saved: there is a zone named ${name}.`);
    };
    if (work.old && work.old !== name) {
      await amend(
        () => checkOld().then(() => ["PATCH", zonePath(work.old), { name }]),
        [work.old, name],
      );
      work.old = name;
      this.#work.save();
    }
    const coordinates = [[...corners, ...corners.slice(0, 1)].map(unproject)];
    const check = work.old ? checkOld : checkNew;
    if (isReshaped)
      await amend(
        () => check().then(() => ["PUT", zonePath(name), { type: "Polygon", coordinates }]),
        [name, coordinates],
      );
    this.#begin("", "", []);
  }
}
