// Chooses the node that receives the page's requests. Its address is the page's own or one from the cluster's status,
// the browser has verified its certificate, and it has just stated this cluster's ID to a request without a token.

/** @typedef {{id: number, origin: string}} ClusterNode */

const probeIntervalMs = 1000;
const probeTimeoutMs = 2000;
const maxCandidateCount = 5;

export const connection = {
  clusterID: "",
  /** The node that served the page. @type {ClusterNode} */
  home: { id: 0, origin: location.origin },
  /** @type {ClusterNode} */
  node: { id: 0, origin: location.origin },
  /** node answered its last probe, and no request has failed since. */
  isAnswering: false,
  /** Why node is unusable, or "". */
  failure: "",
  /** Why home is unusable, or "". */
  homeFailure: "",
  /** The other nodes, the live ones first. @type {ClusterNode[]} */
  otherNodes: [],
  /** Aborts the requests to node when it fails or is replaced. */
  controller: new AbortController(),
};

/** The cluster's time minus the browser's, from the latest probe. */
let clockOffsetMs = 0;

/** Returns the cluster's time in Unix milliseconds. The browser's clock may be wrong. */
export function getClusterTime() {
  return Date.now() + clockOffsetMs;
}

/** @param {number} delayMs */
export function sleep(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/** @param {Record<string, any>[]} nodes The nodes of a ClusterStatus. */
export function updateNodes(nodes) {
  connection.otherNodes = nodes
    .filter((node) => node.id !== connection.home.id && node.state !== "NODE_STATE_REMOVED" && URL.canParse(`https://${node.location?.client_address ?? ""}`))
    .sort((left, right) => Number(right.live ?? false) - Number(left.live ?? false))
    .map((node) => ({ id: node.id, origin: new URL(`https://${node.location.client_address}`).origin }));
}

const notReadyFailure = "cannot reach the rest of the cluster";

/** Returns why node is unusable, or "". The first answer of the page's own origin defines the cluster. @param {ClusterNode} node */
async function probeNode(node) {
  try {
    const response = await fetch(`${node.origin}/console/node`, { redirect: "error", credentials: "omit", signal: AbortSignal.timeout(probeTimeoutMs) });
    const info = await response.json();
    if (node === connection.home && !connection.clusterID && info.cluster_id) {
      [connection.clusterID, node.id] = [info.cluster_id, info.node_id];
    }
    if (info.cluster_id !== connection.clusterID || info.node_id !== node.id) {
      return "has been replaced by another server";
    }
    clockOffsetMs = info.time_ms ? info.time_ms - Date.now() : clockOffsetMs;
    return info.ready ? "" : notReadyFailure;
  } catch {
    return "does not answer";
  }
}

/** @param {ClusterNode} node @param {string} failure The result of probeNode. */
function selectNode(node, failure) {
  // A node without peers still reports the status, which is better than none.
  const isAnswering = failure === "" || failure === notReadyFailure;
  if (node !== connection.node || !isAnswering) {
    connection.controller.abort();
    connection.controller = new AbortController();
  }
  Object.assign(connection, { node, failure, isAnswering }, node === connection.home ? { homeFailure: failure } : {});
}

/** Probes the first few other nodes. If none is usable, the next call tries the following ones. */
async function replaceNode() {
  const { otherNodes } = connection, candidates = otherNodes.slice(0, maxCandidateCount);
  const probes = candidates.map(async (node) => ((await probeNode(node)) === "" ? node : Promise.reject()));
  await Promise.any(probes).then((node) => selectNode(node, ""), () => otherNodes.push(...otherNodes.splice(0, maxCandidateCount)));
}

async function monitorNode() {
  for (connection.node = connection.home; ; await sleep(probeIntervalMs)) {
    const { node } = connection, failure = await probeNode(node);
    if (node === connection.node) {
      selectNode(node, failure);
    }
    if (connection.failure) {
      await replaceNode();
    }
  }
}

/** Returns to the node that served the page once it is usable again. */
async function monitorHome() {
  for (; ; await sleep(probeIntervalMs)) {
    if (connection.node !== connection.home && (connection.homeFailure = await probeNode(connection.home)) === "") {
      selectNode(connection.home, "");
    }
  }
}

export function startMonitoring() {
  monitorNode();
  monitorHome();
}

/** @param {AbortSignal} [signal] */
export async function waitUntilAnswering(signal) {
  while (!connection.isAnswering) {
    await sleep(20);
    signal?.throwIfAborted();
  }
}

/** @param {ClusterNode} node */
export function describeNode(node) {
  return `${node.id || "of this page"} (${new URL(node.origin).host})`;
}
