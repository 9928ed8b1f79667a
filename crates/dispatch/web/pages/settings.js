// What only an admin may set: webhooks and the base map.

import { get, may, send } from "../api.js";
import { field, form, h, toast } from "../dom.js";
import { watch } from "../live.js";
import { baseMap } from "../map/tiles.js";
import { webhookSettings } from "./webhooks.js";

/** @param {AbortSignal} signal */
function baseMapForm(signal) {
  const url = h("input", { placeholder: "https://tiles.example/{z}/{x}/{y}.png" });
  const credit = h("input");
  const load = async () => {
    const saved = await get("/console/settings");
    url.value ||= saved.tile_url;
    credit.value ||= saved.attribution;
  };
  watch(signal, () => "once", load);
  const save = async () => {
    const settings = { tile_url: url.value.trim(), attribution: credit.value };
    await send("PUT", "/console/settings", settings);
    Object.assign(baseMap, settings);
    toast("Saved. Other consoles get it when they are reloaded.");
  };
  return form("Save", save, h("div", "row", field("Tile URL", url), field("Attribution", credit)));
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
    card("Base map", "Optional. The tile server learns which places dispatchers look at.", [
      baseMapForm(signal),
    ]),
  );
  main.append(page);
}
