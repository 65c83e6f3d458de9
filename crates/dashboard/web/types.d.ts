/** The JSON of the routes under /v1/dashboard, as far as the pages read it. */

export interface Sample {
  unix_time_us: number;
  p50_us: number | null;
  p99_us: number | null;
  call_rate: number;
  message_rate: number;
  rejection_rate: number;
}

export interface ClusterNode {
  node: number;
  descriptor: { client_address: string; failure_domain: string };
  state: string;
  replica_count: number;
  leader_count: number;
  uptime_ms: number | null;
  rss_bytes: number | null;
  cpu_us_per_s: number | null;
  call_rate: number | null;
}

export interface Shard {
  summary: { shard: number; health: string; leader: number | null; replicas: number[]; waiting_for: string[] };
  is_dedicated: boolean;
  statistics: { queued_event_count: number; outbox_row_count: number } | null;
  message_rate: number | null;
}

export interface UpgradeRecord {
  unix_time_us: number;
  module: string;
  incarnation: number;
  failure: string | null;
  pause_us: number | null;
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
  trap_count: number;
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
  components: (ComponentSummary & { name: string | null })[];
  unavailable_shards: number[];
  age_ms: number;
}

export interface Method {
  name: string;
  parameters: { name: string; type_name: string }[];
  result_type: string;
}

export interface ComponentDescription {
  name: string | null;
  details: {
    summary: ComponentSummary;
    manifest: { name: string; version: string; kinds: { schema: { name: string }; methods: Method[] }[] };
    history: UpgradeRecord[];
    tables: Record<string, number>;
  };
  logs: { unix_time_us: number; trace: number; level: string; message: string }[];
  dead_letters: { sequence: number; unix_time_us: number; entry_point: string; cause: string }[];
  watchers: { handler: string; due_unix_us: number | null; promises: { promise: string; callee: string | null }[] }[];
}

/** One page. `main.js` fetches its path periodically and passes the result to `render`. */
export interface View<Data> {
  element: HTMLElement;
  refreshIntervalMs: number;
  getPath(): string;
  render(data: Data): void;
}
