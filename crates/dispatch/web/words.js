// Numbers, times and incidents in words.

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const timeOfDay = new Intl.DateTimeFormat(undefined, { timeStyle: "medium", hourCycle: "h23" });
const day = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });

/** @param {number} value */
export const number = (value) => whole.format(value);

/** @param {number} count @param {string} noun */
export const plural = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

/** What a read has left out, if anything. @param {number} share */
export const missing = (share) =>
  share > 0
    ? `${Math.max(1, Math.round(share * 100))}% of the fleet is missing here, since some machines are down.`
    : "";

/** A time in the browser's zone, with its day unless that is today. @param {string | number} time */
export function clock(time) {
  const date = new Date(time);
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? timeOfDay.format(date) : `${day.format(date)}, ${timeOfDay.format(date)}`;
}

/** An alert's explanation or a mute's terms, with their times like all others. @param {string} text */
export const explained = (text) =>
  text.replace(/(?<= of |, until )\d{4}-\d\d-\d\dT[\d:.]+Z/g, (it) =>
    Date.parse(it) ? clock(it) : it,
  );

/** @param {number} ms */
export function span(ms) {
  const minutes = Math.floor(ms / 60_000);
  if (minutes < 1) return `${Math.max(0, Math.floor(ms / 1000))} s`;
  if (minutes < 60) return `${minutes} min`;
  if (minutes < 48 * 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return plural(Math.floor(minutes / 1440), "day");
}

/** @param {number} count */
export const bytes = (count) =>
  count < 2 ** 30 ? `${number(count / 2 ** 20)} MiB` : `${(count / 2 ** 30).toFixed(1)} GiB`;

/** @param {string[]} names @param {number} count */
export function some(names, count) {
  if (count && !names.length) return plural(count, "vehicle");
  return (
    names.join(", ") + (count > names.length ? ` and ${number(count - names.length)} more` : "")
  );
}

/** @type {Record<Kind, string>} */
export const KINDS = {
  convoy: "Convoy",
  route: "Unusual route",
  pace: "Unusual pace",
  silent: "Gone silent",
  guard: "Guarded load",
  stationary: "Standing group",
  crowd: "Crowd",
};

/** @type {Record<string, string>} */
const REASONS = {
  detour: "Off its route",
  switch: "Switched route",
  unobserved: "Unexplained gap",
  slow: "Unusually slow",
  fast: "Unusually fast",
  halt: "Unexpected stop",
  corridor: "Off its plan",
  stop: "Stands too long",
  exit: "Left a secure zone",
  entry: "In a forbidden zone",
  dark: "Gone dark",
  frozen: "Position frozen",
  leap: "Position leapt",
  tail: "Being followed",
  alarm: "Tracker alarm",
};

/** @type {Record<Concern, string>} */
const CONCERNS = {
  gathering: "Gathering",
  creeping: "Creeping group",
  moving_crowd: "Moving crowd",
};
const COMPASS = "north north-east east south-east south south-west west north-west".split(" ");

/** @param {Motion} motion */
export const motionWords = ({ speed_kmh, heading_deg, length_m }) => [
  heading_deg === null
    ? "standing"
    : `${speed_kmh} km/h ${COMPASS[Math.round(heading_deg / 45) % 8]}`,
  ...(length_m ? [`${number(length_m)} m long`] : []),
];

/** How it moves, and since when. @param {Summary} incident */
export function facts({ kind, motion, since, split_off }) {
  const moves = motion ? motionWords(motion) : [];
  // A lone vehicle's motion is its latest, and not that with which its alert began.
  if (isOfOneVehicle(kind))
    return [`since ${clock(since)}`, ...moves.map((it) => `last seen: ${it}`)];
  return [...moves, `together since ${clock(since)}${split_off ? " or earlier" : ""}`];
}

/** @param {Kind} kind */
const isOfOneVehicle = (kind) => ["route", "pace", "silent", "guard"].includes(kind);

/** What it is, without a vehicle's name. @param {Pick<Summary, "kind" | "alert" | "size" | "concern">} incident */
export function sort({ kind, alert, size, concern }) {
  if (isOfOneVehicle(kind)) return KINDS[kind];
  if (concern && kind !== "convoy") return `${CONCERNS[concern]} of ${number(size)}`;
  return `${alert && kind === "stationary" ? "Stopped convoy" : KINDS[kind]} of ${number(size)}`;
}

/** @param {Summary} incident */
export function title(incident) {
  const { kind, reason, vehicles } = incident;
  if (!isOfOneVehicle(kind)) return sort(incident);
  return `${REASONS[reason ?? ""] ?? KINDS[kind]}: ${vehicles[0]}`;
}

/** @param {Summary} incident */
export const look = ({ kind, alert }) => (alert && kind === "stationary" ? "stopped" : kind);

/** @param {{zones: string[], lat: number, lon: number}} place */
export const whereabouts = ({ zones, lat, lon }) => {
  if (lat === 0 && lon === 0) return "Place unknown";
  return zones.length ? `In ${zones.join(", ")}` : `${lat.toFixed(4)}, ${lon.toFixed(4)}`;
};

/** @type {Record<State, string>} */
export const DEEDS = { new: "Reopened", acknowledged: "Acknowledged", resolved: "Resolved" };
