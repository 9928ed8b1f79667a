// What only an admin may set: webhooks, priorities and the base map.

import { get, may } from "../api.js";
import { field, fill, form, h, options, toast } from "../dom.js";
import { Edit, asNumber, asText } from "../edit.js";
import { live, on, watch } from "../live.js";
import { baseMap } from "../map/tiles.js";
import { webhookSettings } from "./webhooks.js";

/**
 * Ties a form to settings that are read and saved as a whole.
 * @param {AbortSignal} signal @param {string} path
 * @param {Record<string, import("../edit.js").Binding>} bindings
 * @returns {() => Promise<object>} saves the edited fields, and gives them all
 */
function follow(signal, path, bindings, onLoad = () => {}) {
  const edit = new Edit(bindings, () => get(path));
  watch(
    signal,
    (pulse) => pulse.rules,
    () => edit.load().then(onLoad),
  );
  return () => edit.save((edited, saved) => ["PUT", path, { ...saved, ...edited }]);
}

/** @param {AbortSignal} signal */
function baseMapForm(signal) {
  const url = h("input", { placeholder: "https://tiles.example/{z}/{x}/{y}.png" });
  const credit = h("input");
  const bindings = { tile_url: asText(url), attribution: asText(credit) };
  const saveChanges = follow(signal, "/console/settings", bindings);
  const save = async () => {
    Object.assign(baseMap, await saveChanges());
    toast("Saved. Other consoles get it when they are reloaded.");
  };
  return form("Save", save, h("div", "row", field("Tile URL", url), field("Attribution", credit)));
}

const WEIGHTS = {
  watched: "A watched member",
  newly_watched: "Its first 2 min",
  breach: "A guarded load breaks a rule",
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
  const enable = () => controls.forEach((control) => (control.disabled = false));
  const bindings = {
    ...Object.fromEntries(inputs.map((input) => [input.name, asNumber(input)])),
    risk_zones: { read: chosen, write: showZones },
  };
  on("rules", signal, () => showZones(chosen()));
  const saveChanges = follow(signal, "/v1/priorities", bindings, enable);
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
