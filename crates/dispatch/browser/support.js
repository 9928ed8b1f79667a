// A real cluster of processes, a browser, and a receiver of webhooks, all on loopback.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { chromium } from "playwright-core";
import { Webhook } from "standardwebhooks";

const CONVOY =
  process.env.CONVOY ?? path.join(import.meta.dirname, "../../../target/release/convoy");
export const PORT = Number(process.env.CONSOLE_PORT ?? 7810);
const PATIENCE_MS = Number(process.env.CONSOLE_PATIENCE_MS ?? 120_000);

/** @param {...string} words */
export async function convoy(...words) {
  return (await promisify(execFile)(CONVOY, words, { maxBuffer: 1 << 28 })).stdout;
}

/**
 * Waits until `look` gives something, and returns it.
 * @template T @param {string} what @param {() => T | Promise<T>} look @returns {Promise<NonNullable<T>>}
 */
export async function eventually(what, look) {
  let failure;
  for (const began = Date.now(); Date.now() - began < PATIENCE_MS; await sleep(100)) {
    try {
      const found = await look();
      if (found) return found;
    } catch (error) {
      failure = error;
    }
  }
  throw new Error(`gave up waiting until ${what}`, { cause: failure });
}

/** An expected failure, which passes only while its bug is open. @param {string} id @param {unknown} isRight */
export function stillOpen(id, isRight) {
  assert(!isRight, `${id} seems to be fixed, so make this a plain test`);
}

export class Cluster {
  folder = fs.mkdtempSync(path.join(os.tmpdir(), "convoy-console-"));
  data = path.join(this.folder, "cluster");
  /** @type {{url: string, pid: number}[]} */
  nodes = [];
  charter = { clock_origin_ms: 0, clock_speed: 1, first_slice: 0 };

  /** Starts the nodes, or without flags those that have died. @param {...string} flags */
  async up(...flags) {
    const listing = await convoy("up", "--data", this.data, ...flags);
    this.nodes = [...listing.matchAll(/(http\S+)\s+pid (\d+)/g)].map(([, url, pid]) => ({
      url,
      pid: Number(pid),
    }));
    if (this.nodes[0].url.startsWith("http:"))
      ({ charter: this.charter } = await this.ask("GET", "/v1/status"));
  }

  async stop() {
    await convoy("up", "--stop", "--data", this.data);
    fs.rmSync(this.folder, { recursive: true });
  }

  now() {
    const { clock_origin_ms: origin, clock_speed: speed } = this.charter;
    return origin + (Date.now() - origin) * speed;
  }

  /**
   * Asks the first node that can answer.
   * @param {string} method @param {string} target @param {unknown} [json]
   * @returns {Promise<any>}
   */
  async ask(method, target, json) {
    const [headers, body] = [{ "content-type": "application/json" }, JSON.stringify(json)];
    for (const { url } of this.nodes) {
      const signal = AbortSignal.timeout(10_000);
      const response = await fetch(url + target, { method, headers, body, signal }).catch(
        () => null,
      );
      if (!response || response.status === 503) continue;
      const text = await response.text();
      assert(response.ok, `${method} ${target}: ${response.status} ${text}`);
      return text && JSON.parse(text);
    }
    throw new Error(`no node answers ${target}`);
  }

  /** Sends fixes until all are saved, or kept as late ones. @param {string} vehicle @param {[time: number, metres: Pair][]} fixes */
  async store(vehicle, fixes) {
    const rows = fixes.map(([time, metres]) => {
      const [lon, lat] = degrees(metres);
      return { vehicle, time, lat, lon };
    });
    await eventually("the fixes are stored", async () => {
      /** @type {{refused: {kept?: boolean}[]}} */
      const { refused } = await this.ask("POST", "/v1/positions", rows);
      return refused.every((row) => row.kept);
    });
  }

  async coordinator() {
    /** @type {Status} */
    const { nodes, coordinator } = await eventually("there is a coordinator", () =>
      this.ask("GET", "/v1/status"),
    );
    const url = nodes.find((node) => node.address === coordinator)?.url;
    return this.nodes.find((node) => node.url === url) ?? assert.fail("an unknown coordinator");
  }

  /** Every event so far. @returns {Promise<Line[]>} */
  async feed() {
    const events = [];
    for (let query = ""; ;) {
      const page = await this.ask("GET", `/v1/alerts${query}`);
      events.push(...page.events);
      if (page.next === String(page.published)) return events;
      query = `?after=${page.next}`;
    }
  }
}

/** @typedef {{type: string, id: string, kind?: string, was?: string, vehicles?: string[], slice: number, index: number, lon: number}} Line */
/** @typedef {(seconds: number) => Pair | null} Way Metres east and north, so long after the start. */

/** @param {Pair} metres @returns {Pair} */
export const degrees = ([east, north]) => [13.4 + east / 67_690, 52.5 + north / 111_195];

/** Scripted vehicles that report every 5 s of the cluster's time. */
export class Fleet {
  /** @type {Map<string, Way>} */
  ways = new Map();
  isSilent = false;
  #isOver = false;

  /** @param {Cluster} cluster */
  constructor(cluster) {
    this.cluster = cluster;
    this.startMs = cluster.now();
    this.driving = this.#drive();
  }

  get seconds() {
    return (this.cluster.now() - this.startMs) / 1000;
  }

  /** Puts vehicles on one way, 15 m apart. @param {string[]} vehicles @param {Way} way */
  add(vehicles, way) {
    vehicles.forEach((vehicle, index) =>
      this.ways.set(vehicle, (seconds) => {
        const place = way(seconds);
        return place && [place[0] - 15 * index, place[1]];
      }),
    );
  }

  async #drive() {
    for (let seconds = 0; !this.#isOver;) {
      await sleep(50);
      const until = this.seconds;
      const rows = [];
      let next = seconds;
      for (; next <= until; next += 5) {
        for (const [vehicle, way] of this.isSilent ? [] : this.ways) {
          const place = way(next);
          const [lon, lat] = place ? degrees(place) : [];
          if (place) rows.push({ vehicle, time: this.startMs + next * 1000, lat, lon });
        }
      }
      /** @type {{refused: {status: string}[]} | null} */
      const answer = rows.length
        ? await this.cluster.ask("POST", "/v1/positions", rows).catch(() => null)
        : { refused: [] };
      if (answer?.refused.every((row) => row.status !== "retry")) seconds = next;
    }
  }

  async stop() {
    this.#isOver = true;
    await this.driving;
  }
}

/** A square zone around a place. @param {Pair} metres */
export function square([east, north], halfM = 500) {
  const corners = [-1, 1, 1, -1, -1].map((x, index) =>
    degrees([east + x * halfM, north + [-1, -1, 1, 1, -1][index] * halfM]),
  );
  return { type: "Polygon", coordinates: [corners] };
}

/** What tests do on a page. @param {import("playwright-core").Page} page */
export const handsOn = (page) => ({
  /** Loads a page afresh, also if only its hash differs. @param {string} url */
  visit: (url) => page.goto("about:blank").then(() => page.goto(url)),
  /** @param {string} name */
  click: (name) => page.getByRole("button", { name, exact: true }).click(),
  /** @param {string} name @param {number} count */
  counted: (name, count) =>
    page.getByRole("tab", { name: new RegExp(`^${count} ?${name}`) }).waitFor(),
  /** @param {string} format */
  async exported(format) {
    const download = page.waitForEvent("download");
    await page.getByRole("button", { name: format, exact: true }).click();
    return fs.readFileSync(await (await download).path(), "utf8");
  },
});

/** @param {string} prefix */
export const five = (prefix) => [0, 1, 2, 3, 4].map((number) => `${prefix}${number}`);

/** Takes only the messages that the Standard Webhooks library verifies. */
export class Receiver {
  secret = `whsec_${Buffer.from(crypto.getRandomValues(new Uint8Array(32))).toString("base64")}`;
  /** @type {{key: string, type: string, assessment?: Summary, data: Line & {released?: {lon: number}, zones: string[]}}[]} */
  messages = [];
  /** @type {unknown[]} */
  unverified = [];
  /** @type {"up" | "down" | "hanging"} */
  state = "up";
  turnedAway = 0;
  url = "";
  #server = http.createServer(async (request, response) => {
    const body = Buffer.concat(await request.toArray().catch(() => []));
    if (this.state !== "up" || !request.complete) {
      this.turnedAway += 1;
      if (this.state === "down") response.writeHead(503).end();
      return;
    }
    try {
      const message = new Webhook(this.secret).verify(body, /** @type {any} */ (request.headers));
      this.messages.push({ key: request.headers["webhook-id"], .../** @type {any} */ (message) });
      response.writeHead(204).end();
    } catch (error) {
      this.unverified.push(error);
      response.writeHead(400).end();
    }
  });

  async listen() {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (this.#server.address()).port}/`;
    return this;
  }

  /** The first delivery of each key, in order. */
  get distinct() {
    return this.messages.filter(
      (it, index) => this.messages.findIndex(({ key }) => key === it.key) === index,
    );
  }

  close() {
    this.#server.close().closeAllConnections();
  }
}

/** Opens a page at laptop size, and notes whatever it should not do. */
export async function openBrowser() {
  const folders = (process.env.PATH ?? "").split(path.delimiter);
  const places = folders.flatMap((folder) =>
    ["chromium", "chromium-browser"].map((name) => path.join(folder, name)),
  );
  const executablePath = process.env.CHROMIUM ?? places.find((file) => fs.existsSync(file));
  assert(executablePath, "put chromium on the PATH, or name a browser in CHROMIUM");
  const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
  const context = await browser.newContext({
    viewport: { width: 1366, height: 768 },
    ignoreHTTPSErrors: true,
  });
  context.setDefaultTimeout(PATIENCE_MS);
  /** @type {string[]} */
  const faults = [];
  context.on("weberror", (error) => faults.push(String(error.error())));
  context.on(
    "console",
    (line) => /Content Security Policy|Trusted/.test(line.text()) && faults.push(line.text()),
  );
  await context.route(
    (url) => !["127.0.0.1", "localhost"].includes(url.hostname),
    (route) => {
      faults.push(`asked for ${route.request().url()}`);
      return route.abort();
    },
  );
  // Lets the pages be worked on without building the binary again.
  if (process.env.CONSOLE_FROM_DISK) {
    await context.route(/\/console\/.*\.(js|css)$/, (route) => {
      const name = route.request().url().split("/console/")[1];
      return route.fulfill({ path: path.join(import.meta.dirname, "../web", name) });
    });
  }
  return { browser, page: await context.newPage(), faults };
}
