// Line charts of a job's samples.

import { createSection } from "./components.js";
import { createElement, createSvgElement } from "./dom.js";
import { formatTime } from "./format.js";

/** @typedef {{ title: string, getValue: (sample: Sample) => number | null, formatValue: (value: number) => string }} Series */

const CHART = { width: 420, height: 130, left: 52, top: 8, bottom: 20 };

/** @param {Series} series @param {Sample[]} samples @param {LogEntry[]} faultEntries */
function createLineChart({ title, getValue, formatValue }, samples, faultEntries) {
  const points = samples.flatMap((sample) => {
    const value = getValue(sample);
    return value === null ? [] : [{ timeMillis: sample.timeMillis, value }];
  });
  const times = [...samples, ...faultEntries].map((item) => item.timeMillis);
  const [startMillis, endMillis] = [Math.min(...times), Math.max(...times)];
  const maxValue = Math.max(0, ...points.map((point) => point.value)) || 1;
  const baseY = CHART.height - CHART.bottom;
  /** @param {number} timeMillis */
  const getX = (timeMillis) => CHART.left + ((CHART.width - CHART.left - 2) * (timeMillis - startMillis)) / (endMillis - startMillis || 1);
  /** @param {number} value */
  const getY = (value) => baseY - ((baseY - CHART.top) * value) / maxValue;
  /** @param {number} x @param {number} y @param {string} anchor @param {string} text */
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { class: "muted", x, y, "text-anchor": anchor }, text);
  return createSection(
    title,
    createSvgElement(
      "svg",
      { class: "chart", viewBox: `0 0 ${CHART.width} ${CHART.height}`, role: "img", "aria-label": title },
      createSvgElement("path", { class: "edge", d: `M${CHART.left},${CHART.top} V${baseY} H${CHART.width}` }),
      faultEntries.map((entry) => createSvgElement("path", { class: "fault", d: `M${getX(entry.timeMillis)},${CHART.top} V${baseY}` })),
      createSvgElement("polyline", { class: "series", points: points.map((point) => `${getX(point.timeMillis)},${getY(point.value)}`).join(" ") }),
      createLabel(CHART.left - 5, CHART.top + 6, "end", formatValue(maxValue)),
      createLabel(CHART.left - 5, baseY, "end", "0"),
      createLabel(CHART.left, CHART.height - 4, "start", formatTime(startMillis)),
      createLabel(CHART.width, CHART.height - 4, "end", formatTime(endMillis)),
    ),
  );
}

/**
 * Plots each of `seriesList` over time, with a vertical line at each of `faultEntries`. It omits unknown values.
 * @param {Series[]} seriesList @param {Sample[]} samples @param {LogEntry[]} faultEntries
 */
export function createCharts(seriesList, samples, faultEntries) {
  return samples.length > 1 && createElement("div", { class: "charts" }, seriesList.map((series) => createLineChart(series, samples, faultEntries)));
}
