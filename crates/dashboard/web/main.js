/** Signing in, choosing the view from the URL's fragment, and refreshing it. */

/** @import { View } from "./types.js" */

import { AccessError, fetchData, forgetToken, hasToken, storeToken } from "./api.js";
import { createComponentView } from "./component-details.js";
import { createComponentListView } from "./component-list.js";
import { getElement } from "./dom.js";
import { recordFreshData, setOtherNodes, showError, startWaiting } from "./freshness.js";
import { parseLocation } from "./location.js";
import { createOverviewView } from "./overview.js";
import { createRolloutListView, createRolloutView } from "./rollouts.js";

/** @type {View<unknown> | null} */
let view = null;
let viewPath = "";
let polling = new AbortController();

/**
 * Refreshes `polledView` until `signal` aborts or the tab is hidden.
 * @param {View<unknown>} polledView
 * @param {AbortSignal} signal
 */
async function pollView(polledView, signal) {
  do {
    try {
      const data = await fetchData(polledView.getPath(), signal);
      signal.throwIfAborted();
      if (polledView.render(data) !== false) recordFreshData(polledView.refreshIntervalMs);
    } catch (error) {
      if (signal.aborted) return;
      const { message } = /** @type {Error} */ (error);
      if (error instanceof AccessError) signOut();
      showError(error instanceof AccessError ? `Cannot sign in: ${message}` : `Cannot refresh: ${message}`);
    }
    await new Promise((resolve) => setTimeout(resolve, polledView.refreshIntervalMs));
  } while (!signal.aborted && !document.hidden);
}

function restartPolling() {
  polling.abort();
  polling = new AbortController();
  if (view) pollView(view, polling.signal);
}

/** The view's own request reports any failure. */
function loadOtherNodes() {
  fetchData("nodes", new AbortController().signal).then(
    (addresses) => setOtherNodes(/** @type {Record<string, string>} */ (addresses)),
    () => {},
  );
}

/**
 * @param {string} section
 * @param {string} id
 * @returns {View<unknown>}
 */
function createView(section, id) {
  if (section === "components") return id ? createComponentView(id) : createComponentListView(restartPolling);
  if (section === "rollouts") return id ? createRolloutView(id) : createRolloutListView();
  return createOverviewView();
}

function showCurrentView() {
  const { path, section, id } = parseLocation();
  // Another page of a list keeps the view, and so the scroll position.
  if (view && path === viewPath && hasToken()) return restartPolling();
  [view, viewPath] = [hasToken() ? createView(section, id) : null, path];
  for (const link of getElement("navigation").querySelectorAll("a")) {
    link.ariaCurrent = link.hash === `#/${section}` ? "page" : null;
  }
  getElement("navigation").hidden = !view;
  getElement("sign-in").hidden = Boolean(view);
  getElement("view").replaceChildren(view?.element ?? "");
  startWaiting(view?.refreshIntervalMs ?? null);
  restartPolling();
  if (view) loadOtherNodes();
}

function signOut() {
  forgetToken();
  showCurrentView();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  storeToken(input.value.trim());
  input.value = "";
  showCurrentView();
});
getElement("sign-out").addEventListener("click", signOut);
window.addEventListener("hashchange", showCurrentView);
document.addEventListener("visibilitychange", restartPolling);
showCurrentView();
