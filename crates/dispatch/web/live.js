// The pulse: one long poll that says what has changed. Pages fetch only when it tells them to.

import { Refusal, get, json, meetNodes, session } from "./api.js";
import { causeOf } from "./dom.js";

/** A node answers within 2 s. */
const PULSE_TIMEOUT_MS = 5000;
const RETRY_MS = 500;

export const live = {
  /** @type {Pulse | null} */
  pulse: null,
  /** When the last pulse came, by `performance.now()`. */
  heardAt: performance.now(),
  /** Why the latest pulse failed, if it did. */
  failure: "",
  /** @type {Map<symbol, string>} Why some part of the page could not be refreshed. */
  troubles: new Map(),
  /** @type {Zone[]} */
  zones: [],
  /** @type {Mute[]} */
  mutes: [],
  /** Whether the zones and mutes have been read. */
  hasRules: false,
};

const news = new EventTarget();

/** @param {"pulse" | "rules"} type @param {AbortSignal | undefined} signal @param {() => void} listener */
export function on(type, signal, listener) {
  news.addEventListener(type, listener, { signal });
  listener();
}

/** The cluster's time, which in a demo runs fast. */
export function clusterNow() {
  const { pulse, heardAt } = live;
  return pulse
    ? pulse.now_ms + (performance.now() - heardAt) * pulse.charter.clock_speed
    : Date.now();
}

/** How long it has been open, or was. A halt counts from when the vehicle stopped. @param {Summary} incident */
export function lastedMs(incident) {
  const { reason, since, started, ended } = incident;
  return (
    (ended ? Date.parse(ended) : clusterNow()) - Date.parse(reason === "halt" ? since : started)
  );
}

/**
 * Runs `load` whenever `key` changes, one run at a time, and again after a failure.
 * @param {AbortSignal | undefined} signal
 * @param {(pulse: Pulse) => unknown} key
 * @param {() => Promise<unknown>} load
 * @returns {() => void} runs it now
 */
export function watch(signal, key, load) {
  const self = Symbol();
  let [running, forced, failedBefore] = [false, false, false];
  /** @type {unknown} */
  let loaded = self;
  const check = async () => {
    if (running || signal?.aborted || !live.pulse) return;
    const wanted = key(live.pulse);
    if (wanted === loaded && !forced) return;
    [running, forced] = [true, false];
    try {
      await load();
      [loaded, failedBefore] = [wanted, false];
      live.troubles.delete(self);
      setTimeout(check);
    } catch (error) {
      if (failedBefore && !signal?.aborted) live.troubles.set(self, causeOf(error));
      [loaded, failedBefore] = [self, true];
    }
    running = false;
  };
  signal?.addEventListener("abort", () => live.troubles.delete(self));
  on("pulse", signal, check);
  return () => {
    forced = true;
    check();
  };
}

function followRules() {
  watch(
    undefined,
    (pulse) => pulse.rules,
    async () => {
      const [zones, mutes] = await Promise.all([get("/v1/zones"), get("/v1/mutes")]);
      [live.zones, live.mutes, live.hasRules] = [zones.features, mutes.mutes, true];
      news.dispatchEvent(new Event("rules"));
    },
  );
}

export const mutesInForce = () =>
  live.mutes.filter((mute) => Date.parse(mute.until) > clusterNow());

/** Runs until the token is refused. */
export async function followPulse() {
  if (!session.tenant) followRules();
  for (;;) {
    try {
      const query = { seen: live.pulse?.revision };
      /** @type {Pulse} */
      const pulse = await json("/console/pulse", { query, timeoutMs: PULSE_TIMEOUT_MS });
      Object.assign(live, { pulse, heardAt: performance.now(), failure: "" });
      meetNodes(pulse.nodes);
      news.dispatchEvent(new Event("pulse"));
    } catch (error) {
      if (error instanceof Refusal && error.status === 401) return;
      live.failure = causeOf(error);
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}
