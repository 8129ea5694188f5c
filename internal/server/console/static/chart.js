// Charts in SVG. The pointer shows the exact values of a bar or a candle.
import { createElement, createNote, createSection } from "./elements.js";
import { formatCompact } from "./format.js";

/**
 * @typedef {{label: string, className: string, points: [number, number][]}} Line
 * @typedef {{x: number, from: number, to: number, low?: number, high?: number, className: string, tooltip: string}} Bar
 *   It spans from and to, and has a wick if low and high are set.
 * @typedef {object} Chart
 * @property {Line[]} [lines]
 * @property {Bar[]} [bars]
 * @property {number} [barWidth] In units of x.
 * @property {{label: string, className: string}[]} [legend] The default is that of lines.
 * @property {number[]} [xValues] Further values that the x axis includes.
 * @property {boolean} [omitsZero] The y axis covers only the values.
 * @property {(x: number) => string} formatX
 */

const height = 180, top = 8, right = 8, bottom = 22, characterWidth = 7, maxWidth = 560, phoneMargin = 50, maxBarPixels = 28;

/** Returns round values from at most min to at least max. @param {number} min @param {number} max @param {number} minStep */
function chooseTicks(min, max, minStep) {
  const rough = Math.max((max - min) / 4, minStep, Math.abs(max) * 1e-14), magnitude = 10 ** Math.floor(Math.log10(rough));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= rough) ?? 10);
  const first = Math.floor(min / step), count = Math.max(1, Math.ceil(max / step) - first) + 1;
  return Array.from({ length: count }, (_, index) => (first + index) * step);
}

/** @param {string} title @param {Chart} chart */
export function createChart(title, { lines = [], bars = [], barWidth = 0, legend = lines, xValues = [], omitsZero = false, formatX }) {
  const points = [...lines.flatMap((line) => line.points), ...bars.flatMap(({ x, from, to, low = from, high = to }) => [[x, low], [x, high]])];
  if (points.length === 0) {
    return createSection(title, createNote("No data"));
  }
  const xs = [...points.map(([x]) => x), ...xValues], ys = [...points.map(([, y]) => y), ...(omitsZero ? [] : [0])];
  const minX = Math.min(...xs), maxX = Math.max(...xs), ticks = chooseTicks(Math.min(...ys), Math.max(...ys), bars.length > 0 ? 1 : 0.1);
  const labels = ticks.map((tick) => (omitsZero ? tick.toLocaleString("en-US") : formatCompact(tick)));
  // The width follows the window's, so that the text keeps its size on a phone.
  const width = Math.min(maxWidth, document.documentElement.clientWidth - phoneMargin);
  const left = 10 + characterWidth * Math.max(4, ...labels.map((label) => label.length)), pixelsPerX = (width - left - right) / (maxX - minX + barWidth || 1);
  const scaleX = (/** @type {number} */ x) => left + (x - minX + barWidth / 2) * pixelsPerX;
  const scaleY = (/** @type {number} */ y) => top + (1 - (y - ticks[0]) / (ticks[ticks.length - 1] - ticks[0])) * (height - top - bottom);
  const barPixels = Math.min(maxBarPixels, Math.max(1, barWidth * pixelsPerX * 0.75));
  const graphic = createElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title },
    createElement("g", { class: "y-axis" }, ...ticks.flatMap((tick, index) => [
      createElement("line", { x1: left, x2: width - right, y1: scaleY(tick), y2: scaleY(tick) }),
      createElement("text", { x: left - 6, y: scaleY(tick), dy: 4, "text-anchor": "end" }, labels[index]),
    ])),
    createElement("text", { x: left, y: height - 4 }, formatX(minX)),
    createElement("text", { x: width - right, y: height - 4, "text-anchor": "end" }, maxX > minX ? formatX(maxX) : ""),
    ...bars.map(({ x, from, to, low = from, high = from, className, tooltip }) => createElement("g", { class: className },
      createElement("title", {}, tooltip),
      createElement("line", { x1: scaleX(x), x2: scaleX(x), y1: scaleY(low), y2: scaleY(high) }),
      createElement("rect", { x: scaleX(x) - barPixels / 2, width: barPixels, y: scaleY(Math.max(from, to)), height: Math.max(1, Math.abs(scaleY(from) - scaleY(to))) }))),
    ...lines.flatMap(({ className, points: line }) => line.slice(-1).map(([lastX, lastY]) => createElement("g", { class: className },
      createElement("polyline", { points: line.map(([x, y]) => `${scaleX(x)},${scaleY(y)}`).join(" ") }),
      createElement("circle", { cx: scaleX(lastX), cy: scaleY(lastY), r: 3 })))),
  );
  return createSection(title, graphic, createElement("div", { class: "legend" }, ...legend.map(({ label, className }) => createElement("span", { class: className }, label))));
}
