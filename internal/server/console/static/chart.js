import { createElement, createSection } from "./elements.js";

/** @typedef {{className: string, points: [number, number][]}} Series */

const width = 560, height = 170, left = 56, right = 8, top = 8, bottom = 22;
const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 4 });

/** @param {number} value */
export function formatCompact(value) {
  return compact.format(value);
}

/**
 * Draws lines over a y axis that starts at 0.
 * @param {string} title
 * @param {Series[]} series
 * @param {(x: number) => string} formatX
 */
export function createChart(title, series, formatX) {
  const points = series.flatMap((line) => line.points);
  if (points.length === 0) {
    return createSection(title, "No data yet");
  }
  const minX = Math.min(...points.map(([x]) => x)), maxX = Math.max(...points.map(([x]) => x));
  const maxY = Math.max(...points.map(([, y]) => y)) * 1.1 || 1;
  const scaleX = (/** @type {number} */ x) => String(left + ((x - minX) / (maxX - minX || 1)) * (width - left - right));
  const scaleY = (/** @type {number} */ y) => String(top + (1 - y / maxY) * (height - top - bottom));
  const chart = createElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title });
  for (const y of [0, maxY / 2, maxY]) {
    chart.append(
      createElement("line", { x1: scaleX(minX), x2: String(width - right), y1: scaleY(y), y2: scaleY(y) }),
      createElement("text", { x: String(left - 6), y: scaleY(y), dy: "4", "text-anchor": "end" }, formatCompact(y)),
    );
  }
  chart.append(
    createElement("text", { x: String(left), y: String(height - 4) }, formatX(minX)),
    createElement("text", { x: String(width - right), y: String(height - 4), "text-anchor": "end" }, formatX(maxX)),
  );
  for (const { className, points: line } of series.filter((line) => line.points.length > 0)) {
    const [lastX, lastY] = line[line.length - 1];
    chart.append(
      createElement("polyline", { class: className, points: line.map(([x, y]) => `${scaleX(x)},${scaleY(y)}`).join(" ") }),
      createElement("circle", { class: className, cx: scaleX(lastX), cy: scaleY(lastY), r: "3" }),
    );
  }
  return createSection(title, chart);
}

/** @param {number} unixMilliseconds */
export function formatClock(unixMilliseconds) {
  return new Date(unixMilliseconds).toISOString().slice(11, 19);
}
