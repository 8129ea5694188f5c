// The view of a book.
import { callLedger } from "./api.js";
import { createChart } from "./chart.js";
import { createBookLink, createFigure, createLink, createNoRecord, createNote, createRow, formatBook } from "./elements.js";
import { formatInteger, formatMinute, parseID } from "./format.js";
import { createRecordTable } from "./records.js";
import { createTable } from "./tables.js";

/** @typedef {import("./api.js").Message} Message */

// The first two are the most that a read returns.
const maxDepth = 100, maxCandleCount = 240, maxMarketCount = 200;
const maxMarket = 2000000000n;
const minuteMs = 60000, minChartMinuteCount = 15;

/** @param {string} label @param {string} className @param {Message[]} levels @param {(price: string) => number} getX @returns {import("./chart.js").Line} */
function accumulateDepth(label, className, levels, getX) {
  let total = 0;
  /** @type {[number, number][]} */
  const points = [];
  for (const { price, quantity } of levels) {
    points.push([getX(price), total], [getX(price), (total += Number(quantity))]);
  }
  return { label, className, points };
}

/** A Number rounds prices above 2^53, so x is the distance from the lowest price, and the two labels do not come from x. @param {Message[]} bids @param {Message[]} asks */
function createDepthChart(bids, asks) {
  const prices = [...bids, ...asks].map(({ price }) => BigInt(price)).sort((left, right) => Number(left - right));
  const getX = (/** @type {string} */ price) => Number(BigInt(price) - prices[0]);
  const lines = [accumulateDepth("bids", "good", bids, getX), accumulateDepth("asks", "bad", asks, getX)];
  return createChart("Depth by price", { lines, formatX: (x) => formatInteger(prices.at(x === 0 ? 0 : -1)) });
}

/** @param {string} title @param {Message[]} levels */
function createLevelTable(title, levels) {
  return createTable(title, ["Price", "Quantity", "Orders"], levels.map((level) => [level.price, level.quantity, level.order_count].map((value) => formatInteger(value))),
    createNote(levels.length === maxDepth ? `Only the best ${maxDepth} levels are read. The book may have more.` : levels.length > 0 ? `All ${levels.length} levels.` : ""));
}

/** @param {Message} candle */
function getStartMs(candle) {
  return Number(BigInt(candle.start_time) / 1000000n);
}

const candleFields = ["open", "high", "low", "close", "volume"];

/** @param {Message[]} candles */
function createCandleCharts(candles) {
  const bars = candles.map((candle) => ({
    x: getStartMs(candle), from: Number(candle.open), to: Number(candle.close), low: Number(candle.low), high: Number(candle.high), volume: Number(candle.volume),
    className: BigInt(candle.close) < BigInt(candle.open) ? "bad" : "good",
    tooltip: `${formatMinute(getStartMs(candle))}: ${candleFields.map((field) => `${field} ${formatInteger(candle[field])}`).join(", ")}`,
  }));
  const axis = { barWidth: minuteMs, formatX: formatMinute, xValues: bars.slice(-1).map(({ x }) => x - (minChartMinuteCount - 1) * minuteMs) };
  return createRow(
    createChart("Price by minute (UTC)", { ...axis, bars, omitsZero: true }),
    createChart("Volume by minute", { ...axis, bars: bars.map(({ x, volume, tooltip }) => ({ x, from: 0, to: volume, tooltip, className: "accent" })) }),
  );
}

/** @param {number} ratePpm */
function formatRate(ratePpm = 0) {
  return `${ratePpm / 10000}%`;
}

/** @param {Message | undefined} fees Undefined for the default. */
function createFeeTable(fees) {
  const cells = fees ? [formatRate(fees.sale_rate_ppm), formatRate(fees.broker_rate_ppm), createLink("account", fees.recipient) || "burned"] : ["1% (the default)", "0%", "burned"];
  return createTable("Fees", ["Sale fee", "Broker fee", "Recipient"], [cells]);
}

/** @param {string[]} parameters */
function parseBook([commodity, market = ""]) {
  return { commodity: parseID("Commodity", commodity, 32), market: /^0*$/.test(market) ? undefined : parseID("Market", market, 32, maxMarket) };
}

/** Returns no table for a commodity that only the global market trades. @param {string} commodity */
async function createPriceTables(commodity) {
  // A cluster that has not finalized its upgrade refuses market_limit, and has no regional market.
  const read = await callLedger({ read: { book: { commodity, market_limit: maxMarketCount } } })
    .catch((error) => (/finalize-upgrade/.test(error.message) ? {} : Promise.reject(error)));
  /** @type {{best_prices?: Message[], next_market?: number}} */
  const { best_prices: prices = [], next_market: nextMarket } = /** @type {Message} */ (read).read?.book ?? {};
  const formatLevel = (/** @type {Message | undefined} */ level) => (level ? [formatInteger(level.price), formatInteger(level.quantity)] : ["", ""]);
  const rows = prices.map(({ market, bid, ask, halted }) => (
    [createBookLink({ commodity, market }, String(market ?? "global")), ...formatLevel(bid), ...formatLevel(ask), halted ? "Halted" : "Trading"]));
  return prices.some(({ market }) => market) ? [createTable("Best prices by market", ["Market", "Bid", "Bid quantity", "Ask", "Ask quantity", "State"], rows,
    createNote(nextMarket ? `Only the first ${maxMarketCount} markets are read. The next is ${nextMarket}.` : ""))] : [];
}

/** @param {string[]} parameters */
export async function renderBook(parameters) {
  const book = parseBook(parameters);
  /** @type {{bids?: Message[], asks?: Message[], candles?: Message[], halted?: boolean, fees?: Message}} */
  const { bids = [], asks = [], candles = [], halted, fees } = (await callLedger({ read: { book: { ...book, depth: maxDepth, candle_count: maxCandleCount } } })).read.book;
  const priceTables = await createPriceTables(book.commodity);
  if (bids.length + asks.length + candles.length === 0 && !halted && !fees && !(await callLedger({ list_history: { ...book, limit: 1 } })).history?.records) {
    return [createNoRecord(`Book ${formatBook(book)} has never had a resting order or a trade.`), ...priceTables];
  }
  const formatPrice = (/** @type {string | undefined} */ price) => (price ? formatInteger(price) : "None");
  return [
    createRow(
      createFigure(`Book ${formatBook(book)}`, halted ? "Halted" : "Trading", halted ? "bad" : "good"), createFigure("Best bid", formatPrice(bids[0]?.price)),
      createFigure("Best ask", formatPrice(asks[0]?.price)), createFigure("Last price", formatPrice(candles.at(-1)?.close)),
    ),
    createFeeTable(fees),
    ...priceTables,
    createCandleCharts(candles),
    createRow(
      createDepthChart(bids, asks),
      createTable(`The last ${maxCandleCount} minutes with a trade`, ["Minute (UTC)", "Open", "High", "Low", "Close", "Volume"],
        candles.toReversed().map((candle) => [formatMinute(getStartMs(candle)), ...candleFields.map((field) => formatInteger(candle[field]))])),
    ),
    createRow(createLevelTable("Bids", bids), createLevelTable("Asks", asks)),
  ];
}

/** @param {string[]} parameters */
export async function renderBookHistory(parameters) {
  return [createRecordTable("History of the book, newest first", "list_history", parseBook(parameters)).section];
}
