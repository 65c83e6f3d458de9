/** The token, and requests for cluster data. */

const TOKEN_KEY = "vatwork-token";
const TIMEOUT_MS = 30_000;

/** The token is unknown, revoked or not allowed to inspect the cluster. */
export class AccessError extends Error {}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function forgetToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * @param {string} path Relative to /v1/dashboard/.
 * @param {AbortSignal} signal
 * @returns {Promise<unknown>}
 */
export async function fetchData(path, signal) {
  const response = await fetch(`/v1/dashboard/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]),
  });
  const body = await response.json();
  if (!response.ok) {
    const isRefused = response.status === 401 || response.status === 403;
    throw isRefused ? new AccessError(body.error.message) : new Error(body.error.message);
  }
  return body;
}
