// What several maps draw: lines, labels, incidents' marks and zones.

import { live, mutesInForce } from "../live.js";
import { project } from "./canvas.js";

/** @typedef {import("./canvas.js").MapView} MapView */

/** The width and height of the corner that the map's buttons cover. */
const TOOLS_PX = [52, 136];

const style = getComputedStyle(document.documentElement);
/** A colour from the style sheet. @param {string} name */
export const colour = (name) => style.getPropertyValue(`--${name}`);

/** For vehicles and nodes, which only need to differ from their neighbours. @param {number} index */
export const hue = (index) =>
  ["#5cc8ff", "#ffc857", "#6ee7a8", "#f59ad8", "#b9a2ff", "#ff9466", "#c8e86a", "#63e3dc"][
    index % 8
  ];

/** Adds a line to the pen's path. @param {MapView} map @param {Pair[]} places */
export function trace(map, places) {
  if (!places.length) return;
  const [[left, top], [x0, y0]] = [map.toScreen(places[0]), places[0]];
  map.pen.moveTo(left, top);
  for (const [x, y] of places) {
    map.pen.lineTo(left + (x - x0 - Math.round(x - x0)) * map.scale, top + (y - y0) * map.scale);
  }
}

/** @param {MapView} map @param {Pair[][]} lines @param {string} strokeStyle @param {number} lineWidth */
export function stroke(map, lines, strokeStyle, lineWidth, globalAlpha = 1) {
  Object.assign(map.pen, { strokeStyle, lineWidth, globalAlpha }).beginPath();
  lines.forEach((line) => trace(map, line));
  map.pen.stroke();
  map.pen.globalAlpha = 1;
}

/** A tinted area with an outline. @param {MapView} map @param {Pair[][]} rings @param {string} tint */
export function area(map, rings, tint, opacity = 0.1) {
  stroke(map, rings, tint, 1.25, 0.8);
  Object.assign(map.pen, { fillStyle: tint, globalAlpha: opacity }).fill("evenodd");
  map.pen.globalAlpha = 1;
}

/** @param {MapView} map @param {Pair} point on the screen @param {number} radius @param {string} fillStyle */
export function disc({ pen }, [x, y], radius, fillStyle) {
  Object.assign(pen, { fillStyle, strokeStyle: colour("map"), lineWidth: 1.5 }).beginPath();
  pen.arc(x, y, radius, 0, 2 * Math.PI);
  pen.fill();
  pen.stroke();
}

/**
 * Writes to the right of a point of the screen, unless that would cover another label. Near the
 * edge it turns to the left, which the name of an area must not.
 * @param {MapView} map @param {Pair} point @param {string} text @param {string} fillStyle
 */
export function label(map, [x, y], text, fillStyle, gapPx = 10, mayTurn = true) {
  if (x < -100 || y < 0 || x > map.width || y > map.height) return;
  const shown = text.length > 32 ? `${text.slice(0, 31)}…` : text;
  const { width } = map.pen.measureText(shown);
  const fits = x + gapPx + width <= map.width - (y < TOOLS_PX[1] ? TOOLS_PX[0] : 0);
  const left = fits || !mayTurn ? x + gapPx : x - gapPx - width;
  const box = [Math.min(x, left), y - 8, Math.max(x, left + width), y + 8];
  if (
    map.labelled.some((it) => it[0] < box[2] && box[0] < it[2] && it[1] < box[3] && box[1] < it[3])
  )
    return;
  map.labelled.push(box);
  Object.assign(map.pen, { fillStyle, strokeStyle: colour("map"), lineWidth: 7 });
  map.pen.strokeText(shown, left, y);
  map.pen.fillText(shown, left, y);
}

/**
 * An incident's symbol: a disc for a convoy, a diamond for a route, a triangle for a pace.
 * @param {MapView} map @param {Pair} point @param {Kind} kind @param {number} radius @param {boolean} solid
 */
export function mark({ pen }, [x, y], kind, radius, solid) {
  const corners = { route: 4, pace: 3, convoy: 0, stationary: 0, crowd: 0, silent: 6, guard: 5 }[
    kind
  ];
  pen.beginPath();
  if (!corners) pen.arc(x, y, radius, 0, 2 * Math.PI);
  for (let corner = 0; corner < corners; corner++) {
    const angle = (2 * Math.PI * corner) / corners;
    pen.lineTo(x + 1.25 * radius * Math.sin(angle), y - 1.25 * radius * Math.cos(angle));
  }
  pen.closePath();
  Object.assign(pen, {
    fillStyle: colour(kind),
    strokeStyle: colour(solid ? "map" : kind),
    lineWidth: 1.5,
  });
  if (solid) pen.fill();
  pen.stroke();
}

/** @type {WeakMap<Zone, Pair[][]>} */
const outlines = new WeakMap();

/** @param {Zone} zone */
export function ringsOf(zone) {
  const { geometry } = zone;
  const degrees = geometry.type === "Polygon" ? geometry.coordinates : geometry.coordinates.flat();
  const rings = outlines.get(zone) ?? degrees.map((ring) => ring.map(project));
  outlines.set(zone, rings);
  return rings;
}

/** @param {MapView} map */
export function drawZones(map) {
  const muted = new Set(mutesInForce().map((mute) => mute.zone));
  for (const zone of live.zones) {
    const [rings, { name }] = [ringsOf(zone), zone.properties];
    const corners = rings.flat().map((place) => map.toScreen(place));
    const [xs, ys] = [corners.map(([x]) => x), corners.map(([, y]) => y)];
    const [left, right, top, bottom] = [
      Math.min(...xs),
      Math.max(...xs),
      Math.min(...ys),
      Math.max(...ys),
    ];
    if (right < 0 || bottom < 0 || left > map.width || top > map.height || right - left < 2)
      continue;
    const tint = colour(muted.has(name) ? "quiet" : "zone");
    area(map, rings, tint);
    if (right - left > 24)
      label(map, [left, top - 10], muted.has(name) ? `${name} (muted)` : name, tint, 0, false);
  }
}
