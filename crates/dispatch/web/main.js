// Signs in, and shows the page that the address names.

import { Refusal, get, may, ownName, session } from "./api.js";
import { showCondition } from "./banner.js";
import { button, byId, causeOf, field, fill, form, h, ignoreRepeats, tick } from "./dom.js";
import { followPulse } from "./live.js";
import { loadBaseMap } from "./map/tiles.js";
import { alertsPage } from "./pages/alerts.js";
import { clusterPage } from "./pages/cluster.js";
import { incidentPage } from "./pages/incident.js";
import { logPage } from "./pages/log.js";
import { searchPage } from "./pages/search.js";
import { settingsPage } from "./pages/settings.js";
import { vehiclePage } from "./pages/vehicle.js";
import { zonesPage } from "./pages/zones.js";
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
  const [, name = "", argument = ""] = /^#\/([a-z]*)\/?(.*)$/.exec(location.hash) ?? [];
  const tab = PAGES.has(name) && !["incident", "vehicle"].includes(name) ? name : "";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#/${tab}` ? "page" : null;
  }
  main.replaceChildren();
  try {
    (PAGES.get(name) ?? alertsPage)(main, leave.signal, decodeURIComponent(argument));
  } catch (error) {
    main.replaceChildren(h("p", "empty", `This link cannot be shown: ${causeOf(error)}`));
  }
}

/** Tells this site's other tabs of a sign-out. */
const signOuts = new BroadcastChannel("sign-out");

function forgetToken() {
  [sessionStorage, localStorage].forEach((storage) => storage.removeItem("token"));
  location.reload();
}

/** The next person at this desk must not find the drafts. */
function forgetAll() {
  sessionStorage.clear();
  forgetToken();
}

function signOut() {
  signOuts.postMessage(null);
  forgetAll();
}

/** @param {string} problem @returns {Promise<void>} */
function askForToken(problem) {
  const token = h("input", { type: "password", required: true, pattern: "\\s*[!-~]+\\s*" });
  const remember = h("input");
  return new Promise((resolve) => {
    const keep = () => {
      session.token = token.value.trim();
      localStorage.removeItem("token");
      sessionStorage.removeItem("token");
      (remember.checked ? localStorage : sessionStorage).setItem("token", session.token);
      resolve();
    };
    const fields = [field("Token", token), tick("Stay signed in on this computer", remember)];
    const hint = h(
      "p",
      problem ? "problem" : "quiet",
      problem || "Your admin makes tokens with convoy keys.",
    );
    main.replaceChildren(
      h("section", "card sign-in", h("h1", {}, "Sign in"), hint, form("Sign in", keep, fields)),
    );
    token.focus();
  });
}

async function signIn() {
  for (;;) {
    try {
      Object.assign(session, await get("/v1/whoami"));
      if (may("read")) return;
      await askForToken("That token may not read alerts.");
    } catch (error) {
      if (error instanceof Refusal && error.status === 401) {
        await askForToken(session.token ? "That token is unknown." : "");
      } else {
        main.replaceChildren(h("p", "empty", `Cannot connect: ${causeOf(error)}`));
        await new Promise((resolve) => setTimeout(resolve, 1000));
      }
    }
  }
}

function showUser() {
  byId("settings-link").hidden = !may("admin");
  if (session.name) return fill(byId("user"), session.name, button("Sign out", signOut));
  const name = h("input", { placeholder: "Your name", ariaLabel: "Your name", maxLength: 25 });
  name.value = ownName() ?? "";
  name.oninput = () => localStorage.setItem("name", name.value.trim());
  fill(byId("user"), name);
}

signOuts.onmessage = forgetAll;
ignoreRepeats();
offerSound();
await signIn();
showUser();
showCondition();
loadBaseMap();
addEventListener("hashchange", showPage);
showPage();
await followPulse();
forgetToken();
