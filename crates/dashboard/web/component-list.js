/** The page that searches components. The node filters and sorts, and returns one page. */

/** @import { ComponentSummary, SearchResult, View } from "./types.js" */

import {
  createBadge,
  createBlock,
  createComponentLink,
  createElement,
  createShardLink,
  createSpan,
  createTable,
  updateChildren,
} from "./dom.js";
import { formatCount, formatDuration, formatQuantity } from "./format.js";
import { createOffsetPager, formatLocation, getOffset, parseLocation, selectParameters } from "./location.js";

const ORDERS = {
  name: "By name",
  load: "Highest load",
  failures: "Most failures",
  queue: "Longest queue",
  traps: "Most traps",
  dead_letters: "Most dead letters",
  incarnation: "Most upgrades",
};

/**
 * @param {ComponentSummary} summary
 * @returns {[state: string, details?: { reason: string }]}
 */
export function splitStatus({ status }) {
  return typeof status === "string" ? [status] : Object.entries(status)[0];
}

/**
 * Whether `component` is the ID under which a shard keeps the dead letters that reached no component.
 * @param {string} component
 */
export function isShardRecord(component) {
  return component.endsWith(".0.0");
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
  if (components.length > 0 && components.length < match_count) {
    notes.push(`${formatCount(getOffset() + 1)} to ${formatCount(getOffset() + components.length)} are shown`);
  }
  notes.push(`listed ${formatCount(age_ms / 1000)} s ago`);
  const warning = unavailable_shards.length > 0 ? ` No answer from shards ${unavailable_shards.join(", ")}.` : "";
  const shard = parseLocation().parameters.get("shard");
  const link = createElement("a", { href: formatLocation({ shard: "", offset: "" }) }, "all shards");
  const scope = shard === null ? [] : [` · only shard ${shard}, instead of `, link];
  return createBlock("muted", notes.join(" · "), ...scope, createSpan("bad", warning));
}

/** @param {SearchResult["components"][number]} row */
function createModuleCell({ component, module, module_name }) {
  if (isShardRecord(component)) return "";
  return [`${module_name ?? ""} `, createElement("code", { className: "muted" }, module.slice(0, 12))];
}

/** @param {SearchResult} result */
function createResultTable({ components }) {
  return createTable(components, [
    [
      "Component",
      "",
      (row) => [createComponentLink(row.component, row.name), " ", createSpan("muted", row.name ? row.component : "")],
    ],
    [
      "Status",
      "",
      (row) => (isShardRecord(row.component) ? "dead letters of a shard" : createBadge(splitStatus(row)[0])),
    ],
    ["Labels", "text", createLabels],
    ["Shard", "", (row) => createShardLink(row.host)],
    ["Module", "", createModuleCell],
    ["Incarnation", "number", (row) => formatCount(row.incarnation)],
    ["Deliveries", "number", (row) => formatCount(row.activity.delivery_count)],
    ["Failures", "number", (row) => formatCount(row.activity.failure_count)],
    ["CPU time", "number", (row) => formatDuration(row.activity.cpu_us)],
    ["Load", "number", formatLoad],
    ["Queued", "number", (row) => formatCount(row.queued_event_count)],
    ["Traps", "number", (row) => formatCount(row.incarnation_trap_count)],
    ["Dead letters", "number", (row) => formatCount(row.dead_letter_count)],
  ]);
}

/**
 * @param {() => void} refresh Fetches the view's data at once.
 * @returns {View<SearchResult>}
 */
export function createComponentListView(refresh) {
  const queryInput = createElement("input", {
    type: "search",
    maxLength: 256,
    ariaLabel: "Search components",
    placeholder: "Search by name, ID, label, status, or a module's name or hash",
  });
  const orderSelect = createElement(
    "select",
    { ariaLabel: "Order" },
    ...Object.entries(ORDERS).map(([value, title]) => createElement("option", { value }, title)),
  );
  queryInput.oninput = orderSelect.onchange = () => {
    history.replaceState(null, "", formatLocation({ query: queryInput.value, order: orderSelect.value, offset: "" }));
    refresh();
  };
  const results = createBlock("stack");
  return {
    element: createBlock("stack", createBlock("toolbar", queryInput, orderSelect), results),
    refreshIntervalMs: 2000,
    getPath() {
      const parameters = selectParameters(["query", "order", "shard", "offset"]);
      const [query, order] = [parameters.get("query") ?? "", parameters.get("order") ?? "name"];
      // An assignment would move the cursor, or close the open list.
      if (queryInput.value !== query) queryInput.value = query;
      if (orderSelect.value !== order) orderSelect.value = order;
      return `components?${parameters}`;
    },
    render(result) {
      const pager = createOffsetPager(result.page_length, result.match_count);
      updateChildren(results, [describeResult(result), createBlock("panel", createResultTable(result), pager)]);
    },
  };
}
