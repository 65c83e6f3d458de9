/** The page with latency, throughput, upgrades, nodes and shards. */

/** @import { ClusterNode, Overview, Shard, View } from "./types.js" */
/** @import { Series } from "./chart.js" */

import { createChart, createLatencyAxis, createRateAxis } from "./chart.js";
import {
  createBadge,
  createBlock,
  createElement,
  createPanel,
  createShardLink,
  createSpan,
  createTable,
  createTiles,
  updateChildren,
} from "./dom.js";
import { formatCount, formatDuration, formatQuantity } from "./format.js";
import { createRolloutTable } from "./rollouts.js";
import { createUpgradePanel } from "./upgrades.js";

const MAX_RECENT_SCAN_AGE_MS = 10_000;
/** @type {Series[]} */
const LATENCY_SERIES = [
  { title: "p99", className: "primary", key: "p99_us" },
  { title: "p50", className: "secondary", key: "p50_us" },
];
/** @type {Series[]} */
const RATE_SERIES = [
  { title: "upgrade rejections", className: "tertiary", key: "rejection_rate" },
  { title: "traps", className: "alarm", key: "trap_rate" },
  { title: "messages", className: "primary", key: "message_rate" },
  { title: "client calls", className: "secondary", key: "call_rate" },
];

/** @param {ClusterNode} node */
const isReady = (node) => node.state === "ready";
/** @param {Shard} shard */
const isHealthy = (shard) => shard.summary.health === "healthy";

/**
 * @template Row
 * @param {Row[]} rows
 * @param {(row: Row) => boolean} isNormal
 */
function sortProblemsFirst(rows, isNormal) {
  return rows.toSorted((first, second) => Number(isNormal(first)) - Number(isNormal(second)));
}

/**
 * @param {number | null | undefined} sum
 * @param {boolean | undefined} isPartial Some shard has not answered, so `sum` is a lower bound.
 */
function formatSum(sum, isPartial) {
  if (!isPartial) return formatCount(sum);
  return sum ? `≥ ${formatCount(sum)}` : formatCount(null);
}

/** @param {Overview} overview */
function createSummary({ nodes, shards, samples, problems }) {
  const sample = samples.at(-1);
  const kernelShards = shards.filter((shard) => shard.summary.shard !== 0);
  const queueLengths = kernelShards.flatMap((shard) => shard.statistics?.queued_event_count ?? []);
  const queuedCount = queueLengths.reduce((sum, length) => sum + length, 0);
  const isPartial = queueLengths.length < kernelShards.length;
  /** @type {(title: string, count: number | undefined, parameter: string) => [string, string, string, string]} */
  const createProblemTile = (title, count, parameter) => [
    title,
    formatSum(count, isPartial || problems?.is_partial),
    count ? "bad" : "",
    `#/components?${parameter}`,
  ];
  return createTiles([
    ["Nodes ready", `${nodes.filter(isReady).length} / ${nodes.length}`, nodes.every(isReady) ? "good" : "bad"],
    [
      "Shards healthy",
      `${shards.filter(isHealthy).length} / ${shards.length}`,
      shards.every(isHealthy) ? "good" : "bad",
    ],
    ["Messages/s", formatSum(sample?.message_rate, sample?.is_partial)],
    ["Queued events", formatSum(queuedCount, isPartial), "", "#/components?order=queue"],
    ["Call latency p50", formatDuration(sample?.p50_us)],
    ["Call latency p99", formatDuration(sample?.p99_us)],
    createProblemTile("Suspended", problems?.counts.suspended_count, "query=suspended"),
    createProblemTile("Traps", problems?.counts.trap_count, "order=traps"),
    createProblemTile("Dead letters", problems?.counts.dead_letter_count, "order=dead_letters"),
  ]);
}

/**
 * A scan of many components is repeated only every few minutes.
 * @param {Overview} overview
 */
function describeScan({ problems }) {
  if (!problems || problems.age_ms < MAX_RECENT_SCAN_AGE_MS) return "";
  return createBlock(
    "muted small number",
    `Suspended, traps and dead letters as of ${formatCount(problems.age_ms / 1000)} s ago`,
  );
}

/** @param {ClusterNode[]} nodes */
function createNodeTable(nodes) {
  return createTable(sortProblemsFirst(nodes, isReady), [
    ["Node", "", (node) => String(node.node)],
    ["State", "", (node) => createBadge(node.state)],
    [
      "Address",
      "code",
      ({ descriptor: { client_address } }) =>
        createElement("a", { href: `https://${client_address}/dashboard` }, client_address),
    ],
    ["Leads", "number", (node) => `${formatCount(node.leader_count)} of ${node.replica_count}`],
    ["Calls/s", "number", (node) => formatCount(node.call_rate)],
    ["CPU", "number", (node) => formatQuantity(node.cpu_us_per_s, 1e4, "%")],
    ["Memory", "number", (node) => formatQuantity(node.rss_bytes, 1e6, " MB")],
    ["Uptime", "number", (node) => formatDuration(node.uptime_ms && node.uptime_ms * 1000)],
  ]);
}

/** @param {Shard} shard */
function describeShard({ summary, is_dedicated }) {
  const role = summary.shard === 0 ? " control" : is_dedicated ? " dedicated" : "";
  return [summary.shard === 0 ? "0" : createShardLink(summary.shard), createSpan("muted", role)];
}

/** @param {Shard} shard */
function describeHealth({ summary }) {
  return [createBadge(summary.health), ...summary.waiting_for.map((reason) => createBlock("muted small text", reason))];
}

/** @param {Shard[]} shards */
function createShardTable(shards) {
  return createTable(sortProblemsFirst(shards, isHealthy), [
    ["Shard", "", describeShard],
    ["Health", "", describeHealth],
    ["Leader", "", ({ summary }) => String(summary.leader ?? "none")],
    ["Replicas", "", ({ summary }) => summary.replicas.join(", ")],
    ["Messages/s", "number", (shard) => formatCount(shard.message_rate)],
    ["Load", "number", (shard) => formatQuantity(shard.statistics?.load_percent ?? null, 1, "%")],
    ["Queued", "number", (shard) => formatCount(shard.statistics?.queued_event_count)],
    ["Outbox", "number", (shard) => formatCount(shard.statistics?.outbox_row_count)],
  ]);
}

/** @param {Overview} overview */
function createSections(overview) {
  const charts = createBlock(
    "stack",
    createPanel("Call latency", createChart(overview, LATENCY_SERIES, createLatencyAxis, 210)),
    createPanel("Throughput per second", createChart(overview, RATE_SERIES, createRateAxis, 150)),
  );
  const rollouts = overview.rollouts ?? [];
  const nodes = createPanel("Nodes", createNodeTable(overview.nodes));
  const shards = createPanel("Shards", createShardTable(overview.shards));
  return [
    createBlock("summary", createSummary(overview), describeScan(overview)),
    ...(rollouts.length > 0 ? [createPanel("Rollouts", createRolloutTable(rollouts))] : []),
    createBlock("columns activity", charts, createUpgradePanel(overview.upgrades, rollouts)),
    createBlock("columns wide", nodes, shards),
  ];
}

/** @returns {View<Overview>} */
export function createOverviewView() {
  const element = createBlock("stack");
  let renderedTimeUs = 0;
  return {
    element,
    refreshIntervalMs: 1000,
    getPath: () => "overview",
    render(overview) {
      if (overview.unix_time_us === renderedTimeUs) return false;
      updateChildren(element, createSections(overview));
      [renderedTimeUs, this.refreshIntervalMs] = [overview.unix_time_us, overview.interval_ms];
    },
  };
}
