// The market and supply views.
import { callLedger, postJSON } from "./api.js";
import { createChart, formatClock, formatCompact } from "./chart.js";
import { createElement, createFigure, createRow, createTable, formatInteger, formatTime } from "./elements.js";

/** @typedef {import("./api.js").Message} Message */

const depth = 20;
const candleCount = 240;
const listedItemTypeCount = 20;

/** @param {string} className @param {Message[]} levels @returns {import("./chart.js").Series} */
function accumulateDepth(className, levels) {
  let total = 0;
  /** @type {[number, number][]} */
  const points = [];
  for (const { price, quantity } of levels) {
    points.push([Number(price), total], [Number(price), (total += Number(quantity))]);
  }
  return { className, points };
}

/** @param {string} title @param {Message[]} levels */
function createLevelTable(title, levels) {
  return createTable(title, ["Price", "Quantity", "Orders"], levels.map((level) => [level.price, level.quantity, level.order_count].map((value) => formatInteger(value))));
}

/** @param {string} commodity */
export async function renderBook(commodity) {
  const { read } = await callLedger({ read: { book: { commodity, depth, candle_count: candleCount } } });
  /** @type {{bids?: Message[], asks?: Message[], candles?: Message[], halted?: boolean}} */
  const { bids = [], asks = [], candles = [], halted } = read.book;
  const formatPrice = (/** @type {string | undefined} */ price) => (price ? formatInteger(price) : "None");
  return [
    createRow(
      createFigure("Book", halted ? "Halted" : "Trading", halted ? "bad" : "good"), createFigure("Best bid", formatPrice(bids[0]?.price)),
      createFigure("Best ask", formatPrice(asks[0]?.price)), createFigure("Last price", formatPrice(candles.at(-1)?.close)),
    ),
    createRow(
      createChart("Closing price by minute", [{ className: "accent", points: candles.map((candle) => [Number(candle.start_time) / 1e6, Number(candle.close)]) }], formatClock),
      createChart("Depth by price: bids (green) and asks (red)", [accumulateDepth("good", bids), accumulateDepth("bad", asks)], formatCompact),
    ),
    createRow(createLevelTable("Bids", bids), createLevelTable("Asks", asks)),
  ];
}

/** @param {Message} currency */
function createCurrencyTable(currency) {
  /** @type {Message[]} */
  const reasons = [...(currency.reasons ?? []), { reason: "market fees", burned: currency.market_fees }, { ...currency, reason: "total" }];
  return createTable(`Currency ${currency.id}: ${formatInteger(currency.held)} in wallets, ${formatInteger(currency.escrow)} in escrow`,
    ["Reason", "Faucet (minted)", "Sink (burned)", "Net"], reasons.map(({ reason = 0, minted = 0, burned = 0 }) => [
      String(reason), formatInteger(minted), formatInteger(burned), formatInteger(BigInt(minted) - BigInt(burned)),
    ]));
}

/** The totals come from an audit, which scans every shard, so it runs only on request. @param {string} action */
export async function renderSupply(action) {
  if (action !== "audit") {
    return [createElement("p", {}, "The totals come from an audit, which scans every shard. ", createElement("a", { href: "#supply/audit" }, "Run the audit"))];
  }
  const report = await postJSON("/meridian.v1.Auditor/Audit", {});
  const /** @type {Message[]} */ itemTypes = (report.item_types ?? []).sort((/** @type {Message} */ a, /** @type {Message} */ b) => Number(b.minted) - Number(a.minted));
  return [
    createRow(
      createFigure(`Audit at ${formatTime(report.timestamp)}`, report.passed ? "Passed" : "Failed", report.passed ? "good" : "bad"),
      createFigure("Accounts", formatInteger(report.account_count)), createFigure("Items", formatInteger(report.item_count)),
    ),
    ...(report.violations ?? []).map((/** @type {string} */ violation) => createElement("p", { class: "bad" }, violation)),
    ...(report.currencies ?? []).map(createCurrencyTable),
    createTable("Most minted item types", ["Type", "Minted", "Burned", "Held", "In escrow"], itemTypes.slice(0, listedItemTypeCount).map((asset) => [
      String(asset.id), ...[asset.minted, asset.burned, asset.held, asset.escrow].map((value) => formatInteger(value)),
    ])),
  ];
}
