// The webhooks: their progress, and a form that adds or edits one.

import { amend, changedFields, differing, get, json, send } from "../api.js";
import {
  button,
  chip,
  draft,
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
import { KINDS, number, plural } from "../words.js";
import { tagField } from "./fields.js";

const REFRESH_MS = 2000;
/** A webhook that is working is often a slice or two behind, since its place is saved afterwards. */
const LAG_SLICES_OK = 3;
const ALERT_KINDS = ["convoy", "route", "pace", "silent"];
/** A receiver has 15 s to answer. */
const TEST_TIMEOUT_MS = 25_000;

/** @param {string} name */
const webhookPath = (name) => `/v1/webhooks/${encodeURIComponent(name)}`;

/** @param {Webhook} webhook @param {() => void} refresh @param {(name: string) => void} edit */
function webhookRow(webhook, refresh, edit) {
  const { name, url, filter, lag_slices, delivered, problem, lost_slices } = webhook;
  const remove = () =>
    confirm(`Delete the webhook ${name}?`) && send("DELETE", webhookPath(name)).then(refresh);
  const test = async () => {
    const path = `${webhookPath(name)}/test`;
    const { problem } = await json(path, { method: "POST", timeoutMs: TEST_TIMEOUT_MS });
    toast(
      problem ? `The test failed: ${problem}` : `${name} took the test message`,
      Boolean(problem),
    );
  };
  const behind = `${plural(lag_slices, "slice")} behind`;
  const state = problem
    ? chip(`Failing, ${behind}`, "bad")
    : lag_slices > LAG_SLICES_OK
      ? chip(behind, "warn")
      : chip("Up to date", "good");
  const sends = [
    ...(filter.kinds.length ? filter.kinds : ["all alerts"]),
    ...filter.types,
    ...filter.tags,
    ...(filter.warnings ? ["early warnings"] : []),
    ...(filter.min_priority ? [`priority ${filter.min_priority} or more`] : []),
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
    h(
      "div",
      "row wrap end",
      button("Test", test, "small"),
      button("Edit", () => edit(name), "small"),
      button("Delete", remove, "small"),
    ),
  ]);
}

/** The inputs for a filter. @param {AbortSignal} signal @param {Partial<Webhook["filter"]>} old */
function filterFields(
  signal,
  { kinds = [], zones = [], tags = [], min_priority = 0, warnings = false },
) {
  const [zone, tag] = [h("select"), tagField(tags[0] ?? "")];
  const warns = h("input", { checked: warnings });
  const least = h("input", { type: "number", min: "0", required: true, value: `${min_priority}` });
  const boxes = Object.keys(KINDS).map((value) =>
    h("input", { value, checked: (kinds.length ? kinds : ALERT_KINDS).some((it) => it === value) }),
  );
  on("rules", signal, () => {
    const chosen = zone.options.length ? zone.value : JSON.stringify(zones);
    const lists = [[], zones, ...live.zones.map(({ properties }) => [properties.name])];
    const choices = new Map(lists.map((it) => [JSON.stringify(it), it.join(", ") || "Anywhere"]));
    fill(zone, options([...choices]));
    zone.value = chosen;
  });
  const read = () => {
    const ticked = boxes.filter((box) => box.checked).map((box) => box.value);
    if (!ticked.length) throw new Error("Choose at least one kind.");
    const isDefault = !kinds.length && ticked.join() === ALERT_KINDS.join();
    return {
      kinds: isDefault ? [] : ticked,
      zones: JSON.parse(zone.value),
      tags: tag.read() === (tags[0] ?? "") ? tags : [tag.read()].filter(Boolean),
      min_priority: least.valueAsNumber,
      warnings: warns.checked,
    };
  };
  const ticks = Object.values(KINDS).map((text, index) => tick(text, boxes[index]));
  const inputs = [field("Zone", zone), field("With", tag.element), field("Least priority", least)];
  return {
    read,
    fields: [h("div", "row", inputs), h("div", "row wrap", ticks, tick("Early warnings", warns))],
  };
}

/**
 * An edit changes only what its user has changed.
 * @param {AbortSignal} signal @param {Webhook | undefined} old
 * @param {(name: string, shown: object, typed: object) => Promise<() => void>} save gives what to do next
 */
function webhookForm(signal, old, save) {
  const name = h("input", { required: true, value: old?.name ?? "", readOnly: Boolean(old) });
  const url = h("input", { required: true, type: "url", placeholder: "https://" });
  url.value = old?.url ?? "";
  const drafts = old ? [] : [draft("webhook-name", name), draft("webhook-url", url)];
  const parallel = h("input", { type: "number", min: "1", max: "64", required: true });
  parallel.valueAsNumber = old?.parallel ?? 1;
  const filter = filterFields(signal, old?.filter ?? {});
  const typed = () => ({ url: url.value, parallel: parallel.valueAsNumber, ...filter.read() });
  const shown = old ? { ...old, ...old.filter } : {};
  const untouched = old ? typed() : {};
  const submit = async () => {
    // The form may put a filter's lists in another order.
    const values = differing(typed(), untouched);
    element.inert = true;
    const show = await save(name.value.trim(), shown, values).finally(
      () => (element.inert = false),
    );
    drafts.forEach((it) => Object.assign(it, { value: "" }).dispatchEvent(new Event("input")));
    show();
  };
  const element = form(
    old ? "Save webhook" : "Add webhook",
    submit,
    h("div", "row", field("Name", name), field("URL", url), field("Messages at once", parallel)),
    filter.fields,
  );
  return element;
}

/**
 * The request that adds a webhook, or changes some of its fields.
 * @param {string} name @param {object | undefined} shown none, if it is new @param {object} typed
 * @returns {Promise<[string, string, object]>}
 */
async function saving(name, shown, typed) {
  /** @type {{webhooks: Webhook[]}} */
  const { webhooks } = await get("/v1/webhooks");
  const saved = webhooks.find((webhook) => webhook.name === name);
  if (saved && !shown)
    throw new Error(`There is a webhook named ${name}. Edit that, or choose another name.`);
  if (shown && !saved) throw new Error(`Not saved: a colleague has deleted ${name}.`);
  const { url, parallel, ...filter } = changedFields(shown ?? {}, typed, {
    ...saved,
    ...saved?.filter,
  });
  return [shown ? "PATCH" : "PUT", webhookPath(name), { url, parallel, filter }];
}

/** @param {AbortSignal} signal */
export function webhookSettings(signal) {
  const [rows, editor] = [h("tbody"), h("div")];
  const secret = h("p", { className: "hint secret", hidden: true });
  const list = Object.assign(table(["Endpoint", "State", "Delivered", ""], rows, "webhooks"), {
    hidden: true,
  });
  /** @type {Webhook[]} */
  let webhooks = [];
  /** The webhook whose secret is shown. */
  let secretOf = "";
  /** Shows the form for a webhook, or for a new one. @param {string} [edited] */
  const edit = (edited) => {
    const old = webhooks.find((webhook) => webhook.name === edited);
    const element = webhookForm(signal, old, async (name, shown, typed) => {
      const answer = await amend(() => saving(name, old && shown, typed));
      // The answer that had the secret may have been lost.
      const signing = old ? "" : (answer ?? (await send("PATCH", webhookPath(name), {}))).secret;
      secretOf = name;
      const code = h("code", {}, signing);
      fill(secret, `Give the receiver of ${name} this signing secret: `, code);
      secret.hidden = Boolean(old);
      if (old) toast(`Saved ${name}`);
      refresh();
      return () => edit();
    });
    if (old) element.lastElementChild?.append(button("Cancel", () => edit()));
    const isShown = editor.isConnected;
    editor.replaceChildren(element);
    if (old || isShown) element.querySelector("input")?.focus({ preventScroll: !old });
  };
  const load = async () => {
    const shownBefore = secretOf;
    ({ webhooks } = await get("/v1/webhooks"));
    if (secretOf === shownBefore && !webhooks.some(({ name }) => name === secretOf)) {
      [secret.hidden, secretOf] = [true, ""];
      fill(secret);
    }
    list.hidden = !webhooks.length;
    fill(
      rows,
      webhooks.map((webhook) => webhookRow(webhook, refresh, edit)),
    );
  };
  const refresh = watch(signal, () => Math.floor(performance.now() / REFRESH_MS), load);
  edit();
  return [list, editor, secret];
}
