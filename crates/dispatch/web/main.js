// Signs in, and shows the page that the address names.

import { Refusal, answersAt, get, json, may, nodes, ownName, send, session } from "./api.js";
import { showCondition } from "./banner.js";
import { button, byId, causeOf, field, fill, form, h, ignoreRepeats, tick } from "./dom.js";
import { followPulse } from "./live.js";
import { loadBaseMap } from "./map/tiles.js";
import { alertsPage } from "./pages/alerts.js";
import { clusterPage } from "./pages/cluster.js";
import { aliasPage, incidentPage } from "./pages/incident.js";
import { logPage } from "./pages/log.js";
import { searchPage } from "./pages/search.js";
import { settingsPage } from "./pages/settings.js";
import { vehiclePage } from "./pages/vehicle.js";
import { tagTools, zonesPage } from "./pages/zones.js";
import { offerSound } from "./sound.js";

/** @type {Map<string, Page>} */
const PAGES = new Map([
  ["incident", incidentPage],
  ["vehicle", vehiclePage],
  ["search", searchPage],
  ["zones", zonesPage],
  ["log", logPage],
  ["cluster", clusterPage],
  ["settings", settingsPage],
]);

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
let leave = new AbortController();

function showPage() {
  leave.abort();
  leave = new AbortController();
  const [, name = "", argument = "", tenant] =
    /^#\/([a-z]*)\/?(.*?)(?:\?of=([\w-]+))?$/.exec(location.hash) ?? [];
  const tab = PAGES.has(name) && !["incident", "vehicle"].includes(name) ? name : "";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#/${tab}` ? "page" : null;
  }
  main.replaceChildren();
  try {
    const isAlias = name === "incident" && tenant && tenant !== session.tenant;
    const page = isAlias ? aliasPage(tenant) : (PAGES.get(name) ?? alertsPage);
    page(main, leave.signal, decodeURIComponent(argument));
  } catch (error) {
    main.replaceChildren(h("p", "empty", `This link cannot be shown: ${causeOf(error)}`));
  }
}

const ATTEMPT_KEY = "sign-in attempt";
/** Holds the token too, if it is such a sign-in's. */
const SESSION_KEY = "session";

/** @returns {Promise<boolean>} */
const hasProvider = () => get("/console/sign-in").catch(() => false);

async function goToProvider() {
  const redirect = `${location.origin}/`;
  const { url, attempt } = await send("POST", "/console/sign-in", { redirect });
  sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify({ attempt, page: location.hash }));
  location.assign(url);
}

/** Finishes a sign-in that this tab has begun. Returns what went wrong, if anything. */
async function returnFromProvider() {
  const query = Object.fromEntries(new URLSearchParams(location.search));
  const begun = sessionStorage.getItem(ATTEMPT_KEY);
  if (!begun || !query.state) return "";
  const { attempt, page } = JSON.parse(begun);
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(null, "", `/${page}`);
  try {
    if (!query.code) throw new Error(query.error_description ?? query.error);
    const answer = { attempt, code: query.code, state: query.state };
    const { token } = await send("POST", "/console/session", answer);
    session.token = token;
    localStorage.removeItem("token");
    sessionStorage.removeItem(REFUSED_KEY);
    for (const key of ["token", SESSION_KEY]) sessionStorage.setItem(key, token);
    return "";
  } catch (error) {
    return `Not signed in: ${causeOf(error)}`;
  }
}

async function endSession() {
  if (sessionStorage.getItem(SESSION_KEY) !== session.token) return;
  await json("/console/session", { method: "DELETE", timeoutMs: 1000 }).catch(() => {});
}

/** Tells this site's other tabs of a sign-out. */
const signOuts = new BroadcastChannel("sign-out");

/** A tab that is elsewhere hears no message, so each sign-out also leaves a mark under this key. */
const SIGN_OUT_KEY = "signed-out";

/** Marks a tab whose token was refused while it was open, until somebody signs in there. */
const REFUSED_KEY = "token-refused";

let isLeaving = false;

/** The next person at this desk must not find the drafts. */
async function forgetTab(isRefused = false) {
  if (isLeaving) return;
  isLeaving = true;
  leave.abort();
  removeEventListener("hashchange", showPage);
  sessionStorage.clear();
  if (isRefused) sessionStorage.setItem(REFUSED_KEY, "true");
  session.token = null;
  main.replaceChildren(h("p", "empty", "Signed out. Looking for a node…"));
  for (;;) {
    if (await answersAt(location.origin)) return location.reload();
    for (const node of new Set([nodes.current, ...nodes.all])) {
      if (node === location.origin || !(await answersAt(node))) continue;
      return location.replace(`${node}/?${isRefused ? REFUSED_KEY : SIGN_OUT_KEY}${location.hash}`);
    }
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}

/** Each node's address has a storage of its own, so a tab that has left a dead node says why. */
function noteArrival() {
  if (location.search === `?${SIGN_OUT_KEY}`) {
    tellOfSignOut();
    sessionStorage.clear();
    session.token = null;
  } else if (location.search === `?${REFUSED_KEY}`) sessionStorage.setItem(REFUSED_KEY, "true");
  else return;
  history.replaceState(null, "", `/${location.hash}`);
}

function forgetAll() {
  if (localStorage.getItem("token") === session.token) localStorage.removeItem("token");
  forgetTab(true);
}

function tellOfSignOut() {
  localStorage.removeItem("token");
  localStorage.setItem(SIGN_OUT_KEY, String(Math.random()));
  signOuts.postMessage(null);
}

async function signOut() {
  tellOfSignOut();
  await endSession();
  forgetTab();
}

/** Whether somebody has signed out since this tab last looked. */
function hasMissedSignOut() {
  const [seen, last] = [sessionStorage, localStorage].map((it) => it.getItem(SIGN_OUT_KEY));
  sessionStorage.setItem(SIGN_OUT_KEY, last ?? "");
  return seen !== null && seen !== (last ?? "");
}

/** Drops the drafts that were typed under a token which is now refused. */
function forgetDrafts() {
  const keys = Object.keys(sessionStorage).filter((key) => key.startsWith("draft "));
  keys.forEach((key) => sessionStorage.removeItem(key));
}

/** @param {string} problem @returns {Promise<void>} */
function askForToken(problem) {
  const token = h("input", { type: "password", required: true, pattern: "\\s*[!-~]+\\s*" });
  const remember = h("input");
  document.title = `${problem ? "⚠ Signed out" : "Sign in"} · convoy`;
  return new Promise((resolve) => {
    const keep = () => {
      session.token = token.value.trim();
      localStorage.removeItem("token");
      sessionStorage.removeItem("token");
      sessionStorage.removeItem(REFUSED_KEY);
      (remember.checked ? localStorage : sessionStorage).setItem("token", session.token);
      resolve();
    };
    const fields = [field("Token", token), tick("Stay signed in on this computer", remember)];
    const hint = h(
      "p",
      problem ? "problem" : "quiet",
      problem || "Your admin makes tokens with convoy token.",
    );
    main.replaceChildren(
      h("section", "card sign-in", h("h1", {}, "Sign in"), hint, form("Sign in", keep, fields)),
    );
    token.focus();
    const company = button("Use your company account", goToProvider, "primary");
    hasProvider().then((has) => has && hint.before(company));
  });
}

async function signIn() {
  const failure = await returnFromProvider();
  for (;;) {
    try {
      Object.assign(session, await get("/v1/whoami"));
      if (may("read")) return;
      await askForToken("That token may not read alerts.");
    } catch (error) {
      if (error instanceof Refusal && error.status === 401) {
        forgetDrafts();
        const revoked =
          "Your token has been revoked or has expired, so this console shows no more alerts.";
        const why = sessionStorage.getItem(REFUSED_KEY) ? revoked : "";
        await askForToken(failure || (session.token ? "That token is unknown." : why));
      } else {
        main.replaceChildren(h("p", "empty", `Cannot connect: ${causeOf(error)}`));
        await new Promise((resolve) => setTimeout(resolve, 1000));
      }
    }
  }
}

/** Leaves a tenant the pages that are about its own vehicles. */
function confine() {
  for (const name of ["zones", "log", "cluster", "settings"]) {
    PAGES.delete(name);
    document.querySelector(`nav a[href="#/${name}"]`)?.remove();
  }
  PAGES.set("tags", (main) => main.append(h("section", "card sign-in", tagTools())));
  document.querySelector("nav")?.append(h("a", { href: "#/tags" }, "Tags"));
}

function showUser() {
  byId("settings-link").hidden = !may("admin");
  if (session.tenant) confine();
  if (session.name) return fill(byId("user"), session.name, button("Sign out", signOut));
  const name = h("input", { placeholder: "Your name", ariaLabel: "Your name", maxLength: 25 });
  name.value = ownName() ?? "";
  name.oninput = () => localStorage.setItem("name", name.value.trim());
  fill(byId("user"), name);
}

signOuts.onmessage = () => endSession().then(() => forgetTab());
// Back may show the page as it was left, without running any of this again.
addEventListener("pageshow", () => hasMissedSignOut() && forgetTab());
noteArrival();
// Whoever has stayed signed in at this address is not the one whose token was refused.
if (sessionStorage.getItem(REFUSED_KEY)) session.token = null;
if (hasMissedSignOut()) await forgetTab();
ignoreRepeats();
offerSound();
await signIn();
showUser();
showCondition();
loadBaseMap();
addEventListener("hashchange", showPage);
showPage();
await followPulse();
forgetAll();
