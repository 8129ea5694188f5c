// Calls to the ledger's HTTP API. 64-bit values are strings, bytes are base64, and fields with zero values are absent.
import { connection, sleep, updateNodes, waitUntilAnswering } from "./connection.js";

/** @typedef {Record<string, any>} Message */

const maxAttemptCount = 4;
const retryDelayMs = 500;

let viewController = new AbortController();

/** Aborts every request of the view that is being replaced. */
export function cancelViewRequests() {
  viewController.abort();
  viewController = new AbortController();
}

/** The key names the cluster, so that another cluster at the same address never gets the token. */
function getTokenKey() {
  return `meridian-token-${connection.clusterID}`;
}

export function getToken() {
  return localStorage.getItem(getTokenKey());
}

export function deleteToken() {
  localStorage.removeItem(getTokenKey());
}

/** Stores token if the cluster accepts it. @param {string} token */
export async function signIn(token) {
  if (!/^[\w.-]+$/.test(token)) {
    throw new Error("This is not a token. Paste the link that `meridian console` prints, or the token of a credentials file.");
  }
  await getStatus(token);
  localStorage.setItem(getTokenKey(), token);
}

/**
 * Sends a request that changes nothing, and repeats it after a temporary error or a change of node.
 * @param {string} path @param {Message} body @returns {Promise<Message>}
 */
export async function postJSON(path, body, token = getToken()) {
  const viewSignal = viewController.signal;
  for (let attemptCount = 1; ; attemptCount++) {
    await waitUntilAnswering(viewSignal);
    const { node, controller } = connection;
    let status = 0, message = /** @type {Message} */ ({ error: { message: `The connection to ${node.origin} failed.` } });
    try {
      const response = await fetch(node.origin + path, {
        method: "POST", headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body),
        redirect: "error", credentials: "omit", signal: AbortSignal.any([viewSignal, controller.signal]),
      });
      [message, status] = [await response.json(), response.status];
    } catch {
      viewSignal.throwIfAborted();
      // The address gets the token again only after the next successful probe.
      connection.isAnswering &&= controller !== connection.controller;
    }
    if (!message.error) {
      return message;
    }
    if (status === 401 && token === getToken()) {
      deleteToken();
    }
    if ((status > 0 && status < 500) || attemptCount === maxAttemptCount) {
      const prefix = status === 401 ? "The token was refused: " : status >= 500 ? "The cluster did not answer: " : "";
      throw new Error(prefix + message.error.message, { cause: message.error.code });
    }
    await sleep(retryDelayMs);
  }
}

/** @param {Message} request */
export function callLedger(request) {
  return postJSON("/v1/call", request);
}

/** Returns undefined if the ledger has no record of what request names. @param {Message} request */
export function findInLedger(request) {
  return callLedger(request).catch((error) => (error.cause === "CODE_NOT_FOUND" ? undefined : Promise.reject(error)));
}

/** Returns the cluster's status, whose nodes become the alternatives to the present one. */
export async function getStatus(token = getToken()) {
  const status = await postJSON("/meridian.v1.Cluster/GetStatus", {}, token);
  updateNodes(status.nodes ?? []);
  return status;
}
