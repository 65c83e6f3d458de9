/** The page of one component. */

/** @import { ComponentDescription, Method, View } from "./types.js" */

import { createLabels, formatLoad, isShardRecord, splitStatus } from "./component-list.js";
import {
  createBadge,
  createBlock,
  createComponentLink,
  createElement,
  createPanel,
  createShardLink,
  createTable,
  createTiles,
  updateChildren,
} from "./dom.js";
import { formatCount, formatDateTime, formatDuration } from "./format.js";
import { createPager, parseLocation, selectParameters } from "./location.js";

/** @param {ComponentDescription} description */
function createHeading({ name, leader, details: { summary, manifest } }) {
  const [state, details] = splitStatus(summary);
  const facts = [summary.component, `${manifest.name} ${manifest.version}`, `incarnation ${summary.incarnation}`];
  const title = createElement("h1", {}, name ?? summary.component);
  return createBlock(
    "",
    createBlock("toolbar", title, createBadge(state), ...createLabels(summary)),
    createBlock("muted", facts.concat(details?.reason ?? []).join(" · ")),
    createBlock(
      "muted",
      "In shard ",
      createShardLink(summary.host),
      leader === null ? "" : `, which node ${leader} leads`,
    ),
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
    [
      "Traps of this version",
      formatCount(summary.incarnation_trap_count),
      summary.incarnation_trap_count > 0 ? "bad" : "",
    ],
    ["Traps of earlier versions", formatCount(summary.trap_count - summary.incarnation_trap_count)],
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

/** @param {ComponentDescription["watchers"]["rows"][number]} watcher */
function describeAwaited({ promises, due_unix_us }) {
  if (promises.length === 0) return due_unix_us === null ? "a due timer" : `a timer at ${formatDateTime(due_unix_us)}`;
  return promises.map(({ promise, callee }) =>
    createBlock("", promise, ...(callee ? [" from ", createComponentLink(callee)] : [])),
  );
}

/**
 * @param {string} name The parameter that says where the page begins.
 * @param {{ next: string | null }} page
 */
function createListPager(name, { next }) {
  return createPager(name, [
    ["First page", parseLocation().parameters.has(name) ? "" : null],
    ["Next page", next],
  ]);
}

/** @param {ComponentDescription} description */
function createTrapTable({ details }) {
  return createTable(details.recent_traps.toReversed(), [
    ["Time", "", (trap) => formatDateTime(trap.unix_time_us)],
    ["Incarnation", "", (trap) => String(trap.incarnation)],
    ["Trace", "code", (trap) => String(trap.trace)],
    ["Cause", "text", (trap) => `${trap.entry_point}: ${trap.cause}`],
  ]);
}

/** @param {ComponentDescription} description */
function createSections(description) {
  const watchers = createTable(description.watchers.rows, [
    ["Handler", "code", (watcher) => watcher.handler],
    ["Awaits", "text", describeAwaited],
  ]);
  const deadLetters = createTable(description.dead_letters.rows, [
    ["Sequence", "", (letter) => String(letter.sequence)],
    ["Time", "", (letter) => formatDateTime(letter.unix_time_us)],
    ["Cause", "text", (letter) => `${letter.entry_point}: ${letter.cause}`],
  ]);
  const logs = createTable(description.logs.rows, [
    ["Time", "", (record) => formatDateTime(record.unix_time_us)],
    ["Level", "", (record) => record.level],
    ["Trace", "code", (record) => String(record.trace)],
    ["Message", "text", (record) => record.message],
  ]);
  const letterPanel = createPanel(
    "Oldest dead letters",
    deadLetters,
    createListPager("letters_after", description.dead_letters),
  );
  const { component, host } = description.details.summary;
  if (isShardRecord(component)) {
    const explanation = `These reached no component. The command line lists them under ${component}.`;
    return [createElement("h1", {}, `Dead letters of shard ${host}`), createBlock("muted", explanation), letterPanel];
  }
  const hasTraps = description.details.recent_traps.length > 0;
  return [
    createHeading(description),
    createFigures(description),
    ...(hasTraps ? [createPanel("Recent traps", createTrapTable(description))] : []),
    createBlock(
      "columns",
      createPanel("History", createHistoryTable(description)),
      createPanel("Interface", createMethodTable(description)),
      createPanel("First watchers and timers", watchers, createListPager("watchers_after", description.watchers)),
      letterPanel,
    ),
    createPanel("Latest log records", logs, createListPager("logs_before", description.logs)),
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
    getPath: () =>
      `components/${encodeURIComponent(component)}?${selectParameters(["letters_after", "logs_before", "watchers_after"])}`,
    render: (description) => updateChildren(element, createSections(description)),
  };
}
