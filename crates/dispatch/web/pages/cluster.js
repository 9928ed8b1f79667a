// The cluster: its nodes, its cells on the map, what it takes in and how soon it alerts.

import { answersAt, get, json, nodes, originOf } from "../api.js";
import { causeOf, chip, fill, h, table, tableRow } from "../dom.js";
import { project } from "../map/canvas.js";
import { area, hue, label } from "../map/layers.js";
import { TrafficMap } from "../map/traffic.js";
import { bytes, number, plural } from "../words.js";

/** A node answers within 2 s. */
const STATUS_TIMEOUT_MS = 4000;
const REFRESH_MS = 2000;
const CALLED_MAX = 32;
const SLICES_SHOWN = 60;
const REFUSALS = [
  ["late", "Their slice had closed"],
  ["invalid", "Too far ahead of the clock"],
  ["conflict", "Another position at that time"],
  ["retry", "Pushed back, to be sent again"],
];

/** @param {number[]} values */
const sum = (values) => values.reduce((a, b) => a + b, 0);

/** @param {string} name @param {string} value */
const figure = (name, value, isBad = false) =>
  h("div", "card figure", h("b", isBad ? "urgent" : "", value), name);

/** Without a coordinator there is no status, but each node can be asked. @param {NodeStatus[]} seen */
async function rollCall(seen) {
  /** @type {{address: string, url: string}[]} */
  let all = seen.length ? seen : await get("/console/nodes").catch(() => []);
  if (!all.length) all = nodes.all.map((url) => ({ address: new URL(url).host, url }));
  const known = all.slice(0, CALLED_MAX);
  const isWhole = all.length > 1 || seen.length > 0;
  const answers = await Promise.all(known.map(({ url }) => answersAt(originOf(url))));
  const count = answers.filter(Boolean).length;
  return {
    tiles: isWhole
      ? [figure("nodes answer", `${count} of ${known.length}`, true)]
      : [h("p", "quiet", "This node cannot say which other nodes there are.")],
    rows: known.map(({ address }, index) =>
      tableRow([
        address,
        answers[index] ? chip("No coordinator", "warn") : chip("No answer", "bad"),
        ...Array(4).fill("–"),
      ]),
    ),
  };
}

/** @param {Status} status */
function figures({ nodes, replicas, slices }) {
  const whole = replicas.filter(
    (set) => set.leader && set.wanted.every((node) => set.current.includes(node)),
  );
  const up = nodes.filter((node) => node.up).length;
  const latest = slices.at(-1);
  return [
    figure("positions/s", number(sum(nodes.map((node) => node.health.saved_per_s)))),
    figure("vehicles", number(sum(replicas.map((set) => set.vehicles)))),
    figure("close to alert", latest ? `${number(latest.close_to_alert_ms)} ms` : "–"),
    figure("nodes up", `${up} of ${nodes.length}`, up < nodes.length),
    figure(
      "replica sets whole",
      `${whole.length} of ${replicas.length}`,
      whole.length < replicas.length,
    ),
  ];
}

/** @param {Status} status */
function nodeRows({ nodes, coordinator, cells }) {
  return nodes.map(({ address, machine, up, draining, health }, index) => {
    const swatch = h("i");
    swatch.style.background = hue(index);
    const state = !up
      ? chip("Down", "bad")
      : draining
        ? chip("Draining", "warn")
        : health.ready
          ? chip("Up", "good")
          : chip("Catching up", "warn");
    const share = sum(cells.filter((cell) => cell.owner === address).map((cell) => cell.share));
    const readings = [
      number(health.saved_per_s),
      `${number(100 * share)}%`,
      bytes(health.memory_bytes),
      bytes(health.disk_free_bytes),
    ];
    const name = h("span", { title: `On ${machine}` }, swatch, address);
    return tableRow([
      name,
      [state, address === coordinator && chip("Coordinator")],
      ...readings.map((it) => (up ? it : "–")),
    ]);
  });
}

/** @param {Status} status */
function chart({ slices }) {
  const shown = slices.slice(-SLICES_SHOWN);
  if (!shown.length) return [h("p", "quiet", "This coordinator has driven no slice yet.")];
  const times = shown.map((slice) => slice.close_to_alert_ms).sort((a, b) => a - b);
  const slowest = times[times.length - 1];
  const bars = shown.map(({ close_to_alert_ms: ms, attempts, events }) => {
    const title = `${number(ms)} ms, ${plural(events, "event")}, ${plural(attempts, "attempt")}`;
    const bar = h("span", { title, className: attempts > 1 ? "retried" : "" });
    bar.style.height = `${Math.max(2, (100 * ms) / Math.max(1, slowest))}%`;
    return bar;
  });
  const caption = `Last ${plural(shown.length, "slice")}: median ${number(times[times.length >> 1])} ms, slowest ${number(slowest)} ms.`;
  return [
    h("div", "bars", bars),
    h("p", "quiet", caption, shown.some((it) => it.attempts > 1) && " Amber ones were retried."),
  ];
}

/** @param {Status} status */
function refusalRows({ nodes }) {
  const count = (/** @type {string} */ name) =>
    sum(nodes.map((node) => node.health.fixes[name] ?? 0));
  const all = count("saved") + sum(REFUSALS.map(([name]) => count(name)));
  return REFUSALS.map(([name, meaning]) =>
    tableRow([
      name,
      h("span", "quiet", meaning),
      number(count(name)),
      `${((100 * count(name)) / Math.max(1, all)).toFixed(2)}%`,
    ]),
  );
}

/** @param {TrafficMap} map @param {Status} status */
function drawCells(map, { cells, nodes }) {
  const [west, south, east, north] = map.bounds;
  for (const cell of cells) {
    // The outer cells reach the map's edges, so each is cut to the view.
    const [left, right] = [Math.max(cell.west, west), Math.min(cell.east, east)];
    const [bottom, top] = [Math.max(cell.south, south), Math.min(cell.north, north)];
    if (left >= right || bottom >= top) continue;
    /** @type {Pair[]} */
    const ring = [
      [left, top],
      [right, top],
      [right, bottom],
      [left, bottom],
      [left, top],
    ];
    const tint = hue(
      Math.max(
        0,
        nodes.findIndex((node) => node.address === cell.owner),
      ),
    );
    area(map, [ring.map(project)], tint, 0.09);
    const [[x, y], [x1]] = [map.toScreen(project(ring[0])), map.toScreen(project(ring[1]))];
    map.targets.push({ x: x + 16, y: y + 14, label: cell.owner });
    if (x1 - x > 40)
      label(
        map,
        [x, y + 14],
        `${(100 * cell.share).toFixed(cell.share < 0.1 ? 1 : 0)}%`,
        tint,
        7,
        false,
      );
  }
}

/** @type {Page} */
export function clusterPage(main, signal) {
  const map = new TrafficMap(signal);
  const [problems, tiles, nodes, times, refusals] = [
    h("ul", "problems"),
    h("div", "figures"),
    h("tbody"),
    h("div", "stack"),
    h("tbody"),
  ];
  /** @type {Status | null} */
  let shown = null;
  map.layers = [map.layers[0], () => shown && drawCells(map, shown)];
  /** @type {NodeStatus[]} */
  let known = [];
  /** @param {unknown} error */
  const showFailure = async (error) => {
    const found = await rollCall(known);
    shown = null;
    fill(problems, h("li", {}, `The cluster gives no status: ${causeOf(error)}`));
    fill(tiles, found.tiles);
    fill(nodes, found.rows);
    [times, refusals].forEach((part) => fill(part));
    map.redraw();
  };
  /** @param {Status} status */
  const show = (status) => {
    // A coordinator that has just taken over has heard from nobody yet, not even from itself.
    if (!status.nodes.some(({ address, up }) => up && address === status.coordinator))
      return fill(problems, h("li", {}, "A new coordinator is still hearing from the nodes."));
    [shown, known] = [status, status.nodes];
    fill(
      problems,
      status.problems.map((problem) => h("li", {}, problem)),
    );
    fill(tiles, figures(status));
    fill(nodes, nodeRows(status));
    fill(times, chart(status));
    fill(refusals, refusalRows(status));
    map.redraw();
  };
  // Not by the pulse, which stops when this page matters most.
  const load = async () => {
    await json("/console/status", { timeoutMs: STATUS_TIMEOUT_MS }).then(show, showFailure);
    if (!signal.aborted) setTimeout(load, REFRESH_MS);
  };
  load();
  /** @param {string} name @param {HTMLElement} content */
  const section = (name, content) => h("div", "stack", h("h2", {}, name), content);
  const body = h(
    "div",
    "body",
    problems,
    tiles,
    section(
      "Nodes",
      table(
        ["Address", "State", "Positions/s", "Of the fleet", "Memory", "Disk free"],
        nodes,
        "nodes",
      ),
    ),
    section("From a slice's close to its alerts", times),
    section(
      "Refused positions, since each node started",
      table(["Status", "Why", "Count", "Share"], refusals),
    ),
  );
  map.element.append(
    h("div", "legend", "Cells in their owners' colours, with their share of the fleet"),
  );
  main.append(h("aside", "wide", body), map.element);
}
