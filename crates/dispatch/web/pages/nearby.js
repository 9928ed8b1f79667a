// Who came near a vehicle or a place, by default in the time that a replay shows.

import { json, vehicleLink } from "../api.js";
import { button, field, fill, form, h, refuse, table, tableRow } from "../dom.js";
import { unproject } from "../map/canvas.js";
import { colour, disc } from "../map/layers.js";
import { clock, missing, number, span } from "../words.js";
import { timeInput } from "./fields.js";

const TIMEOUT_MS = 600_000;
const ROWS_MAX = 100;

/** @param {() => string} vehicle @param {import("./replay.js").Replay} replay */
export function nearbyPanel(vehicle, replay) {
  /** @type {Pair | null} */
  let place = null;
  const radius = h("input", {
    type: "number",
    min: "1",
    max: "5000",
    value: "100",
    required: true,
  });
  const ends = [0, 1].map(timeInput);
  const [hint, results] = [h("p", "hint"), h("div", "stack contacts")];
  /** @param {Pair | null} picked */
  const aim = (picked) => {
    place = picked;
    fill(
      hint,
      place
        ? ["Around the marked place. ", button("Around the vehicle", () => aim(null), "small")]
        : `Around ${vehicle()}. Or click a place on the map.`,
    );
    replay.map.redraw();
  };
  /** @param {Contact} contact */
  const row = ({ vehicle, first, last, together_s, nearest_m, nearest_at }) =>
    tableRow([
      [
        h("a", { href: vehicleLink(vehicle) }, vehicle),
        h("div", "quiet", `${clock(first)} to ${clock(last)}`),
      ],
      span(together_s * 1000),
      `${number(nearest_m)} m`,
      button("Replay", () => replay.add(vehicle, Date.parse(nearest_at)), "small"),
    ]);
  const search = async () => {
    const [lon, lat] = place ? unproject(place) : [];
    const [from, until] = [replay.from, replay.until].map((shown, index) =>
      Math.floor(Date.parse(ends[index].value) || shown),
    );
    if (from >= until) return refuse(ends[0], `This must be before ${clock(until)}.`);
    const around = place ? `${lat?.toFixed(4)}, ${lon?.toFixed(4)}` : vehicle();
    const asked = `Within ${radius.value} m of ${around}, from ${clock(from)} to ${clock(until)}:`;
    const query = {
      vehicle: place ? undefined : vehicle(),
      lat,
      lon,
      from,
      until,
      radius_m: radius.value,
    };
    /** @type {{contacts: Contact[], total: number, missing_share: number}} */
    const { contacts, total, missing_share } = await json("/v1/nearby", {
      query,
      timeoutMs: TIMEOUT_MS,
      isLogged: true,
    });
    const rows = h("tbody", {}, contacts.slice(0, ROWS_MAX).map(row));
    fill(
      results,
      h("p", "quiet", asked),
      missing_share > 0 && h("p", "problem", missing(missing_share)),
      total
        ? table(["Vehicle", "For", "Nearest", ""], rows)
        : h("p", "quiet", `Nobody ${missing_share ? "of the rest " : ""}came that near.`),
      total > ROWS_MAX &&
        h("p", "quiet", `${number(total - ROWS_MAX)} more were near for less long.`),
    );
  };
  const fields = form(
    "Find contacts",
    search,
    hint,
    field("Within (m)", radius),
    field("Near from", ends[0]),
    field("Near until", ends[1]),
    h("p", "hint", "An empty time is that of the replay's start or end."),
  );
  const element = h("details", { name: "map tool" }, h("summary", {}, "Who was near"));
  element.ontoggle = () => {
    element.append(fields, results);
    if (element.open) replay.map.onPick = aim;
    else if (replay.map.onPick === aim) replay.map.onPick = null;
    aim(null);
  };
  replay.map.layers.push((map) => place && disc(map, map.toScreen(place), 6, colour("accent")));
  return element;
}
