// Inputs and hints that several pages share.

import { get, may, session, vehicleLink } from "../api.js";
import { causeOf, fill, h, options } from "../dom.js";
import { missing, number } from "../words.js";

const TYPING_MS = 250;
const VEHICLES_SHOWN = 6;

/** Says why a page has no buttons. */
export const readOnlyHint = () =>
  !may("dispatch") &&
  h(
    "p",
    "hint read-only",
    "Your token can only look. To act, ask your admin for a dispatch token.",
  );

/** The same, for a page of incidents. No token of a tenant acts on those. */
export const noActionsHint = () =>
  session.tenant
    ? h("p", "hint read-only", "Only the control room acts on alerts.")
    : readOnlyHint();

/** A time to look at. Its form refuses a mistyped year. */
export const timeInput = () =>
  h("input", { type: "datetime-local", min: "2000-01-01T00:00", max: "2999-12-31T23:59" });

/** Calls `job` once the typing has paused. @param {HTMLElement} control @param {() => void} job */
export function afterTyping(control, job) {
  let timer = 0;
  control.addEventListener("input", () => {
    clearTimeout(timer);
    timer = window.setTimeout(job, TYPING_MS);
  });
}

/** The name of a zone or a webhook. It goes into a URL, where `.` and `..` are steps. */
export const nameInput = () =>
  h("input", {
    required: true,
    pattern: "(?!\\s*\\.\\.?\\s*$).*",
    title: "Any text but . and ..",
  });

/** Picks one tag. Its form refuses an owner or a cargo without a name. @param {string} tag such as `owner:acme` @param {string} none */
export function tagField(tag, none = "Any tag") {
  const choices = { "": none, watched: "Watched", "owner:": "Owner…", "cargo:": "Cargo…" };
  const sort = h("select", { ariaLabel: "Tag" }, options(Object.entries(choices)));
  const word = h("input", { ariaLabel: "Owner or cargo", placeholder: "Which?", maxLength: 100 });
  word.required = true;
  const show = () => (word.hidden = word.disabled = !sort.value.endsWith(":"));
  /** @param {string} tag */
  const write = (tag) => {
    const colon = tag.indexOf(":") + 1;
    [sort.value, word.value] = colon ? [tag.slice(0, colon), tag.slice(colon)] : [tag, ""];
    show();
  };
  sort.oninput = show;
  write(tag);
  const read = () => sort.value + (word.hidden ? "" : word.value.trim());
  const isWhole = () => word.hidden || word.value.trim() !== "";
  return { element: h("div", "row tag", sort, word), sort, read, write, isWhole };
}

/** Links to the reporting vehicles whose IDs hold what is typed, and to that very ID. @param {HTMLInputElement} input */
export function vehicleLinks(input) {
  const element = h("div", { className: "row wrap found", hidden: true });
  const show = async () => {
    const search = input.value.trim();
    /** @type {{vehicles: {vehicle: string}[], total: number, missing_share: number, problem?: string}} */
    let found = { vehicles: [], total: 0, missing_share: 0 };
    if (search)
      found = await get("/v1/vehicles", { search }).catch((error) => ({
        ...found,
        problem: causeOf(error),
      }));
    if (search !== input.value.trim()) return;
    const unfound = found.missing_share ? "No such ID was found." : "No such ID is reporting.";
    const none = found.problem ? `Cannot search: ${found.problem}.` : unfound;
    const ids = found.vehicles.slice(0, VEHICLES_SHOWN).map(({ vehicle }) => vehicle);
    const link = (/** @type {string} */ id) => h("a", { href: vehicleLink(id) }, id);
    element.hidden = !search;
    fill(
      element,
      h("span", "quiet", ids.length ? "Reporting:" : none),
      ids.map(link),
      found.total > ids.length &&
        h("span", "quiet", `and ${number(found.total - ids.length)} more`),
      !ids.includes(search) && [h("span", "quiet", "Look up"), link(search)],
      found.missing_share > 0 && h("span", "problem", missing(found.missing_share)),
    );
  };
  afterTyping(input, show);
  show();
  return element;
}
