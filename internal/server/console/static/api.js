// Calls to the ledger's HTTP API. 64-bit values are strings, bytes are base64, and fields with zero values are absent.
import { connection, sleep, updateNodes, waitUntilAnswering } from "./connection.js";

/** @typedef {Record<string, any>} Message */

/** A temporary error is shown once a request has failed this many times, and the retries then slow down. */
const reportedAttemptCount = 4;
const retryDelayMs = 500, slowRetryDelayMs = 2000, redeemTimeoutMs = 10000;
/** 0 stands for a failed connection. */
const temporaryStatuses = [0, 503, 504];

let viewController = new AbortController();

/** The latest error of each request that is still being repeated. @type {Map<symbol, string>} */
const retryErrors = new Map();

/** Returns the error of a request of the present view that is still being repeated, or "". */
export function getRetryError() {
  return [...retryErrors.values()][0] ?? "";
}

/** Aborts every request of the view that is being replaced. */
export function cancelViewRequests() {
  viewController.abort();
  retryErrors.clear();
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

/** Returns a single-use code for the stored token, which only the node that answered can redeem. */
export async function createSignInCode() {
  return String((await postJSON("/console/create-code", {})).code);
}

/** Returns the token that code stands for. @param {string} origin The node that created code. @param {string} code */
export async function redeemSignInCode(origin, code) {
  const response = await fetch(`${origin}/console/redeem-code`, {
    method: "POST", body: JSON.stringify({ code }), redirect: "error", credentials: "omit", signal: AbortSignal.timeout(redeemTimeoutMs),
  }).catch(() => Promise.reject(new Error(`The link's node, ${origin}, does not answer, or this browser has not accepted its certificate.`)));
  if (response.status === 404) {
    throw new Error("This link has been used or has expired. `meridian console` prints a new one. Behind a load balancer, paste a token instead.");
  }
  if (!response.ok) {
    throw new Error(`The link's node, ${origin}, answered with status ${response.status}. Try the link again.`);
  }
  return String((await response.json()).token);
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
 * Sends a request that changes nothing, and repeats it after a temporary error or a change of node, until the view is replaced.
 * @param {string} path @param {Message} body @returns {Promise<Message>}
 */
export async function postJSON(path, body, { token = getToken(), maxAttemptCount = Infinity } = {}) {
  const viewSignal = viewController.signal, requestKey = Symbol();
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
    retryErrors.delete(requestKey);
    if (!message.error) {
      return message;
    }
    if (status === 401 && token === getToken()) {
      deleteToken();
    }
    const prefix = status === 401 ? "The token was refused: " : status >= 500 ? "The cluster did not answer: " : "";
    if (!temporaryStatuses.includes(status) || attemptCount === maxAttemptCount) {
      throw new Error(prefix + message.error.message, { cause: message.error.code });
    }
    if (attemptCount >= reportedAttemptCount) {
      retryErrors.set(requestKey, prefix + message.error.message);
    }
    await sleep(attemptCount < reportedAttemptCount ? retryDelayMs : slowRetryDelayMs);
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
  const status = await postJSON("/meridian.v1.Cluster/GetStatus", {}, { token });
  updateNodes(status.nodes ?? []);
  return status;
}
