// The cluster view.
import { getStatus } from "./api.js";
import { createChart } from "./chart.js";
import { getClusterTime } from "./connection.js";
import { createElement, createFigure, createRow, createSection } from "./elements.js";
import { formatClock, formatEnum, formatInteger } from "./format.js";
import { createTable } from "./tables.js";

/** @typedef {import("./api.js").Message} Message */

const maxSampleCount = 120;
const firstLatencyBoundMs = 0.25;
/** After a longer pause between two polls, as during a visit to another view, their difference is no live rate. */
const maxPauseMs = 3000;

/** @type {{time: number, actionRate: number, readRate: number, p50: number, p99: number}[]} */
const samples = [];
/** @type {{time: number, nodes: Message[]} | undefined} */
let previous;

/**
 * Sums the growth of a counter over the nodes that answered both polls and did not restart.
 * @param {Message[]} nodes @param {Message[]} previousNodes @param {(usage: Message) => string | undefined} getCounter
 */
function sumGrowth(nodes, previousNodes, getCounter) {
  return nodes.reduce((sum, node) => {
    const before = previousNodes.find(({ id }) => id === node.id)?.usage;
    return before && node.usage ? sum + Math.max(0, Number(getCounter(node.usage) ?? 0) - Number(getCounter(before) ?? 0)) : sum;
  }, 0);
}

/** Interpolates within the bucket that holds the fraction. @param {number[]} counts @param {number} fraction */
function getPercentileMs(counts, fraction) {
  let rank = fraction * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const upper = firstLatencyBoundMs * 2 ** index, lower = index === 0 ? 0 : upper / 2;
      return lower + ((upper - lower) * rank) / count;
    }
    rank -= count;
  }
  return 0;
}

/** @param {Message[]} nodes */
function addSample(nodes) {
  const time = performance.now();
  if (previous) {
    const { nodes: before } = previous, seconds = (time - previous.time) / 1000;
    const bucketCount = Math.max(...nodes.map((node) => node.usage?.latency_counts?.length ?? 0));
    const counts = Array.from({ length: bucketCount }, (_, index) => sumGrowth(nodes, before, (usage) => usage.latency_counts?.[index]));
    samples.push({
      time: getClusterTime(), p50: getPercentileMs(counts, 0.5), p99: getPercentileMs(counts, 0.99),
      actionRate: sumGrowth(nodes, before, (usage) => usage.actions_committed_total) / seconds,
      readRate: sumGrowth(nodes, before, (usage) => usage.reads_total) / seconds,
    });
    samples.splice(0, samples.length - maxSampleCount);
  }
  previous = { time, nodes };
}

/** @param {string} label @param {string} className @param {"actionRate" | "readRate" | "p50" | "p99"} field @returns {import("./chart.js").Line} */
function getLine(label, className, field) {
  return { label, className, points: samples.map((sample) => [sample.time, sample[field]]) };
}

/** @param {Message} replica */
function describeReplica(replica) {
  const health = replica.health === "REPLICA_HEALTH_OK" ? "" : ` (${formatEnum(replica.health, "REPLICA_HEALTH_")})`;
  return createElement("span", { class: health ? "bad" : "" }, `${replica.node}${health} `);
}

export async function renderCluster() {
  if (previous && performance.now() - previous.time > maxPauseMs) {
    [previous, samples.length] = [undefined, 0];
  }
  const status = await getStatus();
  const /** @type {Message[]} */ nodes = status.nodes ?? [], /** @type {Message[]} */ shards = status.shards ?? [];
  addSample(nodes);
  const latest = samples.at(-1), tolerated = status.failures_tolerated ?? 0;
  const members = nodes.filter((node) => node.state !== "NODE_STATE_REMOVED"), liveCount = members.filter((node) => node.live).length;
  const availability = status.available ? "Available" : "Unavailable";
  const sealState = status.unsealed_shards?.length ? "Partly sealed" : "Sealed";
  return [
    createRow(
      createFigure("Cluster", status.sealed ? sealState : availability, status.available && !status.sealed ? "good" : "bad"),
      createFigure("Live nodes", `${liveCount} of ${members.length}`, liveCount === members.length ? "good" : "bad"),
      createFigure("Failures tolerated", String(Math.max(0, tolerated)), tolerated > 0 ? "good" : "bad"),
      createFigure("Actions per second", latest ? formatInteger(Math.round(latest.actionRate)) : "…"),
      createFigure("p99 at the gateways", latest ? `${latest.p99.toFixed(1)} ms` : "…"),
    ),
    createElement("div", { class: "content" }, ...(status.warnings ?? []).map((/** @type {string} */ warning) => createSection("Warning", warning))),
    createRow(
      createChart("Requests per second", { lines: [getLine("reads", "good", "readRate"), getLine("actions", "accent", "actionRate")], formatX: formatClock }),
      createChart("Latency in ms", { lines: [getLine("p50", "accent", "p50"), getLine("p99", "bad", "p99")], formatX: formatClock }),
    ),
    createRow(
      createTable("Nodes", ["ID", "Address", "Rack", "State", "Leads", "Memory"], nodes.map((node) => [
        String(node.id), node.location?.client_address ?? "", node.location?.rack ?? "",
        createElement("span", { class: node.live ? "good" : "bad" }, node.live || !members.includes(node) ? formatEnum(node.state, "NODE_STATE_") : "down"),
        `${node.leader_count ?? 0} of ${node.replica_count ?? 0}`, node.usage ? `${formatInteger(Math.round(node.usage.rss_bytes / 2 ** 20))} MiB` : "",
      ])),
      createTable("Shards", ["ID", "Slots", "Leader", "Replicas", "Lag", "Tolerates"], shards.map((shard) => {
        const /** @type {Message[]} */ replicas = shard.replicas ?? [];
        return [
          String(shard.id), `${shard.first_slot ?? 0}–${shard.last_slot ?? 0}`, `${shard.leader ?? "none"}${shard.stalled ? " (stalled)" : ""}`,
          createElement("span", {}, ...replicas.map(describeReplica)),
          String(Math.max(0, ...replicas.map((replica) => Number(replica.lag_entries ?? 0)))), String(shard.failures_tolerated ?? 0),
        ];
      })),
    ),
  ];
}
