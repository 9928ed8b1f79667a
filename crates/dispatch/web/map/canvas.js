// A Web Mercator map on a canvas: panning, zooming, pinching and pointing. Layers draw what is on it.

import { button, h } from "../dom.js";
import { baseMap, drawTiles } from "./tiles.js";

const EQUATOR_M = 40_075_017;
const [SCALE_MIN, SCALE_MAX] = [512, 256 * 2 ** 20];
const SETTLE_MS = 200;
const REACH_PX = 12;
const CLICK_PX_MAX = 4;
const KEY_STEP_PX = 80;

/** @param {Pair} degrees @returns {Pair} */
export function project([lon, lat]) {
  const radians = (Math.max(-85.05, Math.min(85.05, lat)) * Math.PI) / 180;
  return [lon / 360 + 0.5, 0.5 - Math.asinh(Math.tan(radians)) / (2 * Math.PI)];
}

/** @param {Pair} world @returns {Pair} */
export const unproject = ([x, y]) => [
  (x - 0.5) * 360,
  (Math.atan(Math.sinh((0.5 - y) * 2 * Math.PI)) * 180) / Math.PI,
];

/** The middle of one or two pointers, and how far apart they are. @param {Pair[]} pointers */
function grip([[x0, y0], [x1, y1] = [x0, y0]]) {
  return { x: (x0 + x1) / 2, y: (y0 + y1) / 2, spread: Math.hypot(x1 - x0, y1 - y0) };
}

/** @typedef {{x: number, y: number, label: string, href?: string}} Target */

export class MapView {
  /** @type {Pair} */
  centre = [0.5, 0.4];
  /** The width of the world, in pixels. */
  scale = 1024;
  width = 1;
  height = 1;
  /** @type {((map: MapView) => void)[]} */
  layers = [];
  /** @type {Target[]} What can be pointed at. Layers add to it as they draw. */
  targets = [];
  /** @type {number[][]} The boxes that labels have taken. */
  labelled = [];
  /** Called once somebody has stopped moving the map. */
  onMove = () => {};
  /** @type {((place: Pair) => void) | null} Takes the clicks, if set. */
  onPick = null;
  /** @type {((place: Pair) => ((to: Pair) => void) | null) | null} May take over a drag. */
  onGrab = null;
  #frame = 0;
  #settling = 0;
  #canvas = h("canvas", { tabIndex: 0, role: "img", ariaLabel: "Map" });
  #tip = h("div", { className: "tip", hidden: true });
  #ruler = h("span", "ruler");
  #credit = h("span");
  pen = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
  tools = h(
    "div",
    "tools",
    button("+", () => this.zoom(2), "repeats"),
    button("−", () => this.zoom(0.5), "repeats"),
  );
  element = h(
    "div",
    "map",
    this.#canvas,
    this.#tip,
    this.tools,
    h("div", "foot", this.#credit, this.#ruler),
  );

  /** @param {AbortSignal} signal */
  constructor(signal) {
    const observer = new ResizeObserver(() => {
      this.#draw();
      this.#moved();
    });
    observer.observe(this.element);
    signal.addEventListener("abort", () => observer.disconnect());
    this.#listenToPointer();
    this.#listenToKeys();
  }

  #listenToPointer() {
    const canvas = this.#canvas;
    let draggedPx = 0;
    /** @type {Map<number, Pair>} Where each finger or mouse that is down was last. */
    const held = new Map();
    /** @type {((to: Pair) => void) | null} */
    let grabbed = null;
    canvas.onpointerdown = ({ pointerId, offsetX, offsetY }) => {
      held.set(pointerId, [offsetX, offsetY]);
      draggedPx = held.size > 1 ? Infinity : 0;
      grabbed = held.size > 1 ? null : (this.onGrab?.(this.toWorld(offsetX, offsetY)) ?? null);
      canvas.setPointerCapture(pointerId);
    };
    canvas.onlostpointercapture = ({ pointerId }) => held.delete(pointerId);
    canvas.onpointerleave = () => (this.#tip.hidden = true);
    canvas.onpointermove = (event) => {
      if (!held.has(event.pointerId)) return this.#point(event);
      const before = grip([...held.values()]);
      const now = grip([...held.set(event.pointerId, [event.offsetX, event.offsetY]).values()]);
      draggedPx += Math.hypot(before.x - now.x, before.y - now.y);
      if (grabbed) return draggedPx > CLICK_PX_MAX && grabbed(this.toWorld(now.x, now.y));
      this.#pan(before.x - now.x, before.y - now.y);
      if (before.spread && now.spread) this.zoom(now.spread / before.spread, now.x, now.y);
    };
    canvas.onclick = (event) => {
      if (draggedPx > CLICK_PX_MAX) return;
      const href = this.#targetAt(event)?.href;
      if (this.onPick) this.onPick(this.toWorld(event.offsetX, event.offsetY));
      else if (href) location.hash = href;
    };
    canvas.ondblclick = (event) => this.onPick || this.zoom(2, event.offsetX, event.offsetY);
    canvas.onwheel = (event) => {
      event.preventDefault();
      this.zoom(2 ** Math.max(-1, Math.min(1, -event.deltaY / 200)), event.offsetX, event.offsetY);
    };
  }

  #listenToKeys() {
    /** @type {Record<string, () => void>} */
    const moves = {
      ArrowLeft: () => this.#pan(-KEY_STEP_PX, 0),
      ArrowRight: () => this.#pan(KEY_STEP_PX, 0),
      ArrowUp: () => this.#pan(0, -KEY_STEP_PX),
      ArrowDown: () => this.#pan(0, KEY_STEP_PX),
      "+": () => this.zoom(2),
      "-": () => this.zoom(0.5),
    };
    this.#canvas.onkeydown = (event) => moves[event.key]?.();
  }

  /** Of targets in reach, links come first, and then the nearest. @param {MouseEvent} event */
  #targetAt({ offsetX, offsetY }) {
    const distance = (/** @type {Target} */ it) => Math.hypot(it.x - offsetX, it.y - offsetY);
    const near = this.targets.filter((it) => distance(it) <= REACH_PX);
    return near
      .sort((a, b) => Number(!a.href) - Number(!b.href) || distance(a) - distance(b))
      .at(0);
  }

  /** @param {MouseEvent} event */
  #point(event) {
    const target = this.onPick ? undefined : this.#targetAt(event);
    this.#canvas.style.cursor = this.onPick ? "crosshair" : target?.href ? "pointer" : "";
    this.#tip.hidden = !target;
    if (!target) return;
    this.#tip.textContent = target.label;
    Object.assign(this.#tip.style, { left: `${target.x}px`, top: `${target.y}px` });
  }

  /** @param {number} right @param {number} down */
  #pan(right, down) {
    this.centre = this.toWorld(this.width / 2 + right, this.height / 2 + down);
    this.#moved();
  }

  #moved() {
    const [x, y] = this.centre;
    this.centre = [x - Math.floor(x), Math.max(0.01, Math.min(0.99, y))];
    this.#tip.hidden = true;
    this.redraw();
    clearTimeout(this.#settling);
    this.#settling = window.setTimeout(() => this.onMove(), SETTLE_MS);
  }

  /** Zooms, and keeps one point of the screen still. @param {number} factor */
  zoom(factor, x = this.width / 2, y = this.height / 2) {
    this.centre = this.toWorld(x, y);
    this.scale = Math.max(SCALE_MIN, Math.min(SCALE_MAX, this.scale * factor));
    this.#pan(this.width / 2 - x, this.height / 2 - y);
  }

  /** Shows all these places, and at least `leastM` metres around them. @param {Pair[]} places */
  fit(places, leastM = 400) {
    if (!places.length) return;
    this.#measure();
    let [left, top, right, bottom] = [Infinity, Infinity, -Infinity, -Infinity];
    for (const [wrapped, y] of places) {
      const x = wrapped - Math.round(wrapped - places[0][0]);
      [left, right] = [Math.min(left, x), Math.max(right, x)];
      [top, bottom] = [Math.min(top, y), Math.max(bottom, y)];
    }
    this.centre = [(left + right) / 2, (top + bottom) / 2];
    const least = leastM / this.#parallelM();
    const fitting = Math.min(
      this.width / Math.max(right - left, least),
      this.height / Math.max(bottom - top, least),
    );
    this.scale = Math.max(SCALE_MIN, Math.min(SCALE_MAX, fitting * 0.84));
    this.#moved();
  }

  #parallelM() {
    return EQUATOR_M * Math.cos((unproject(this.centre)[1] * Math.PI) / 180);
  }

  get metresAPixel() {
    return this.#parallelM() / this.scale;
  }

  /** What is in view. Across the antimeridian, east is past 180. @returns {Bounds} */
  get bounds() {
    const [[west, north], [east, south]] = [
      this.toWorld(0, 0),
      this.toWorld(this.width, this.height),
    ].map(unproject);
    if (east - west >= 360) return [-180, south, 180, north];
    const turn = Math.floor((west + 180) / 360) * 360;
    return [west - turn, south, east - turn, north];
  }

  /** @param {number} x @param {number} y @returns {Pair} */
  toWorld(x, y) {
    return [
      this.centre[0] + (x - this.width / 2) / this.scale,
      this.centre[1] + (y - this.height / 2) / this.scale,
    ];
  }

  /** The nearest copy of a place, in pixels. @param {Pair} place @returns {Pair} */
  toScreen([x, y]) {
    const east = x - this.centre[0] - Math.round(x - this.centre[0]);
    return [
      east * this.scale + this.width / 2,
      (y - this.centre[1]) * this.scale + this.height / 2,
    ];
  }

  redraw() {
    if (this.#frame) return;
    this.#frame = requestAnimationFrame(() => {
      this.#frame = 0;
      this.#draw();
    });
  }

  #measure() {
    [this.width, this.height] = [this.element.clientWidth || 1, this.element.clientHeight || 1];
  }

  #draw() {
    this.#measure();
    const [width, height] = [this.width, this.height].map((px) =>
      Math.round(px * devicePixelRatio),
    );
    if (this.#canvas.width !== width || this.#canvas.height !== height)
      Object.assign(this.#canvas, { width, height });
    this.pen.reset();
    this.pen.scale(devicePixelRatio, devicePixelRatio);
    Object.assign(this.pen, { lineJoin: "round", lineCap: "round", textBaseline: "middle" });
    this.pen.font = `500 12px ${getComputedStyle(this.element).fontFamily}`;
    [this.targets, this.labelled] = [[], []];
    drawTiles(this);
    this.layers.forEach((layer) => layer(this));

    const mostM = this.metresAPixel * 120;
    const unit = 10 ** Math.floor(Math.log10(mostM));
    const metres = unit * ([5, 2].find((step) => step * unit <= mostM) ?? 1);
    this.#ruler.textContent = metres < 1000 ? `${metres} m` : `${metres / 1000} km`;
    this.#ruler.style.width = `${metres / this.metresAPixel}px`;
    this.#credit.textContent = baseMap.tile_url ? baseMap.attribution : "";
  }
}
