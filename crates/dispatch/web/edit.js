// Keeps a form in step with what the cluster has saved, while colleagues change that too.

import { amend, isSame } from "./api.js";

/** @typedef {Record<string, any>} Values */
/** @typedef {{read: () => any, write: (value: any) => void}} Binding How a form holds one value. */

/** @param {HTMLInputElement} input @returns {Binding} */
export const asText = (input) => ({
  read: () => input.value.trim(),
  write: (value) => (input.value = value),
});

/** @param {HTMLInputElement} input @returns {Binding} */
export const asNumber = (input) => ({
  read: () => input.valueAsNumber,
  write: (value) => (input.valueAsNumber = value),
});

/** @param {HTMLInputElement} box @returns {Binding} */
export const asTick = (box) => ({
  read: () => box.checked,
  write: (value) => (box.checked = value),
});

/** @param {Record<string, Binding>} bindings @returns {Values} */
export const valuesOf = (bindings) =>
  Object.fromEntries(Object.entries(bindings).map(([name, { read }]) => [name, read()]));

/**
 * The fields that its user has not edited follow the cluster, and the others are what a save sends.
 * @template {Values} Saved
 */
export class Edit {
  #bindings;
  #fetch;
  /** @type {Values} The cluster's values, as far as the user has been shown or told them. */
  #known;
  /**
   * @type {Values} How the form read when it took those. A field that a colleague has changed during
   * its edit has no entry, and so stays edited even if its old value is typed again.
   */
  #untouched;
  #saves = 0;

  /** @param {Record<string, Binding>} bindings @param {() => Promise<Saved>} fetch reads the cluster */
  constructor(bindings, fetch) {
    this.#bindings = bindings;
    this.#fetch = fetch;
    this.#known = valuesOf(bindings);
    this.#untouched = valuesOf(bindings);
  }

  /** Shows the cluster's values, where that overwrites no edit. @param {Values} saved */
  take(saved) {
    for (const [name, { read, write }] of Object.entries(this.#bindings)) {
      const isNews = !isSame(saved[name], this.#known[name]);
      if (isSame(read(), saved[name])) this.#settle(name, saved[name], read());
      else if (isNews && isSame(read(), this.#untouched[name])) {
        write(saved[name]);
        this.#settle(name, saved[name], read());
      } else if (isNews) delete this.#untouched[name];
    }
  }

  /** Drops the edits, and shows another record's values. @param {Values} saved */
  reset(saved) {
    for (const [name, { read, write }] of Object.entries(this.#bindings)) {
      write(saved[name]);
      this.#settle(name, saved[name], read());
    }
  }

  /** @param {string} name @param {unknown} saved @param {unknown} shown */
  #settle(name, saved, shown) {
    [this.#known[name], this.#untouched[name]] = [saved, shown];
  }

  /** Reads the cluster's values, and takes them. @returns {Promise<Saved>} */
  async load() {
    const [saves, saved] = [this.#saves, await this.#fetch()];
    if (saves !== this.#saves) return this.load();
    this.take(saved);
    return saved;
  }

  /**
   * Saves the edited fields. It fails if a colleague has given one of them another value, and says
   * which, so that saving again replaces it knowingly.
   * @param {(edited: Values, saved: Saved) => [method: string, path: string, body: unknown]} request
   * @param {string} [newName] of the record, if it is a new one
   * @returns {Promise<Values>} all the values, as they now are
   */
  async save(request, newName) {
    const typed = Object.entries(valuesOf(this.#bindings));
    const edited = typed.filter(([name, value]) => !isSame(value, this.#untouched[name]));
    let all = Object.fromEntries(typed);
    const plan = async () => {
      const saved = await this.#fetch();
      this.#refuseClashes(edited, saved);
      all = { ...saved, ...Object.fromEntries(edited) };
      return request(Object.fromEntries(edited), saved);
    };
    await amend(plan, newName ? [newName, typed] : undefined);
    this.#saves += 1;
    edited.forEach(([name, value]) => this.#settle(name, value, value));
    this.take(all);
    return all;
  }

  /** @param {[string, unknown][]} edited @param {Values} saved */
  #refuseClashes(edited, saved) {
    const clashes = edited
      .filter(([name, value]) => ![value, this.#known[name]].some((it) => isSame(it, saved[name])))
      .map(([name]) => name);
    if (!clashes.length) return;
    clashes.forEach((name) => this.#settle(name, saved[name], undefined));
    const brief = (/** @type {unknown} */ value) =>
      JSON.stringify(value).replace(/^(.{200}).+/u, "$1…");
    const told = clashes.map((name) => `${name.replaceAll("_", " ")} to ${brief(saved[name])}`);
    throw new Error(
      `Not saved: a colleague has set ${told.join(", ")}. Save again to replace that.`,
    );
  }
}
