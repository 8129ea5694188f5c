// Calls to the ledger's HTTP API. 64-bit values are strings, and fields with zero values are absent.

/** @typedef {Record<string, any>} Message */

const tokenKey = "meridian-token";

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(tokenKey, token);
}

export function hasToken() {
  return sessionStorage.getItem(tokenKey) !== null;
}

/**
 * @param {string} path
 * @param {Message} body
 * @returns {Promise<Message>}
 */
export async function postJSON(path, body) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` };
  const response = await fetch(path, { method: "POST", headers, body: JSON.stringify(body) });
  const message = await response.json();
  if (response.status === 401) {
    sessionStorage.removeItem(tokenKey);
  }
  if (message.error) {
    throw new Error(`${message.error.code}: ${message.error.message}`);
  }
  return message;
}

/** @param {Message} request */
export function callLedger(request) {
  return postJSON("/v1/call", request);
}
