// The answers of a node, as far as the console reads them.

type Kind = "convoy" | "stationary" | "crowd" | "route" | "pace" | "silent" | "guard";
type Concern = "gathering" | "creeping" | "moving_crowd";
type State = "new" | "acknowledged" | "resolved";
type Section = "attention" | "acknowledged" | "standing" | "muted" | "resolved";
/** `[lon, lat]` in degrees, or a place on the map from 0 to 1 each way. */
type Pair = [number, number];
/** West, south, east and north. */
type Bounds = [number, number, number, number];
/** Draws a page into `main`. The signal ends whatever the page has started. */
type Page = (main: HTMLElement, signal: AbortSignal, argument: string) => void;

interface Contact {
  vehicle: string;
  first: string;
  last: string;
  together_s: number;
  nearest_m: number;
  nearest_at: string;
}

type Corridor = Pick<Plan, "route" | "width_m">;

interface Plan {
  vehicles: string[];
  tag: string | null;
  from: string;
  until: string | null;
  route: { coordinates: Pair[] } | null;
  width_m: number | null;
  stop_s_max: number | null;
  dark_s_max: number | null;
  stop_zones: string[];
  secure_zones: string[];
  forbidden_zones: string[];
  alarms: string[];
  note: string;
}

interface Charter {
  clock_speed: number;
  settings: { slice_ms: number; lateness_ms: number; duration_ms: number; gap_ms_max: number };
}

interface Pulse {
  revision: number;
  published: number;
  located: number;
  rules: number;
  attention: number;
  surfaced: number;
  marks: [slice: number, mark: number][];
  now_ms: number;
  charter: Charter;
  saved_per_s: number;
  saved_at_ms: number;
  late: number;
  problems: string[];
  nodes: string[];
}

interface Action {
  number: number;
  state: State;
  by: string;
  at: string;
  note: string;
  note_only?: true;
}

interface LogEntry {
  number: number;
  at: string;
  by: string;
  what: string;
  subject: string;
  detail: string;
  was: string;
  continues: boolean;
}

interface Motion {
  speed_kmh: number;
  heading_deg: number | null;
  length_m: number;
}

interface TrackAlarm {
  time_ms: number;
  alarm: string;
}

interface VehicleDetail {
  vehicle: string;
  tags: { owner: string; cargo: string; watched: boolean };
  watched_by?: "service" | "tenant";
  last_fix: { time: string; lat: number; lon: number } | null;
  unseen_since: string | null;
  motion: Motion | null;
  zones: string[];
}

interface Forming {
  count: number;
  convoys: { size: number; vehicles: string[]; watched: boolean; lat: number; lon: number }[];
}

interface Refused {
  at: string;
  status: string;
  reason: string;
}

interface Summary {
  id: string;
  kind: Kind;
  alert: boolean;
  state: State;
  muted: boolean;
  size: number;
  vehicles: string[];
  lat: number;
  lon: number;
  zones: string[];
  started: string;
  raised: string;
  raising: string;
  ended: string | null;
  reason: string | null;
  explanation: string | null;
  priority: number;
  reasons: { points: number; text: string }[];
  concern: Concern | null;
  since: string;
  split_off: boolean;
  motion: Motion | null;
  earlier: { id: string; raised: string }[];
  owners: string[];
  cargoes: string[];
  strangers?: number;
  raised_at: { lat: number; lon: number } | null;
  decision: Action | null;
  last_note: Action | null;
}

interface Names {
  count: number;
  names: string[];
}

type Happening =
  | { type: "started"; kind: Kind; size: number; from: Names }
  | { type: "changed"; kind: Kind; was: Kind; size: number; joined: Names; left: Names }
  | { type: "split"; into: string }
  | { type: "absorbed"; group: string }
  | { type: "alarm"; explanation: string }
  | { type: "ended"; reason: string; into: string | null };

interface Detail {
  summary: Summary;
  members: string[];
  timeline: { at: string; what: Happening; after_action?: number }[];
  abridged: boolean;
  actions: Action[];
  corridors?: { left: (Corridor & { plan: string })[]; withheld: boolean };
}

type Mark = [
  id: string,
  section: Section,
  kind: Kind,
  size: number,
  lat: number,
  lon: number,
  alert: boolean,
  concern: Concern | null,
];

interface Traffic {
  view: Bounds;
  total: number;
  dots: number[];
  named: [vehicle: string, time_ms: number][];
  missing_share: number;
  marks: Mark[];
}

interface Zone {
  properties: { name: string };
  geometry:
    { type: "Polygon"; coordinates: Pair[][] } | { type: "MultiPolygon"; coordinates: Pair[][][] };
}

interface Mute {
  id: string;
  zone: string | null;
  tag: string | null;
  vehicles: string[];
  alarms: string[];
  until: string;
  by: string;
  note: string;
}

interface ReplayFeature {
  properties:
    | { role: "incident"; from: string; until: string }
    | { role: "normal_path" }
    | { role: "doubtful_path" }
    | { role: "corridor" }
    | {
        role: "track";
        vehicle: string;
        times_ms: number[];
        alarms: TrackAlarm[];
        late_file_lost?: true;
      };
  geometry:
    { type: "Point"; coordinates: Pair } | { type: "LineString"; coordinates: Pair[] } | null;
}

interface NodeStatus {
  address: string;
  url: string;
  machine: string;
  up: boolean;
  draining: boolean;
  health: {
    ready: boolean;
    fixes: Record<string, number>;
    saved_per_s: number;
    memory_bytes: number;
    disk_free_bytes: number;
  };
}

interface Status {
  coordinator: string;
  problems: string[];
  nodes: NodeStatus[];
  replicas: { leader: string | null; wanted: string[]; current: string[]; vehicles: number }[];
  cells: {
    south: number;
    west: number;
    north: number;
    east: number;
    owner: string;
    share: number;
  }[];
  slices: { slice: number; close_to_alert_ms: number; attempts: number; events: number }[];
}

interface Webhook {
  name: string;
  url: string;
  filter: {
    types: string[];
    kinds: Kind[];
    zones: string[];
    every_change: boolean;
    tags: string[];
    min_priority: number;
    warnings: boolean;
  };
  has_ca: boolean;
  parallel: number;
  lag_slices: number;
  delivered: number;
  problem: string | null;
  test_problem: string | null;
  lost_slices: number;
}

interface TagsReplaced {
  watches: number;
  words: number;
  first: string[];
  digest: string;
}
