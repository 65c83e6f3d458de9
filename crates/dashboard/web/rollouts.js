/** The list of rollouts, and the page of one with its canaries. */

/** @import { MethodComparison, RolloutDescription, RolloutList, RolloutSummary, View } from "./types.js" */

import {
  createBadge,
  createBlock,
  createComponentLink,
  createElement,
  createPanel,
  createSpan,
  createTable,
  createTiles,
  updateChildren,
} from "./dom.js";
import { formatCount, formatDateTime, formatDuration, formatPercentage } from "./format.js";
import { createOffsetPager, selectParameters } from "./location.js";

/** @param {number} id */
export function createRolloutLink(id) {
  return createElement("a", { href: `#/rollouts/${id}` }, `rollout ${id}`);
}

/** @param {RolloutSummary} rollout */
function formatStage({ stages, progress }) {
  const index = Math.min(progress.stage_index, stages.length - 1);
  return `${index + 1} of ${stages.length} (${stages[index]})`;
}

/** @param {RolloutSummary} rollout */
function formatProgress({ progress }) {
  return `${formatCount(progress.upgraded_count)} / ${formatCount(progress.target_count)}`;
}

/**
 * Why it does not advance, and its rollback.
 * @param {RolloutSummary} rollout
 */
function createNotes({ state, halt_reason, soak_remaining_ms, awaited_shards, rollback, rollback_of }) {
  return [
    halt_reason ? createBlock("bad", halt_reason) : "",
    state === "soaking" ? createBlock("muted", `${formatDuration(soak_remaining_ms * 1000)} of the soak remain`) : "",
    awaited_shards.length > 0 ? createBlock("warning", `No answer from shards ${awaited_shards.join(", ")}`) : "",
    rollback === null ? "" : createBlock("muted", "Its rollback is ", createRolloutLink(rollback)),
    rollback_of === null ? "" : createBlock("muted", "The rollback of ", createRolloutLink(rollback_of)),
  ];
}

/** @param {RolloutSummary[]} rollouts */
export function createRolloutTable(rollouts) {
  return createTable(rollouts, [
    ["Rollout", "", (rollout) => createRolloutLink(rollout.id)],
    ["State", "", (rollout) => createBadge(rollout.state)],
    ["Started", "", (rollout) => formatDateTime(rollout.creation_unix_time_us)],
    ["Stage", "", formatStage],
    ["Upgraded", "number", formatProgress],
    ["Description", "text", (rollout) => [rollout.description, ...createNotes(rollout)]],
  ]);
}

/** @returns {View<RolloutList>} */
export function createRolloutListView() {
  const element = createBlock("stack");
  return {
    element,
    refreshIntervalMs: 2000,
    getPath: () => `rollouts?${selectParameters(["offset"])}`,
    render({ rollouts, page_length, total_count }) {
      updateChildren(element, [
        createPanel("Rollouts", createRolloutTable(rollouts), createOffsetPager(page_length, total_count)),
      ]);
    },
  };
}

/** @param {MethodComparison[]} methods */
function createMethodTable(methods) {
  /** @type {(method: MethodComparison, text: string) => string} */
  const formatBaseline = (method, text) => (method.baseline_delivery_count > 0 ? text : formatCount(null));
  return createTable(methods, [
    ["Method", "code", (method) => method.method],
    ["Verdict", "", (method) => createBadge(method.verdict.replaceAll("_", " "))],
    ["Deliveries", "number", (method) => formatCount(method.delivery_count)],
    ["Failures", "number", (method) => formatPercentage(method.failure_count / method.delivery_count)],
    [
      "Old version's failures",
      "number",
      (method) => formatBaseline(method, formatPercentage(method.expected_failure_ppm / 1e6)),
    ],
    ["CPU time", "number", (method) => formatDuration(method.cpu_ns / 1000)],
    [
      "Old version's CPU time",
      "number",
      (method) => formatBaseline(method, formatDuration(method.expected_cpu_ns / 1000)),
    ],
  ]);
}

/** @param {RolloutDescription["targets"]} targets */
function createTargetTable(targets) {
  return createTable(targets, [
    ["Component", "", ({ target, name }) => createComponentLink(target.component, name)],
    ["Outcome", "", ({ outcome }) => createBadge(outcome)],
    ["Module", "code", ({ target }) => `${target.previous_module.slice(0, 12)} → ${target.module.slice(0, 12)}`],
    ["New version's traps", "number", ({ trap_count }) => createSpan(trap_count ? "bad" : "", formatCount(trap_count))],
    ["Note", "text", (row) => row.cause ?? (row.runs_new_version === false ? "no longer runs this version" : "")],
  ]);
}

/** @param {RolloutDescription} description */
function createSections({ summary, trap_count, methods, targets, page_length }) {
  const { progress } = summary;
  return [
    createBlock(
      "",
      createBlock("toolbar", createElement("h1", {}, `Rollout ${summary.id}`), createBadge(summary.state)),
      createBlock("muted", `${summary.description} · started ${formatDateTime(summary.creation_unix_time_us)}`),
      ...createNotes(summary),
    ),
    createTiles([
      ["Stage", formatStage(summary)],
      ["Upgraded", formatProgress(summary)],
      ["Failed upgrades", formatCount(progress.failed_count), progress.failed_count > 0 ? "bad" : ""],
      ["Skipped", formatCount(progress.skipped_count)],
      ["Traps at the last check", formatCount(trap_count), trap_count > 0 ? "bad" : ""],
    ]),
    createPanel("Canaries' methods", createMethodTable(methods)),
    createPanel("Targets", createTargetTable(targets), createOffsetPager(page_length, progress.target_count)),
  ];
}

/**
 * @param {string} id
 * @returns {View<RolloutDescription>}
 */
export function createRolloutView(id) {
  const element = createBlock("stack");
  return {
    element,
    refreshIntervalMs: 2000,
    getPath: () => `rollouts/${encodeURIComponent(id)}?${selectParameters(["offset"])}`,
    render: (description) => updateChildren(element, createSections(description)),
  };
}
