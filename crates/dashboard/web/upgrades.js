/** The list of running and recent upgrades. */

/** @import { SweepCounts, Upgrade } from "./types.js" */

import { createBadge, createBlock, createComponentLink, createElement, createPanel, createSpan } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";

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

/** @param {Upgrade} upgrade */
function createUpgradeItem(upgrade) {
  const { component, name, module_name, record } = upgrade;
  const title = createSpan("title", createComponentLink(component, name), " ", createSpan("muted", module_name));
  const outcome =
    record.failure ??
    `incarnation ${record.incarnation - 1} → ${record.incarnation} · paused ${formatDuration(record.pause_us)}`;
  return createBlock(
    "upgrade",
    createBlock("spread", title, createBadge(getPhase(upgrade))),
    createBlock("muted small", `${formatTime(record.unix_time_us)} · ${outcome}`),
    createProgressBar(upgrade, "rejection_count", "Promises rejected"),
    createProgressBar(upgrade, "cleanup_count", "Entries swept"),
  );
}

/** @param {Upgrade[]} upgrades */
export function createUpgradePanel(upgrades) {
  const items = upgrades.length > 0 ? upgrades.map(createUpgradeItem) : [createBlock("empty", "No recent upgrades")];
  return createPanel("Upgrades", createBlock("upgrades", ...items));
}
