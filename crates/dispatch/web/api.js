// Requests to the cluster. They go to one node until it fails, and then to the next.

const TIMEOUT_MS = 10_000;

const ANSWER_MS_MAX = 2500;
const GREETED_MAX = 32;

export const nodes = {
  current: location.origin,
  all: [location.origin],
  /** @type {Set<string>} */
  greeted: new Set(),
};

/** @param {string} url of a node */
export const originOf = (url) => url.replace(/\/$/, "");

/** @param {string} node */
export const answersAt = (node) =>
  once(node, "/healthz", { timeoutMs: ANSWER_MS_MAX }).then(
    () => true,
    () => false,
  );

/**
 * Notes the cluster's nodes, and calls each once. A node lets this page in only if it knows the
 * page's node, which it cannot find out any more when the coordinator is gone.
 * @param {string[]} urls
 */
export function meetNodes(urls) {
  nodes.all = [...new Set([...urls.map(originOf), location.origin])];
  for (const node of nodes.all) {
    if (nodes.greeted.has(node) || nodes.greeted.size >= GREETED_MAX) continue;
    nodes.greeted.add(node);
    answersAt(node);
  }
}

export const session = {
  token: sessionStorage.getItem("token") ?? localStorage.getItem("token"),
  /** @type {string | null} The token's name. */
  name: null,
  /** @type {string | undefined} The tenant to whose vehicles it is confined. */
  tenant: undefined,
  /** @type {string[]} */
  scopes: [],
};

/** An answer that no other node would change. */
export class Refusal extends Error {
  /** @param {number} status @param {string} message @param {Record<string, any>} body */
  constructor(status, message, body = {}) {
    super(message);
    this.status = status;
    this.body = body;
  }
}

/** No node has said what became of a write, so it may have been made. */
export class Unanswered extends Error {
  /** @param {Error} cause */
  constructor(cause) {
    super(`It is unknown whether this was done: ${cause.message}. Trying again is safe.`);
  }
}

/** @typedef {Record<string, string | number | undefined>} Query */
/** @typedef {{method?: string, query?: Query, body?: unknown, type?: string, timeoutMs?: number, key?: string, ifRules?: number, isLogged?: boolean, isRead?: boolean, wish?: string}} Options */

/** @param {string} node @param {string} path @param {Options} options */
export async function once(
  node,
  path,
  {
    method,
    query = {},
    body,
    type = "application/json",
    timeoutMs = TIMEOUT_MS,
    key,
    ifRules,
    isLogged,
  },
) {
  const url = new URL(node + path);
  for (const [name, value] of Object.entries(query)) {
    if (value !== undefined && value !== "") url.searchParams.set(name, String(value));
  }
  const headers = new Headers();
  if (session.token) headers.set("authorization", `Bearer ${session.token}`);
  if (key) headers.set("idempotency-key", key);
  if (ifRules !== undefined) headers.set("convoy-if-rules", String(ifRules));
  const name = (key || isLogged) && !session.name && ownName();
  if (name) headers.set("convoy-name", encodeURIComponent(name));
  if (body) headers.set("content-type", type);
  const content = body instanceof Blob ? body : JSON.stringify(body);
  let response, blob;
  try {
    const signal = AbortSignal.timeout(timeoutMs);
    response = await fetch(url, { method, headers, signal, body: content });
    blob = await response.blob();
  } catch {
    throw new Error(`${url.host} does not answer`);
  }
  if (response.ok) return blob;
  const text = await blob.text();
  const told =
    blob.type === "application/json" ? JSON.parse(text) : { error: `HTTP ${response.status}` };
  const isFinal = response.status < 500 && ![408, 429].includes(response.status);
  throw isFinal ? new Refusal(response.status, told.error, told) : new Error(told.error);
}

/** Tries each node once, and fails with the first one's error. @param {string} path @param {Options} options */
async function askAny(path, options) {
  const tried = new Set();
  let failure;
  for (;;) {
    const node = [nodes.current, ...nodes.all].find((it) => !tried.has(it));
    if (!node) throw options.key ? new Unanswered(/** @type {Error} */ (failure)) : failure;
    try {
      const blob = await once(node, path, options);
      if (tried.has(nodes.current)) nodes.current = node;
      return blob;
    } catch (error) {
      if (error instanceof Refusal) throw error;
      failure ??= error;
      tried.add(node);
    }
  }
}

/** Holds this tab's latest write and its key, if that got no answer. It outlasts a reload. */
const UNANSWERED_KEY = "draft unanswered write";

/** @returns {{write: string, key: string, wish?: string, ifRules?: number} | null} */
const unanswered = () => JSON.parse(sessionStorage.getItem(UNANSWERED_KEY) ?? "null");

/**
 * A write has a key, so that it is made once, also if its user repeats it for want of an answer.
 * If an earlier try has made it, the answer is empty.
 * @param {string} path @param {Options} [options]
 */
export async function request(path, options = {}) {
  const { method, query, body, isRead, wish, ifRules } = options;
  if (!method || isRead) return askAny(path, options);
  const content = body instanceof File ? [body.name, body.size, body.lastModified] : body;
  const write = JSON.stringify([method, path, query, content]);
  const before = unanswered();
  const key =
    before?.write === write ? before.key : crypto.getRandomValues(new Uint32Array(4)).join("-");
  sessionStorage.removeItem(UNANSWERED_KEY);
  try {
    return await askAny(path, { ...options, key });
  } catch (error) {
    if (error instanceof Unanswered)
      sessionStorage.setItem(UNANSWERED_KEY, JSON.stringify({ write, key, wish, ifRules }));
    throw error;
  }
}

/** @param {string} path @param {Options} [options] */
export async function json(path, options) {
  const text = await (await request(path, options)).text();
  return text ? JSON.parse(text) : null;
}

/** @param {string} path @param {Query} [query] */
export const get = (path, query) => json(path, { query });

/** @param {string} method @param {string} path @param {unknown} [body] */
export const send = (method, path, body) => json(path, { method, body });

const AMEND_TRIES = 8;

/** Whether a write was refused because the rules have changed. @param {unknown} error */
const isOutdated = (error) => error instanceof Refusal && error.status === 412;

/**
 * Runs a job with the rules' version, and again if its write is refused because they have changed.
 * @template T @param {(ifRules: number) => Promise<T>} job
 */
export async function withRules(job) {
  for (let tries = 1; ; tries++) {
    try {
      return await job(await get("/console/rules-version"));
    } catch (error) {
      if (!isOutdated(error) || tries === AMEND_TRIES) throw error;
    }
  }
}

/**
 * Saves a change that depends on how the zones, webhooks or settings stand. `plan` reads them, and
 * is run again if somebody changes them before its request is made.
 * @param {() => Promise<[method: string, path: string, body: unknown]>} plan
 * @param {unknown} [typed] all that its user has entered, if `plan` would take this very change for a
 * colleague's. If it got no answer, the same request is then sent again, without a new plan.
 */
export async function amend(plan, typed) {
  const wish = typed === undefined ? undefined : JSON.stringify([location.hash, typed]);
  const before = unanswered();
  if (wish && before?.wish === wish) {
    const [method, path, , body] = JSON.parse(before.write);
    try {
      // With the version that its plan saw, it cannot be made over a colleague's change.
      return await json(path, { method, body, wish, ifRules: before.ifRules });
    } catch (error) {
      if (!isOutdated(error)) throw error;
    }
  }
  return withRules(async (ifRules) => {
    const [method, path, body] = await plan();
    return json(path, { method, body, wish, ifRules });
  });
}

/** @param {unknown} a @param {unknown} b */
export const isSame = (a, b) => JSON.stringify(a) === JSON.stringify(b);

/**
 * Deletes something once its user agrees, unless it is no longer as the page showed it.
 * @template T @param {string} path @param {string} question
 * @param {T} shown @param {() => Promise<T>} read gives the same, as the cluster has it now
 */
export async function deleteAsShown(path, question, shown, read) {
  if (!confirm(question)) return;
  await amend(async () => {
    const saved = await read();
    // What is gone already gets the node's own answer.
    if (saved && !isSame(saved, shown))
      throw new Error("Not deleted: a colleague has just changed it. Look at it again.");
    return ["DELETE", path, undefined];
  });
}

/** @param {string} id */
export const incidentPath = (id) => `/v1/incidents/${encodeURIComponent(id)}`;

/** A tenant has IDs of its own, so its links say whose they are. @param {string} id */
export const incidentLink = (id) =>
  `#/incident/${encodeURIComponent(id)}${session.tenant ? `?of=${session.tenant}` : ""}`;

/** @param {string} id */
export const vehicleLink = (id) => `#/vehicle/${encodeURIComponent(id)}`;

/** Who is acting, where no token says so. */
export const ownName = () => localStorage.getItem("name") || undefined;

/**
 * Changes an incident's state, unless since it was shown a colleague has, or it was raised again.
 * @param {Summary} shown @param {State | undefined} state none, to add only a note
 */
export const act = (shown, state, note = "") =>
  send("POST", `${incidentPath(shown.id)}/actions`, {
    state,
    if_state: state && shown.state,
    if_raising: state && { [shown.id]: shown.raising },
    note,
    by: ownName(),
  });

/** @param {string} scope */
export const may = (scope) => session.scopes.includes(scope);

/** Incidents, zones and mutes are for the service's own dispatchers to change. */
export const mayAct = () => may("dispatch") && !session.tenant;
