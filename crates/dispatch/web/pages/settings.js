// What only an admin may set: webhooks and the base map.

import { get, may, send } from "../api.js";
import {
  button,
  chip,
  field,
  fill,
  form,
  h,
  options,
  table,
  tableRow,
  tick,
  toast,
} from "../dom.js";
import { live, on, watch } from "../live.js";
import { baseMap } from "../map/tiles.js";
import { KINDS, number, plural } from "../words.js";

const REFRESH_MS = 2000;
/** A webhook that is working is often a slice or two behind, since its place is saved afterwards. */
const LAG_SLICES_OK = 3;

/** @param {string} name */
const webhookPath = (name) => `/v1/webhooks/${encodeURIComponent(name)}`;

/** @param {Webhook} webhook @param {() => void} refresh */
function webhookRow({ name, url, filter, lag_slices, delivered, problem, lost_slices }, refresh) {
  const remove = () =>
    confirm(`Delete the webhook ${name}?`) && send("DELETE", webhookPath(name)).then(refresh);
  const behind = `${plural(lag_slices, "slice")} behind`;
  const state = problem
    ? chip(`Failing, ${behind}`, "bad")
    : lag_slices > LAG_SLICES_OK
      ? chip(behind, "warn")
      : chip("Up to date", "good");
  const sends = [
    ...(filter.kinds.length ? filter.kinds : ["convoy", "route", "pace"]),
    ...filter.types,
    ...filter.zones.map((zone) => `in ${zone}`),
  ].join(", ");
  return tableRow([
    [name, h("div", "quiet", url), h("div", "quiet", sends)],
    [
      state,
      lost_slices > 0 && chip(`${plural(lost_slices, "slice")} lost to retention`, "bad"),
      h("div", "quiet", problem),
    ],
    number(delivered),
    button("Delete", remove, "small"),
  ]);
}

/** @param {AbortSignal} signal @param {(name: string) => boolean} isTaken @param {() => void} refresh */
function webhookForm(signal, isTaken, refresh) {
  const name = h("input", { required: true });
  const url = h("input", { required: true, type: "url", placeholder: "https://" });
  const [zone, secret] = [h("select"), h("p", { className: "hint secret", hidden: true })];
  const boxes = Object.keys(KINDS).map((value) =>
    h("input", { value, checked: value !== "stationary" && value !== "crowd" }),
  );
  on("rules", signal, () => {
    fill(
      zone,
      options([["", "Anywhere"]]),
      options(live.zones.map(({ properties }) => [properties.name, properties.name])),
    );
  });
  const add = async () => {
    const kinds = boxes.filter((box) => box.checked).map((box) => box.value);
    if (!kinds.length) throw new Error("Choose at least one kind.");
    if (isTaken(name.value) && !confirm(`Replace the webhook ${name.value}?`)) return;
    const filter = { kinds, zones: zone.value ? [zone.value] : [] };
    const answer = await send("PUT", webhookPath(name.value), { url: url.value, filter });
    fill(
      secret,
      `Give the receiver of ${name.value} this signing secret: `,
      h("code", {}, answer.secret),
    );
    [secret.hidden, name.value, url.value] = [false, "", ""];
    refresh();
  };
  const kinds = h(
    "div",
    "row",
    Object.values(KINDS).map((text, index) => tick(text, boxes[index])),
  );
  return [
    form(
      "Add webhook",
      add,
      h("div", "row", field("Name", name), field("URL", url), field("Zone", zone)),
      kinds,
    ),
    secret,
  ];
}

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
  const rows = h("tbody");
  const list = Object.assign(table(["Endpoint", "State", "Delivered", ""], rows), { hidden: true });
  /** @type {Webhook[]} */
  let webhooks = [];
  const load = async () => {
    ({ webhooks } = await get("/v1/webhooks"));
    list.hidden = !webhooks.length;
    fill(
      rows,
      webhooks.map((webhook) => webhookRow(webhook, refresh)),
    );
  };
  const refresh = watch(signal, () => Math.floor(performance.now() / REFRESH_MS), load);
  const isTaken = (/** @type {string} */ name) => webhooks.some((webhook) => webhook.name === name);
  /** @param {string} name @param {string} about @param {HTMLElement[]} content */
  const card = (name, about, content) =>
    h("section", "card stack", h("h1", {}, name), h("p", "quiet", about), content);
  const page = h(
    "div",
    "page",
    card(
      "Webhooks",
      "Signed messages, in order, when an incident starts, first becomes a convoy, and ends.",
      [list, ...webhookForm(signal, isTaken, refresh)],
    ),
    card("Base map", "Optional. The tile server learns which places dispatchers look at.", [
      baseMapForm(signal),
    ]),
  );
  main.append(page);
}
