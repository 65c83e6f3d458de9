/** The page of one component. */

/** @import { ComponentDescription, Method, View } from "./types.js" */

import { createLabels, formatLoad, splitStatus } from "./component-list.js";
import {
  createBadge,
  createBlock,
  createComponentLink,
  createElement,
  createPanel,
  createTable,
  createTiles,
  updateChildren,
} from "./dom.js";
import { formatCount, formatDateTime, formatDuration } from "./format.js";

/** @param {ComponentDescription} description */
function createHeading({ name, details: { summary, manifest } }) {
  const [state, details] = splitStatus(summary);
  const facts = [summary.component, `${manifest.name} ${manifest.version}`, `incarnation ${summary.incarnation}`];
  const title = createElement("h1", {}, name ?? summary.component);
  return createBlock(
    "",
    createBlock("toolbar", title, createBadge(state), ...createLabels(summary)),
    createBlock("muted", facts.concat(details?.reason ?? []).join(" · ")),
  );
}

/** @param {ComponentDescription} description */
function createFigures({ details: { summary, tables } }) {
  return createTiles([
    [
      `Deliveries in ${formatDuration(summary.activity.measured_ms * 1000)}`,
      formatCount(summary.activity.delivery_count),
    ],
    ["Failures", formatCount(summary.activity.failure_count)],
    ["CPU time", formatDuration(summary.activity.cpu_us)],
    ["Load", formatLoad(summary)],
    ["Queued events", formatCount(summary.queued_event_count)],
    ["Traps", formatCount(summary.trap_count)],
    ["Dead letters", formatCount(summary.dead_letter_count), summary.dead_letter_count > 0 ? "bad" : ""],
    ["Decided promises", formatCount(tables.decided_promise_count)],
    ["Watchers", formatCount(tables.watcher_count)],
    ["Timers", formatCount(tables.timer_count)],
    ["Durable objects", formatCount(tables.durable_object_count)],
    ["Transient objects", formatCount(tables.transient_object_count)],
    ["Imports", formatCount(tables.import_count)],
    ["Collection entries", formatCount(tables.collection_entry_count)],
    ["Promises to reject", formatCount(summary.pending_rejection_count)],
    ["Entries to sweep", formatCount(summary.pending_cleanup_count)],
  ]);
}

/** @param {ComponentDescription} description */
function createHistoryTable({ details }) {
  return createTable(details.history.toReversed(), [
    ["Time", "", (record) => formatDateTime(record.unix_time_us)],
    ["Module", "code", (record) => record.module.slice(0, 12)],
    ["Outcome", "text", (record) => record.failure ?? `incarnation ${record.incarnation}`],
    ["Pause", "number", (record) => formatDuration(record.pause_us)],
  ]);
}

/** @param {Method} method */
function formatSignature({ name, parameters, result_type }) {
  return `${name}(${parameters.map(({ name, type_name }) => `${name}: ${type_name}`).join(", ")}) → ${result_type}`;
}

/** @param {ComponentDescription} description */
function createMethodTable({ details }) {
  const rows = details.manifest.kinds.flatMap((kind) => kind.methods.map((method) => ({ kind, method })));
  return createTable(rows, [
    ["Kind", "", ({ kind }) => kind.schema.name],
    ["Method", "code text", ({ method }) => formatSignature(method)],
  ]);
}

/** @param {ComponentDescription["watchers"][number]} watcher */
function describeAwaited({ promises, due_unix_us }) {
  if (promises.length === 0) return due_unix_us === null ? "a due timer" : `a timer at ${formatDateTime(due_unix_us)}`;
  return promises.map(({ promise, callee }) =>
    createBlock("", promise, ...(callee ? [" from ", createComponentLink(callee)] : [])),
  );
}

/** @param {ComponentDescription} description */
function createSections(description) {
  const watchers = createTable(description.watchers, [
    ["Handler", "code", (watcher) => watcher.handler],
    ["Awaits", "text", describeAwaited],
  ]);
  const deadLetters = createTable(description.dead_letters, [
    ["Sequence", "", (letter) => String(letter.sequence)],
    ["Time", "", (letter) => formatDateTime(letter.unix_time_us)],
    ["Cause", "text", (letter) => `${letter.entry_point}: ${letter.cause}`],
  ]);
  const logs = createTable(description.logs.toReversed(), [
    ["Time", "", (record) => formatDateTime(record.unix_time_us)],
    ["Level", "", (record) => record.level],
    ["Trace", "code", (record) => String(record.trace)],
    ["Message", "text", (record) => record.message],
  ]);
  return [
    createHeading(description),
    createFigures(description),
    createBlock(
      "columns",
      createPanel("History", createHistoryTable(description)),
      createPanel("Interface", createMethodTable(description)),
      createPanel("First watchers and timers", watchers),
      createPanel("Oldest dead letters", deadLetters),
    ),
    createPanel("Latest log records", logs),
  ];
}

/**
 * @param {string} component
 * @returns {View<ComponentDescription>}
 */
export function createComponentView(component) {
  const element = createBlock("stack");
  return {
    element,
    refreshIntervalMs: 3000,
    getPath: () => `components/${encodeURIComponent(component)}`,
    render: (description) => updateChildren(element, createSections(description)),
  };
}
