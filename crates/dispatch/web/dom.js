// Builds elements. Strings only ever become text nodes, so no ID or note can turn into markup.

import { request } from "./api.js";
import { valuesOf } from "./edit.js";

/** @typedef {Node | string | false | null | undefined} Child */

const DOWNLOAD_MS_MAX = 60_000;

/** @param {(Child | Child[])[]} children */
const present = (children) => /** @type {(Node | string)[]} */ (children.flat().filter(Boolean));

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Partial<HTMLElementTagNameMap[Tag]>} [properties] or just the classes
 * @param {...(Child | Child[])} children
 */
export function h(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  element.append(...present(children));
  return element;
}

/**
 * Gives an element new children, but leaves in place those that would look the same, so that a
 * refresh takes away no focus, selection or click. A child's `data-key` tells look-alikes apart.
 * @param {Element} parent
 * @param {...(Child | Child[])} children
 */
export function fill(parent, ...children) {
  const look = (/** @type {Node} */ node) =>
    node instanceof Element
      ? node.outerHTML.replace(/ aria-busy="true"| open=""/g, "")
      : node.nodeValue;
  const old = new Map([...parent.childNodes].map((node) => [look(node), node]));
  const wanted = present(children).map((child) => {
    const node = typeof child === "string" ? new Text(child) : child;
    const same = old.get(look(node));
    old.delete(look(node));
    return same ?? node;
  });
  const [kept, focused] = [new Set(wanted), document.activeElement];
  const focusedAt = [...parent.children].findIndex((child) => child.contains(focused));
  [...parent.childNodes].filter((node) => !kept.has(node)).forEach((node) => node.remove());
  wanted.forEach((node, index) => {
    if (parent.childNodes[index] !== node)
      parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
  if (focusedAt >= 0 && focused !== document.activeElement) refocus(parent, focused, focusedAt);
}

/**
 * Keeps the keyboard's place when the control that had the focus has moved or gone. It never goes to
 * a button that acts, since the key may be pressed again.
 * @param {Element} parent @param {Element | null} focused @param {number} index of the child that had it
 */
function refocus(parent, focused, index) {
  const SAFE = "a, [role=tab]";
  const heir = parent.children[Math.min(index, parent.children.length - 1)];
  const target = focused?.isConnected
    ? focused
    : heir?.matches(SAFE)
      ? heir
      : heir?.querySelector(SAFE);
  const element = /** @type {HTMLElement} */ (target ?? parent);
  if (!target) element.tabIndex = -1;
  element.focus({ preventScroll: true });
}

/**
 * A value that outlasts a reload of this tab.
 * @template T @param {string} key @param {T} initial @returns {{value: T, save: () => void}}
 */
export function remembered(key, initial) {
  const kept = {
    value: JSON.parse(sessionStorage.getItem(`draft ${key}`) ?? "null") ?? initial,
    save: () => sessionStorage.setItem(`draft ${key}`, JSON.stringify(kept.value)),
  };
  return kept;
}

/**
 * Makes what is typed into a control outlast a reload.
 * @template {HTMLInputElement | HTMLTextAreaElement | HTMLSelectElement} Control
 * @param {string} key @param {Control} control
 */
export function draft(key, control) {
  const kept = remembered(key, control.value);
  control.value = kept.value;
  control.addEventListener("input", () => Object.assign(kept, { value: control.value }).save());
  return control;
}

/**
 * The same for all of a form's values, since one that came back without the others would mean
 * something else.
 * @param {string} key @param {HTMLElement} element @param {Record<string, import("./edit.js").Binding>} bindings
 * @returns {() => void} forgets them
 */
export function draftAll(key, element, bindings) {
  const kept = remembered(key, /** @type {Record<string, unknown>} */ ({}));
  for (const [name, value] of Object.entries(kept.value))
    if (value !== null) bindings[name]?.write(value);
  const keep = (/** @type {object} */ value) => Object.assign(kept, { value }).save();
  element.addEventListener("input", () => keep(valuesOf(bindings)));
  return () => keep({});
}

/** @param {string} path @param {import("./api.js").Query} query */
export const exported = (path, query) =>
  request(path, { query, timeoutMs: DOWNLOAD_MS_MAX, isLogged: true });

/** @param {string} name @param {Blob} content */
export function saveAs(name, content) {
  const href = URL.createObjectURL(content);
  h("a", { href, download: name.replace(/[^\w.-]/g, "_") }).click();
  setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_MS_MAX);
}

/** @param {string} path @param {import("./api.js").Query} query @param {string} name */
export const download = async (path, query, name) => saveAs(name, await exported(path, query));

/** Leaves out the terms that have nothing to say. @param {[term: string, said: Child | Child[]][]} pairs */
export const definitions = (pairs) =>
  h(
    "dl",
    {},
    pairs.flatMap(([term, said]) => (said ? [h("dt", {}, term), h("dd", {}, said)] : [])),
  );

/**
 * A button that reads a file, and shows that it is at work.
 * @param {string} label @param {string} sort of file @param {string} accept @param {(file: File) => Promise<unknown>} job
 */
export function filePicker(label, sort, accept, job) {
  const input = h("input", { type: "file", accept, hidden: true, ariaLabel: `${sort} file` });
  const progress = h("progress", { hidden: true, ariaLabel: "Importing" });
  input.onchange = async () => {
    const chosen = input.files?.[0];
    if (!chosen) return;
    progress.hidden = false;
    await job(chosen).catch((error) => toast(causeOf(error), true));
    [progress.hidden, input.value] = [true, ""];
  };
  return [button(label, () => input.click()), input, progress];
}

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {unknown} error */
export const causeOf = (error) => (error instanceof Error ? error.message : String(error));

let toastTimer = 0;

/** @param {string} text */
export function toast(text, failed = false) {
  const box = Object.assign(byId("toast"), { textContent: text, hidden: false });
  box.classList.toggle("failed", failed);
  clearTimeout(toastTimer);
  toastTimer = window.setTimeout(() => (box.hidden = true), failed ? 10_000 : 3000);
}

/**
 * Runs what somebody asked for, once at a time, and shows a failure. The button is not disabled,
 * since it would lose the focus.
 * @param {HTMLButtonElement} control
 * @param {() => unknown} job
 */
async function perform(control, job) {
  if (control.ariaBusy) return;
  control.ariaBusy = "true";
  try {
    await job();
  } catch (error) {
    toast(causeOf(error), true);
  } finally {
    control.ariaBusy = null;
  }
}

/**
 * Makes a double click, or a key that is held down, act once. By the second time, another control
 * may have taken the place of the first. Those of the class `repeats` take every click.
 */
export function ignoreRepeats() {
  /** @param {Event} event @param {boolean} isRepeat */
  const drop = (event, isRepeat) => {
    const control = event.target instanceof Element && event.target.closest("button, a");
    if (!isRepeat || !control || control.matches(".repeats")) return;
    event.preventDefault();
    event.stopPropagation();
  };
  addEventListener("click", (event) => drop(event, event.detail > 1), true);
  addEventListener("keydown", (event) => drop(event, event.repeat && event.key === "Enter"), true);
}

/**
 * Saves what a field holds, and then clears that, but not what has been typed meanwhile.
 * @param {HTMLInputElement | HTMLTextAreaElement} control @param {(text: string) => unknown} save
 */
export async function consume(control, save) {
  const sent = control.value;
  await save(sent.trim());
  if (control.value.startsWith(sent)) control.value = control.value.slice(sent.length).trimStart();
  control.dispatchEvent(new Event("input"));
}

/** @param {string} label @param {() => unknown} job */
export function button(label, job, className = "") {
  const control = h("button", { type: "button", className }, label);
  control.onclick = () => perform(control, job);
  return control;
}

/**
 * A button that keeps its place while it does not apply, so that a click which was aimed at it never
 * hits another.
 * @param {boolean} applies @param {string} label @param {() => unknown} job
 */
export const slot = (applies, label, job, className = "") =>
  Object.assign(button(label, job, className), { disabled: !applies });

/** Says at a field what is wrong with it. @param {HTMLInputElement} control @param {string} why */
export function refuse(control, why) {
  control.setCustomValidity(why);
  control.reportValidity();
  control.form?.addEventListener("input", () => control.setCustomValidity(""), { once: true });
}

/** @param {string} label the submit button's @param {() => unknown} job @param {...(Child | Child[])} fields */
export function form(label, job, ...fields) {
  const submit = h("button", "primary", label);
  const element = h("form", "stack", ...fields, h("div", "row", submit));
  element.onsubmit = (event) => {
    event.preventDefault();
    /** @type {NodeListOf<HTMLInputElement>} */
    const needed = element.querySelectorAll(":is(input, textarea):required:enabled");
    const blank = [...needed].find((control) => !control.value.trim());
    if (blank) refuse(blank, "This needs more than spaces.");
    else perform(submit, job);
  };
  return element;
}

/** @param {string} label @param {HTMLElement} control */
export function field(label, control) {
  control.ariaLabel = label;
  return h("label", "field", h("span", {}, label), control);
}

/** @param {string} label @param {HTMLInputElement} box */
export const tick = (label, box) =>
  h("label", "tick", Object.assign(box, { type: "checkbox" }), label);

/** @param {[value: string, label: string][]} choices */
export const options = (choices) => choices.map(([value, label]) => h("option", { value }, label));

/** @param {string} text */
export const chip = (text, tone = "") => h("span", `chip ${tone}`, text);

/** @param {Kind | "stopped"} kind */
export const symbol = (kind) => h("span", `symbol ${kind}`);

/** @param {string[]} headings @param {HTMLElement} body */
export const table = (headings, body, className = "") =>
  h(
    "table",
    className,
    h(
      "thead",
      {},
      h(
        "tr",
        {},
        headings.map((it) => h("th", {}, it)),
      ),
    ),
    body,
  );

/** @param {(Child | Child[])[]} cells */
export const tableRow = (cells) =>
  h(
    "tr",
    {},
    cells.map((cell) => h("td", {}, cell)),
  );
