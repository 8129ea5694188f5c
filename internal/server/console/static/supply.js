// The view of faucets and sinks. It reads the history of the chosen range, and runs an audit only on request.
import { postJSON } from "./api.js";
import { createChart } from "./chart.js";
import { getClusterTime } from "./connection.js";
import { createButton, createElement, createFigure, createForm, createNote, createRow, createSection, formatFragment, openView, patchChildren } from "./elements.js";
import { convertToTimestamp, formatClock, formatError, formatInteger, formatKind, formatMinute, formatTime, matchesKind, parseID, parseTime } from "./format.js";
import { createLongTable, createTable } from "./tables.js";

/** @typedef {import("./api.js").Message} Message */
/** @typedef {{startMs: number, currency: number, itemType: number, kind: string, reason: number, minted: bigint, burned: bigint}} Change */
/** @typedef {{startTimes: number[], stepMs: number, endMs: number, options: Record<string, string>, kinds: string[]}} Selection
 *   kinds lists the plotted kinds, whose indexes are their colors in every chart. */

const minuteMs = 60000, styledColorCount = 8, maxAuditAttemptCount = 4, importKind = ".import", feeKinds = [".place_order", ".amend_order"];

/** Intervals start at multiples of stepMs, so every viewer asks for those that the node has cached. @type {Record<string, {label: string, stepMs: number, count: number}>} */
const ranges = {
  "15m": { label: "15 minutes", stepMs: minuteMs, count: 15 },
  "2h": { label: "2 hours", stepMs: 5 * minuteMs, count: 24 },
  "24h": { label: "24 hours", stepMs: 60 * minuteMs, count: 24 },
};

/** @param {number} startMs @param {number} endMs @returns {Promise<Change[]>} */
async function getChanges(startMs, endMs) {
  const request = { start_timestamp: convertToTimestamp(startMs), end_timestamp: convertToTimestamp(endMs) };
  const { changes = [] } = await postJSON("/meridian.v1.Auditor/GetSupplyChanges", request);
  return changes.map((/** @type {Message} */ { currency = 0, item_type: itemType = 0, kind = "", reason = 0, minted, burned }) => (
    { startMs, currency, itemType, kind, reason, minted: BigInt(minted), burned: BigInt(burned) }));
}

/** Adds up the changes with equal keys. The other fields of a sum are those of its first change. @param {Change[]} changes @param {(change: Change) => unknown} getKey */
function sumChanges(changes, getKey) {
  return [...Map.groupBy(changes, getKey).values()].map((group) => (
    { ...group[0], minted: group.reduce((sum, { minted }) => sum + minted, 0n), burned: group.reduce((sum, { burned }) => sum + burned, 0n) }));
}

/** @param {string} kind */
function describeKind(kind) {
  return feeKinds.includes(kind) ? `fees (${formatKind(kind)})` : formatKind(kind);
}

const amountHeadings = ["Faucet (minted)", "Sink (burned)", "Net"];

/** @param {{minted?: string | bigint, burned?: string | bigint}} supply */
function formatAmounts({ minted = 0n, burned = 0n }) {
  return [minted, burned, BigInt(minted) - BigInt(burned)].map((value) => formatInteger(value));
}

/** @param {string} label @param {Record<string, string>} options */
function createSupplyLink(label, options) {
  return createElement("a", { href: formatFragment("supply", options) }, label);
}

const generatedColors = new CSSStyleSheet();
document.adoptedStyleSheets.push(generatedColors);

/** Returns the class of the color with index. Beyond those of style.css, hues follow each other by the golden angle. @param {number} index */
function getColorClass(index) {
  for (let count = generatedColors.cssRules.length; styledColorCount + count <= index; count++) {
    generatedColors.insertRule(`.color${styledColorCount + count} { color: hsl(${(count * 137.508) % 360} 65% ${count % 2 ? 82 : 48}%); }`);
  }
  return `color${index}`;
}

/** Stacks each kind's mints above the axis and its burns below. @param {string} title @param {Change[]} changes @param {Selection} selection */
function createSupplyChart(title, changes, { startTimes, stepMs, options, kinds }) {
  // An import would flatten every other bar.
  const plotted = changes.filter(({ kind }) => kind !== importKind || options.kind);
  const plottedKinds = [...new Set(plotted.map(({ kind }) => kind))].sort();
  kinds.push(...plottedKinds.filter((kind) => !kinds.includes(kind)));
  const getClassName = (/** @type {string} */ kind) => getColorClass(kinds.indexOf(kind));
  const /** @type {Map<string, number>} */ heights = new Map();
  const bars = sumChanges(plotted, ({ startMs, kind }) => `${startMs} ${kind}`).sort((left, right) => left.kind.localeCompare(right.kind))
    .flatMap(({ startMs, kind, minted, burned }) => [minted, -burned].filter((amount) => amount !== 0n).map((amount) => {
      const stack = `${startMs} ${amount > 0n}`, from = heights.get(stack) ?? 0, to = from + Number(amount);
      heights.set(stack, to);
      return { x: startMs, from, to, className: getClassName(kind), tooltip: `${formatMinute(startMs)}, ${describeKind(kind)}: ${formatInteger(amount)}` };
    }));
  const legend = plottedKinds.map((kind) => ({ label: describeKind(kind), className: getClassName(kind) }));
  return createChart(`${title} in each ${stepMs === minuteMs ? "minute" : `${stepMs / minuteMs} minutes`}${plotted.length < changes.length ? ", without imports" : ""}`,
    { bars, legend, barWidth: stepMs, xValues: startTimes, formatX: formatMinute });
}

/** @param {string} title @param {Change[]} changes @param {Selection} selection */
function createAssetRow(title, changes, selection) {
  const rows = sumChanges(changes, ({ kind, reason }) => `${kind} ${reason}`).sort((left, right) => left.kind.localeCompare(right.kind) || left.reason - right.reason)
    .map((sum) => [createSupplyLink(describeKind(sum.kind), { ...selection.options, kind: sum.kind, reason: String(sum.reason) }), String(sum.reason), ...formatAmounts(sum)]);
  return createRow(
    createSupplyChart(title, changes, selection),
    createTable(`${title} by kind and reason`, ["Kind", "Reason", ...amountHeadings], [...rows, ...sumChanges(changes, () => 0).map((sum) => ["total", "", ...formatAmounts(sum)])]),
  );
}

/** Reads the intervals, the newest first, and shows each as it arrives. @param {Element} content @param {Selection} selection @param {(change: Change) => boolean} isSelected */
async function showChanges(content, selection, isSelected) {
  const { startTimes, stepMs, endMs, options } = selection;
  const emptyMessage = options.type || options.kind || options.reason ? "Nothing was minted or burned that matches the filter." : "Nothing was minted or burned.";
  /** The sums by interval lack the item type, and those by item type the interval, which keeps both lists short. */
  let byInterval = /** @type {Change[]} */ ([]), byItemType = /** @type {Change[]} */ ([]);
  for (const [index, startMs] of startTimes.entries()) {
    const changes = (await getChanges(startMs, Math.min(startMs + stepMs, endMs))).filter(isSelected);
    byInterval = byInterval.concat(sumChanges(changes, ({ currency, kind, reason }) => `${currency} ${kind} ${reason}`));
    byItemType = sumChanges(byItemType.concat(changes.filter(({ itemType }) => itemType)), ({ itemType }) => itemType);
    const assets = [...Map.groupBy(byInterval, ({ currency }) => currency || Infinity)].sort(([left], [right]) => left - right);
    const progress = index + 1 < startTimes.length ? `Incomplete: ${index + 1} of ${startTimes.length} intervals are read.` : assets.length > 0 ? "" : emptyMessage;
    patchChildren(content, [
      createNote(`From ${formatMinute(startMs)} to ${endMs % minuteMs ? formatTime(convertToTimestamp(endMs)) : formatMinute(endMs)} UTC. ${progress}`),
      ...assets.map(([currency, group]) => createAssetRow(currency < Infinity ? `Currency ${currency}` : `Units of ${options.type ? `type ${options.type}` : "all item types"}`, group, selection)),
    ]);
  }
  content.append(await createLongTable("Item types", ["Type", ...amountHeadings], byItemType.sort((left, right) => left.itemType - right.itemType)
    .map((sum) => [createSupplyLink(String(sum.itemType), { ...options, type: String(sum.itemType) }), ...formatAmounts(sum)])));
}

/** @param {Message} currency */
function createCurrencyTable(currency) {
  /** @type {Message[]} */
  const reasons = [...(currency.reasons ?? []), { reason: "market fees", burned: currency.market_fees }, { ...currency, reason: "total" }];
  return createTable(`Currency ${currency.id}: ${formatInteger(currency.held)} in wallets, ${formatInteger(currency.escrow)} in escrow`,
    ["Reason", ...amountHeadings], reasons.map((supply) => [String(supply.reason ?? 0), ...formatAmounts(supply)]));
}

async function renderAudit() {
  const report = await postJSON("/meridian.v1.Auditor/Audit", {}, { maxAttemptCount: maxAuditAttemptCount });
  return [
    createRow(
      createFigure(report.timestamp ? `Audit at ${formatTime(report.timestamp)} UTC` : "Audit of an empty history", report.passed ? "Passed" : "Failed", report.passed ? "good" : "bad"),
      createFigure("Accounts", formatInteger(report.account_count)), createFigure("Items", formatInteger(report.item_count)),
    ),
    ...(report.violations ?? []).map((/** @type {string} */ violation) => createElement("p", { class: "bad" }, violation)),
    ...(report.currencies ?? []).map(createCurrencyTable),
    await createLongTable("Item types since the start", ["Type", "Minted", "Burned", "Held", "In escrow"], (report.item_types ?? []).map((/** @type {Message} */ asset) => [
      String(asset.id), ...[asset.minted, asset.burned, asset.held, asset.escrow].map((value) => formatInteger(value)),
    ])),
  ];
}

function createAuditPrompt() {
  const note = createNote("An audit reads every row of every shard.");
  const button = createButton("Run an audit", () => {
    button.toggleAttribute("disabled", true);
    renderAudit().then((nodes) => section.replaceWith(...nodes), (error) => (note.textContent = `The audit failed at ${formatClock(getClusterTime())} UTC. ${formatError(error)}`))
      .finally(() => button.toggleAttribute("disabled", false));
  });
  const section = createSection("Totals since the start", createElement("footer", {}, button, note));
  return section;
}

/** Throws if a filter is invalid. @param {Element} content @param {string} rangeName @param {Record<string, string>} options */
async function showSelectedChanges(content, rangeName, options) {
  const { stepMs, count } = ranges[rangeName];
  const endMs = options.before ? parseTime("Time", options.before) : (Math.floor(getClusterTime() / stepMs) + 1) * stepMs;
  const lastStartMs = Math.floor((endMs - 1) / stepMs) * stepMs;
  const itemType = options.type ? Number(parseID("Item type", options.type, 32)) : 0;
  const reason = options.reason && options.reason !== "0" ? Number(parseID("Reason", options.reason, 32)) : 0;
  const kindText = options.kind?.toLowerCase();
  const isSelectedKind = (/** @type {string} */ kind) => !kindText || matchesKind(kind, kindText) || describeKind(kind) === kindText;
  const isSelected = (/** @type {Change} */ change) => (
    (!itemType || change.itemType === itemType) && isSelectedKind(change.kind.toLowerCase()) && (!options.reason || change.reason === reason));
  content.append(createNote("Reading the history…"));
  await showChanges(content, { startTimes: Array.from({ length: count }, (_, index) => lastStartMs - index * stepMs), stepMs, endMs, options, kinds: [] }, isSelected);
}

/** @param {string[]} _ @param {Record<string, string>} options */
export async function renderSupply(_, options) {
  const rangeName = Object.hasOwn(ranges, options.range) ? options.range : "15m", content = createElement("div", { class: "content" });
  showSelectedChanges(content, rangeName, options).catch((error) => content.prepend(createElement("p", { class: "bad" }, formatError(error))));
  const rangeLinks = Object.entries(ranges).map(([name, { label }]) => {
    const link = createSupplyLink(label, { ...options, range: name });
    link.toggleAttribute("aria-current", name === rangeName);
    return link;
  });
  const labels = { type: "Item type", kind: "Kind", reason: "Reason", before: "Before (UTC): 2027-01-31 18:30" };
  return [
    createElement("nav", {}, ...rangeLinks), createForm(labels, options, "Filter", (values) => openView(formatFragment("supply", { ...values, range: rangeName }))),
    content, createAuditPrompt(),
  ];
}
