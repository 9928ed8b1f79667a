// The webhooks: their progress, and a form that adds or edits one.

import { Refusal, amend, deleteAsShown, get, json, send } from "../api.js";
import {
  button,
  chip,
  draftAll,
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
import { Edit, asNumber, asText, asTick, valuesOf } from "../edit.js";
import { live, on, watch } from "../live.js";
import { KINDS, number, plural } from "../words.js";
import { nameInput, tagField } from "./fields.js";

const REFRESH_MS = 2000;
/** A webhook that is working is often a slice or two behind, since its place is saved afterwards. */
const LAG_SLICES_OK = 3;
const ALERT_KINDS = ["convoy", "route", "pace", "silent", "guard"];
/** A receiver has 15 s to answer. */
const TEST_TIMEOUT_MS = 25_000;

/** @param {string} name */
const webhookPath = (name) => `/v1/webhooks/${encodeURIComponent(name)}`;

/** The fields that change by themselves. Any other is one that admins have set. */
const PROGRESS = ["after", "lag_slices", "delivered", "problem", "test_problem", "lost_slices"];

/** @param {Webhook | undefined} webhook */
const setUp = (webhook) =>
  webhook && Object.entries(webhook).filter(([field]) => !PROGRESS.includes(field));

/** @param {Webhook} webhook @param {() => void} refresh @param {(name: string) => void} edit */
function webhookRow(webhook, refresh, edit) {
  const { name, url, filter, lag_slices, delivered, problem, test_problem, lost_slices } = webhook;
  const read = async () => setUp((await savedWebhooks()).find((it) => it.name === name));
  const remove = () =>
    deleteAsShown(webhookPath(name), `Delete the webhook ${name}?`, setUp(webhook), read).finally(
      refresh,
    );
  const test = async () => {
    const path = `${webhookPath(name)}/test`;
    const { problem } = await json(path, { method: "POST", timeoutMs: TEST_TIMEOUT_MS });
    refresh();
    toast(
      problem ? `The test failed: ${problem}` : `${name} took the test message`,
      Boolean(problem),
    );
  };
  const behind = `${plural(lag_slices, "slice")} behind`;
  const state = problem
    ? chip(`Failing, ${behind}`, "bad")
    : test_problem
      ? chip("Failed its test", "bad")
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
  const row = tableRow([
    [name, h("div", "quiet", url), h("div", "quiet", sends)],
    [
      state,
      lost_slices > 0 && chip(`${plural(lost_slices, "slice")} lost to retention`, "bad"),
      h("div", "quiet", problem || test_problem),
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
  // A row that looks the same is kept, and its buttons with it.
  row.dataset.key = JSON.stringify(setUp(webhook));
  return row;
}

/** @returns {Promise<Webhook[]>} */
const savedWebhooks = async () => (await get("/v1/webhooks")).webhooks;

/** A webhook as its form has it. @param {Webhook} webhook */
const flat = (webhook) => ({ ...webhook, ...webhook.filter });

/** The body of a request, from some of a form's values. @param {Record<string, any>} values */
const nested = ({ url, parallel, ...filter }) => ({ url, parallel, filter });

/** Ticks for the kinds. A webhook that names none gets all alerts. */
function kindsField() {
  const boxes = Object.keys(KINDS).map((value) => h("input", { value }));
  const ticked = () => boxes.filter((box) => box.checked).map((box) => box.value);
  let namesNone = true;
  /** @param {string[]} kinds */
  const write = (kinds) => {
    namesNone = !kinds.length;
    boxes.forEach((box) => (box.checked = (namesNone ? ALERT_KINDS : kinds).includes(box.value)));
  };
  const read = () =>
    namesNone && ticked().join() === ALERT_KINDS.join() ? [] : ticked().length ? ticked() : null;
  write([]);
  return {
    ticks: Object.values(KINDS).map((text, index) => tick(text, boxes[index])),
    read,
    write,
  };
}

/** Picks one zone, or keeps the several that a webhook has. @param {AbortSignal} signal */
function zonesField(signal) {
  const element = h("select");
  /** @type {string[]} */
  let saved = [];
  /** @returns {string[]} */
  const read = () => JSON.parse(element.value || "[]");
  /** @param {string[]} chosen */
  const show = (chosen) => {
    const lists = [[], saved, chosen, ...live.zones.map(({ properties }) => [properties.name])];
    const choices = new Map(lists.map((it) => [JSON.stringify(it), it.join(", ") || "Anywhere"]));
    fill(element, options([...choices]));
    element.value = JSON.stringify(chosen);
  };
  on("rules", signal, () => show(read()));
  return { element, read, write: (/** @type {string[]} */ zones) => show((saved = zones)) };
}

/** A field for each of a webhook's tags, and one if it has none. */
function tagsField() {
  const element = h("div", "stack");
  let fields = [tagField("")];
  /** @param {string[]} tags */
  const write = (tags) => {
    fields = (tags.length ? tags : [""]).map((it) =>
      tagField(it, tags.length > 1 ? "Remove" : undefined),
    );
    element.replaceChildren(...fields.map((it) => it.element));
  };
  write([]);
  return { element, read: () => fields.map((it) => it.read()).filter(Boolean), write };
}

/** The inputs of a webhook, but for its name. @param {AbortSignal} signal */
function webhookFields(signal) {
  const url = h("input", { required: true, type: "url", placeholder: "https://" });
  const parallel = h("input", { type: "number", min: "1", max: "64", required: true, value: "1" });
  const least = h("input", { type: "number", min: "0", required: true, value: "0" });
  const [kinds, zones, tags, warns] = [kindsField(), zonesField(signal), tagsField(), h("input")];
  const bindings = {
    url: asText(url),
    parallel: asNumber(parallel),
    kinds,
    zones,
    tags,
    min_priority: asNumber(least),
    warnings: asTick(warns),
  };
  /** @param {string} label @param {HTMLInputElement} name @param {() => Promise<unknown>} save */
  const formOf = (label, name, save) => {
    const submit = async () => {
      if (!kinds.read()) throw new Error("Choose at least one kind.");
      element.inert = true;
      await save().finally(() => (element.inert = false));
    };
    const element = form(
      label,
      submit,
      h("div", "row", field("Name", name), field("URL", url), field("Messages at once", parallel)),
      h(
        "div",
        "row",
        field("Zone", zones.element),
        field("With", tags.element),
        field("Least priority", least),
      ),
      h("div", "row wrap", kinds.ticks, tick("Early warnings", warns)),
    );
    return element;
  };
  return { bindings, formOf };
}

/** @param {AbortSignal} signal @param {(name: string, secret: string) => void} onAdded */
function addingForm(signal, onAdded) {
  const [input, { bindings, formOf }] = [nameInput(), webhookFields(signal)];
  const element = formOf("Add webhook", input, async () => {
    const [name, body] = [input.value.trim(), nested(valuesOf(bindings))];
    const answer = await amend(async () => {
      if ((await savedWebhooks()).some((webhook) => webhook.name === name))
        throw new Error(`There is a webhook named ${name}. Edit that, or choose another name.`);
      return ["PUT", webhookPath(name), body];
    }, [name, body]);
    // The answer that had the secret may have been lost.
    const { secret } = answer ?? (await send("PATCH", webhookPath(name), {}));
    forget();
    onAdded(name, secret);
  });
  const forget = draftAll("webhook", element, { name: asText(input), ...bindings });
  return element;
}

/** @param {AbortSignal} signal @param {Webhook} old @param {() => void} onClosed */
function editingForm(signal, old, onClosed) {
  const [{ name }, { bindings, formOf }] = [old, webhookFields(signal)];
  const edit = new Edit(bindings, async () => {
    const saved = (await savedWebhooks()).find((webhook) => webhook.name === name);
    if (!saved) throw new Refusal(404, `Not saved: a colleague has deleted ${name}.`);
    return flat(saved);
  });
  edit.take(flat(old));
  const load = () =>
    edit.load().catch((error) => {
      if (!(error instanceof Refusal && error.status === 404)) throw error;
    });
  watch(signal, (pulse) => pulse.rules, load);
  const element = formOf("Save webhook", h("input", { value: name, readOnly: true }), async () => {
    await edit.save((edited) => ["PATCH", webhookPath(name), nested(edited)]);
    toast(`Saved ${name}`);
    onClosed();
  });
  element.lastElementChild?.append(button("Cancel", onClosed));
  return element;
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
  let formLife = new AbortController();
  signal.addEventListener("abort", () => formLife.abort());
  const close = () => {
    refresh();
    edit();
  };
  /** @param {string} name @param {string} signing */
  const showSecret = (name, signing) => {
    [secret.hidden, secretOf] = [false, name];
    fill(secret, `Give the receiver of ${name} this signing secret: `, h("code", {}, signing));
    close();
  };
  /** Shows the form for a webhook, or for a new one. @param {string} [edited] */
  const edit = (edited) => {
    if (signal.aborted) return;
    formLife.abort();
    formLife = new AbortController();
    const old = webhooks.find((webhook) => webhook.name === edited);
    const element = old
      ? editingForm(formLife.signal, old, close)
      : addingForm(formLife.signal, showSecret);
    const isShown = editor.isConnected;
    editor.replaceChildren(element);
    if (old || isShown) element.querySelector("input")?.focus({ preventScroll: !old });
  };
  const load = async () => {
    const shownBefore = secretOf;
    webhooks = await savedWebhooks();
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
