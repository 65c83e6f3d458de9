/** The JSON of the routes under /v1/dashboard, as far as the pages read it. */

export interface Sample {
  unix_time_us: number;
  p50_us: number | null;
  p99_us: number | null;
  call_rate: number | null;
  message_rate: number | null;
  rejection_rate: number | null;
  trap_rate: number | null;
  is_partial: boolean;
}

export interface ClusterNode {
  node: number;
  descriptor: { client_address: string; failure_domain: string };
  state: string;
  replica_count: number;
  leader_count: number | null;
  uptime_ms: number | null;
  rss_bytes: number | null;
  cpu_us_per_s: number | null;
  call_rate: number | null;
}

export interface Shard {
  summary: { shard: number; health: string; leader: number | null; replicas: number[]; waiting_for: string[] };
  is_dedicated: boolean;
  statistics: { queued_event_count: number; outbox_row_count: number; load_percent: number } | null;
  message_rate: number | null;
}

export interface UpgradeRecord {
  unix_time_us: number;
  module: string;
  incarnation: number;
  failure: string | null;
  pause_us: number | null;
  key: string | null;
}

export interface SweepCounts {
  rejection_count: number;
  cleanup_count: number;
}

export interface Upgrade {
  component: string;
  name: string | null;
  module_name: string;
  record: UpgradeRecord;
  total: SweepCounts;
  pending: SweepCounts;
  last_active_unix_us: number | null;
}

export interface Overview {
  unix_time_us: number;
  interval_ms: number;
  rollouts: RolloutSummary[] | null;
  problems: {
    counts: { suspended_count: number; trap_count: number; dead_letter_count: number };
    is_partial: boolean;
    age_ms: number;
  } | null;
  nodes: ClusterNode[];
  shards: Shard[];
  samples: Sample[];
  upgrades: Upgrade[];
}

export interface ComponentSummary {
  component: string;
  module: string;
  incarnation: number;
  status: "running" | Record<string, { reason: string }>;
  labels: Record<string, string>;
  queued_event_count: number;
  host: number;
  trap_count: number;
  incarnation_trap_count: number;
  dead_letter_count: number;
  pending_rejection_count: number;
  pending_cleanup_count: number;
  activity: {
    measured_ms: number;
    delivery_count: number;
    failure_count: number;
    cpu_us: number;
    recent_cpu_us_per_s: number;
  };
}

export interface SearchResult {
  total_count: number;
  match_count: number;
  components: (ComponentSummary & { name: string | null; module_name: string | null })[];
  page_length: number;
  unavailable_shards: number[];
  age_ms: number;
}

export interface Method {
  name: string;
  parameters: { name: string; type_name: string }[];
  result_type: string;
}

interface Page<Row> {
  rows: Row[];
  next: string | null;
}

export interface ComponentDescription {
  name: string | null;
  leader: number | null;
  details: {
    summary: ComponentSummary;
    manifest: { name: string; version: string; kinds: { schema: { name: string }; methods: Method[] }[] };
    history: UpgradeRecord[];
    recent_traps: { unix_time_us: number; incarnation: number; trace: number; entry_point: string; cause: string }[];
    tables: Record<string, number>;
  };
  logs: Page<{ unix_time_us: number; trace: number; level: string; message: string }>;
  dead_letters: Page<{ sequence: number; unix_time_us: number; entry_point: string; cause: string }>;
  watchers: Page<{
    handler: string;
    due_unix_us: number | null;
    promises: { promise: string; callee: string | null }[];
  }>;
}

export interface RolloutSummary {
  id: number;
  creation_unix_time_us: number;
  description: string;
  state: string;
  halt_reason: string | null;
  progress: Record<"target_count" | "upgraded_count" | "failed_count" | "skipped_count" | "stage_index", number>;
  stages: string[];
  rollback: number | null;
  rollback_of: number | null;
  soak_remaining_ms: number;
  awaited_shards: number[];
}

export interface RolloutList {
  rollouts: RolloutSummary[];
  total_count: number;
  page_length: number;
}

export interface MethodComparison {
  method: string;
  verdict: string;
  delivery_count: number;
  failure_count: number;
  cpu_ns: number;
  baseline_delivery_count: number;
  expected_failure_ppm: number;
  expected_cpu_ns: number;
}

export interface RolloutDescription {
  summary: RolloutSummary;
  trap_count: number;
  methods: MethodComparison[];
  targets: {
    target: { component: string; previous_module: string; module: string };
    name: string | null;
    outcome: string;
    cause: string | null;
    trap_count: number | null;
    runs_new_version: boolean | null;
  }[];
  page_length: number;
}

/** One page. `main.js` fetches its path periodically and passes the result to `render`. */
export interface View<Data> {
  element: HTMLElement;
  refreshIntervalMs: number;
  getPath(): string;
  /** Returns false if `data` is no newer than the previous. */
  render(data: Data): false | void;
}
