// What only an admin may set: webhooks, priorities and the base map.

import { amend, changedFields, differing, get, isSame, may } from "../api.js";
import { field, fill, form, h, options, toast } from "../dom.js";
import { live, on, watch } from "../live.js";
import { baseMap } from "../map/tiles.js";
import { webhookSettings } from "./webhooks.js";

/**
 * Keeps the fields of a form that nobody has touched as the cluster has them.
 * @param {AbortSignal} signal @param {string} path
 * @param {Record<string, any>} shown what the form is filled with
 * @param {() => Record<string, any>} typed
 * @param {(values: any) => void} show
 * @returns {() => Promise<object>} saves the other fields, and gives them all
 */
function follow(signal, path, shown, typed, show) {
  /** @param {Record<string, any>} saved */
  const take = (saved) => {
    const values = typed();
    for (const name in values)
      if (isSame(values[name], shown[name])) values[name] = shown[name] = saved[name];
    show(values);
  };
  let saves = 0;
  const load = async () => {
    const [before, saved] = [saves, await get(path)];
    if (saves === before) take(saved);
    else refresh();
  };
  const refresh = watch(signal, (pulse) => pulse.rules, load);
  return async () => {
    // The untouched ones may follow a colleague's save before this one is made.
    const sent = differing(typed(), shown);
    let all = {};
    await amend(async () => {
      const saved = await get(path);
      all = { ...saved, ...changedFields(shown, sent, saved) };
      return ["PUT", path, all];
    });
    saves += 1;
    Object.assign(shown, sent);
    take(all);
    return all;
  };
}

/** @param {AbortSignal} signal */
function baseMapForm(signal) {
  const url = h("input", { placeholder: "https://tiles.example/{z}/{x}/{y}.png" });
  const credit = h("input");
  const shown = { tile_url: "", attribution: "" };
  const typed = () => ({ tile_url: url.value.trim(), attribution: credit.value });
  const show = (/** @type {any} */ it) =>
    ([url.value, credit.value] = [it.tile_url, it.attribution]);
  const saveChanges = follow(signal, "/console/settings", shown, typed, show);
  const save = async () => {
    Object.assign(baseMap, await saveChanges());
    toast("Saved. Other consoles get it when they are reloaded.");
  };
  return form("Save", save, h("div", "row", field("Tile URL", url), field("Attribution", credit)));
}

const WEIGHTS = {
  watched: "A watched member",
  newly_watched: "Its first 2 min",
  silent_member: "A member gone silent",
  risk_zone: "A zone of risk",
  trip_alert: "A route or pace alert",
  time_together: "30 min together",
  empty_road: "An empty road",
  mixed_owners: "Mixed owners",
};

/** @param {AbortSignal} signal */
function prioritiesForm(signal) {
  const inputs = Object.keys(WEIGHTS).map((name) =>
    h("input", { name, type: "number", min: "0", max: "1000", required: true }),
  );
  const zones = h("select", { multiple: true, size: 4 });
  const chosen = () => [...zones.selectedOptions].map(({ value }) => value).sort();
  /** @param {string[]} names */
  const showZones = (names) => {
    const all = new Set([...names, ...live.zones.map(({ properties }) => properties.name)]);
    fill(zones, options([...all].map((name) => [name, name])));
    [...zones.options].forEach((option) => (option.selected = names.includes(option.value)));
  };
  // Until the saved values have come, an edit would be overwritten, or saved without the others.
  const controls = [...inputs, zones];
  controls.forEach((control) => (control.disabled = true));
  const typed = () => ({
    ...Object.fromEntries(inputs.map((it) => [it.name, it.valueAsNumber])),
    risk_zones: chosen(),
  });
  /** @param {Record<string, any>} values */
  const show = (values) => {
    const outdated = inputs.filter((it) => !Object.is(it.valueAsNumber, values[it.name]));
    outdated.forEach((input) => (input.valueAsNumber = values[input.name]));
    showZones(values.risk_zones);
    controls.forEach((control) => (control.disabled = false));
  };
  on("rules", signal, () => showZones(chosen()));
  const saveChanges = follow(signal, "/v1/priorities", typed(), typed, show);
  const save = async () => {
    await saveChanges();
    toast("Open alerts are ranked by these from the next slice on.");
  };
  const fields = Object.values(WEIGHTS).map((label, index) => field(label, inputs[index]));
  return form("Save priorities", save, h("div", "weights", fields), field("Zones of risk", zones));
}

/** @type {Page} */
export function settingsPage(main, signal) {
  if (!may("admin")) return main.append(h("p", "empty", "Only an admin can see the settings."));
  /** @param {string} name @param {string} about @param {HTMLElement[]} content */
  const card = (name, about, content) =>
    h("section", "card stack", h("h1", {}, name), h("p", "quiet", about), content);
  const page = h(
    "div",
    "page",
    card(
      "Webhooks",
      "Signed messages, in order, when an incident starts, first becomes a convoy, and ends.",
      webhookSettings(signal),
    ),
    card(
      "Priorities",
      "The points that each reason adds to an alert. The list is sorted by their sum.",
      [prioritiesForm(signal)],
    ),
    card("Base map", "Optional. The tile server learns which places dispatchers look at.", [
      baseMapForm(signal),
    ]),
  );
  main.append(page);
}
