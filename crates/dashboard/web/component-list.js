/** The page that searches components. The node filters and sorts, and returns the first rows. */

/** @import { ComponentSummary, SearchResult, View } from "./types.js" */

import {
  createBadge,
  createBlock,
  createComponentLink,
  createElement,
  createSpan,
  createTable,
  updateChildren,
} from "./dom.js";
import { formatCount, formatDuration, formatQuantity } from "./format.js";

const ORDERS = {
  name: "By name",
  load: "Highest load",
  failures: "Most failures",
  queue: "Longest queue",
  traps: "Most traps",
  dead_letters: "Most dead letters",
  incarnation: "Most upgrades",
};

// The controls outlive the view, so that returning from a component keeps the search.
const queryInput = createElement("input", {
  type: "search",
  maxLength: 256,
  ariaLabel: "Search components",
  placeholder: "Search by name, ID, label, status or module hash",
});
const orderSelect = createElement(
  "select",
  { ariaLabel: "Order" },
  ...Object.entries(ORDERS).map(([value, title]) => createElement("option", { value }, title)),
);

/**
 * @param {ComponentSummary} summary
 * @returns {[state: string, details?: { reason: string }]}
 */
export function splitStatus({ status }) {
  return typeof status === "string" ? [status] : Object.entries(status)[0];
}

/** @param {ComponentSummary} summary */
export function createLabels({ labels }) {
  return Object.entries(labels).map(([key, value]) => createSpan("label", `${key}=${value}`));
}

/** @param {ComponentSummary} summary */
export function formatLoad({ activity }) {
  return formatQuantity(activity.recent_cpu_us_per_s, 1e4, "%");
}

/** @param {SearchResult} result */
function describeResult({ components, match_count, total_count, unavailable_shards, age_ms }) {
  const notes = [`${formatCount(match_count)} of ${formatCount(total_count)} components`];
  if (components.length < match_count) notes.push(`the first ${components.length} are shown`);
  notes.push(`listed ${formatCount(age_ms / 1000)} s ago`);
  const warning = unavailable_shards.length > 0 ? ` No answer from shards ${unavailable_shards.join(", ")}.` : "";
  return createBlock("muted", notes.join(" · "), createSpan("bad", warning));
}

/** @param {SearchResult} result */
function createResultTable({ components }) {
  return createTable(components, [
    [
      "Component",
      "",
      (row) => [createComponentLink(row.component, row.name), " ", createSpan("muted", row.name ? row.component : "")],
    ],
    ["Status", "", (row) => createBadge(splitStatus(row)[0])],
    ["Labels", "text", createLabels],
    ["Module", "code", (row) => row.module.slice(0, 12)],
    ["Incarnation", "number", (row) => formatCount(row.incarnation)],
    ["Deliveries", "number", (row) => formatCount(row.activity.delivery_count)],
    ["Failures", "number", (row) => formatCount(row.activity.failure_count)],
    ["CPU time", "number", (row) => formatDuration(row.activity.cpu_us)],
    ["Load", "number", formatLoad],
    ["Queued", "number", (row) => formatCount(row.queued_event_count)],
    ["Traps", "number", (row) => formatCount(row.trap_count)],
    ["Dead letters", "number", (row) => formatCount(row.dead_letter_count)],
  ]);
}

/**
 * @param {() => void} refresh Fetches the view's data at once.
 * @returns {View<SearchResult>}
 */
export function createComponentListView(refresh) {
  queryInput.oninput = orderSelect.onchange = refresh;
  const results = createBlock("stack");
  return {
    element: createBlock("stack", createBlock("toolbar", queryInput, orderSelect), results),
    refreshIntervalMs: 2000,
    getPath: () => `components?${new URLSearchParams({ query: queryInput.value, order: orderSelect.value })}`,
    render: (result) =>
      updateChildren(results, [describeResult(result), createBlock("panel", createResultTable(result))]),
  };
}
