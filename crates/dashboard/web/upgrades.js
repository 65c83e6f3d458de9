/** The list of running and recent upgrades. */

/** @import { RolloutSummary, SweepCounts, Upgrade } from "./types.js" */

import { createBadge, createBlock, createComponentLink, createElement, createPanel, createSpan } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";
import { createRolloutLink } from "./rollouts.js";

/** @param {Upgrade} upgrade */
function getPhase({ record, pending }) {
  if (record.failure !== null) return "failed";
  if (pending.rejection_count > 0) return "rejecting";
  return pending.cleanup_count > 0 ? "sweeping" : "complete";
}

/**
 * @param {Upgrade} upgrade
 * @param {keyof SweepCounts} key
 * @param {string} title
 */
function createProgressBar({ total, pending }, key, title) {
  const max = total[key];
  if (max === 0) return "";
  const value = Math.max(0, max - pending[key]);
  const counts = createSpan("number", `${formatCount(value)} / ${formatCount(max)}`);
  const bar = createElement("progress", { className: key, max, value, ariaLabel: title });
  return createBlock("progress", createBlock("spread", createSpan("muted", title), counts), bar);
}

/**
 * @param {Upgrade} upgrade
 * @param {RolloutSummary[]} rollouts
 */
function createUpgradeItem(upgrade, rollouts) {
  const { component, name, module_name, record } = upgrade;
  const rolloutId = Number(record.key?.match(/^rollout (\d+) /)?.[1]);
  const [phase, rolloutState] = [getPhase(upgrade), rollouts.find(({ id }) => id === rolloutId)?.state];
  // The rollout decides whether a finished upgrade has succeeded.
  const state = phase === "complete" && rolloutId ? (rolloutState ?? "upgraded") : phase;
  const title = createSpan("title", createComponentLink(component, name), " ", createSpan("muted", module_name));
  const outcome =
    record.failure ??
    `incarnation ${record.incarnation - 1} → ${record.incarnation} · paused ${formatDuration(record.pause_us)}`;
  return createBlock(
    "upgrade",
    createBlock("spread", title, createBadge(state)),
    createBlock(
      "muted small",
      `${formatTime(record.unix_time_us)} · ${outcome}`,
      ...(rolloutId ? [" · ", createRolloutLink(rolloutId)] : []),
    ),
    createProgressBar(upgrade, "rejection_count", "Promises rejected"),
    createProgressBar(upgrade, "cleanup_count", "Entries swept"),
  );
}

/**
 * @param {Upgrade[]} upgrades
 * @param {RolloutSummary[]} rollouts
 */
export function createUpgradePanel(upgrades, rollouts) {
  const items =
    upgrades.length > 0
      ? upgrades.map((upgrade) => createUpgradeItem(upgrade, rollouts))
      : [createBlock("empty", "No recent upgrades")];
  return createPanel("Upgrades", createBlock("upgrades", ...items));
}
