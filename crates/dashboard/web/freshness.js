/** Shows how old the displayed data is, and warns while it is not being refreshed. */

import { createElement, getElement, updateChildren } from "./dom.js";

const CHECK_INTERVAL_MS = 250;
/** How late a refresh can be before the warning appears. */
const TOLERANCE_MS = 4000;
const MAX_LINK_COUNT = 5;

/** @type {{ startTimeMs: number, intervalMs: number, hasData: boolean } | null} */
let period = null;
let errorMessage = "";
/** @type {[node: string, address: string][]} */
let otherNodes = [];

/** @param {string} address */
function formatDashboardUrl(address) {
  return `https://${address}/dashboard${location.hash}`;
}

function render() {
  const ageMs = period ? performance.now() - period.startTimeMs : 0;
  const age = `${Math.floor(ageMs / 1000)} s`;
  const isLate = period !== null && ageMs > 2 * period.intervalMs + TOLERANCE_MS;
  getElement("age").textContent = period?.hasData ? `Updated ${age} ago` : "";
  const lateness = period?.hasData ? `The data below is ${age} old.` : `No data after ${age}.`;
  const text = [errorMessage, isLate && (period?.hasData || !errorMessage) ? lateness : ""].filter(Boolean).join(" · ");
  const links = (isLate ? otherNodes : []).map(([node, address]) =>
    createElement("a", { href: formatDashboardUrl(address) }, `node ${node}`),
  );
  const message = createElement("span", {}, links.length > 0 ? `${text} Other nodes' dashboards:` : text);
  updateChildren(getElement("error"), [message, ...links]);
  getElement("error").hidden = !text;
}

/**
 * Call this when a view opens.
 * @param {number | null} intervalMs Null if there is no view.
 */
export function startWaiting(intervalMs) {
  period = intervalMs === null ? null : { startTimeMs: performance.now(), intervalMs, hasData: false };
  showError("");
}

/** @param {number} intervalMs When newer data is due. */
export function recordFreshData(intervalMs) {
  period = { startTimeMs: performance.now(), intervalMs, hasData: true };
  showError("");
}

/** @param {string} message Empty to hide the previous one. */
export function showError(message) {
  errorMessage = message;
  render();
}

/** @param {Record<string, string>} addresses By node. */
export function setOtherNodes(addresses) {
  otherNodes = Object.entries(addresses).slice(0, MAX_LINK_COUNT);
}

setInterval(render, CHECK_INTERVAL_MS);
