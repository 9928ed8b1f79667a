// Builds elements. Strings only ever become text nodes, so no ID or note can turn into markup.

/** @typedef {Node | string | false | null | undefined} Child */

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
    node instanceof Element ? node.outerHTML : node.nodeValue;
  const old = new Map([...parent.childNodes].map((node) => [look(node), node]));
  const wanted = present(children).map((child) => {
    const node = typeof child === "string" ? new Text(child) : child;
    const same = old.get(look(node));
    old.delete(look(node));
    return same ?? node;
  });
  const kept = new Set(wanted);
  [...parent.childNodes].filter((node) => !kept.has(node)).forEach((node) => node.remove());
  wanted.forEach((node, index) => {
    if (parent.childNodes[index] !== node)
      parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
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
 * Runs what somebody asked for, with its button disabled, and shows a failure.
 * @param {HTMLButtonElement | null} control
 * @param {() => unknown} job
 */
async function perform(control, job) {
  if (control) control.disabled = true;
  try {
    await job();
  } catch (error) {
    toast(causeOf(error), true);
  } finally {
    if (control) control.disabled = false;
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

/** @param {string} label the submit button's @param {() => unknown} job @param {...(Child | Child[])} fields */
export function form(label, job, ...fields) {
  const submit = h("button", "primary", label);
  const element = h("form", "stack", ...fields, h("div", "row", submit));
  element.onsubmit = (event) => {
    event.preventDefault();
    perform(submit, job);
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
export const table = (headings, body) =>
  h(
    "table",
    {},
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
