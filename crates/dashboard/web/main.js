/** Signing in, choosing the view from the URL's fragment, and refreshing it. */

/** @import { View } from "./types.js" */

import { AccessError, fetchData, forgetToken, hasToken, storeToken } from "./api.js";
import { createComponentView } from "./component-details.js";
import { createComponentListView } from "./component-list.js";
import { createOverviewView } from "./overview.js";

/** @type {View<unknown> | null} */
let view = null;
let polling = new AbortController();

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} message Empty to hide the previous one. */
function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
}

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
      polledView.render(data);
      showError("");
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

function showCurrentView() {
  const [, section, component] = location.hash.split("/");
  const isOverview = section !== "components";
  if (!hasToken()) view = null;
  else if (isOverview) view = createOverviewView();
  else view = component ? createComponentView(component) : createComponentListView(restartPolling);

  getElement("overview-link").ariaCurrent = isOverview ? "page" : null;
  getElement("components-link").ariaCurrent = isOverview ? null : "page";
  getElement("navigation").hidden = !view;
  getElement("sign-in").hidden = Boolean(view);
  getElement("view").replaceChildren(view?.element ?? "");
  showError("");
  restartPolling();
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
