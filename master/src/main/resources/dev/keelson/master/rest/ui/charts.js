// SVG drawings: the stage graph and line charts.

import { createSection, createSvgElement, formatTime } from "./dom.js";

// rowHeight equals that of `.stages tr` in style.css.
const GRAPH = { width: 130, rowHeight: 24 };
const CHART = { width: 420, height: 130, left: 52, top: 8, bottom: 20 };

/**
 * Draws the stage graph beside a table with one row per stage: a dot for each stage, and an arc from
 * each of its inputs. A job is mostly a long chain, which fits no page when drawn from left to right.
 */
export function createStageGraph(stages) {
  const getY = (index) => (index + 1.5) * GRAPH.rowHeight;
  const indexes = new Map(stages.map((stage, index) => [stage.id, index]));
  const x = GRAPH.width - 10;
  const createArc = (sourceIndex, targetIndex) => {
    const controlX = x - 1.3 * x * Math.sqrt((targetIndex - sourceIndex - 1) / stages.length);
    const [startY, endY] = [getY(sourceIndex), getY(targetIndex)];
    return createSvgElement("path", { class: "edge", d: `M${x},${startY} C${controlX},${startY} ${controlX},${endY} ${x},${endY}` });
  };
  const getState = (stage) =>
    stage.runningTaskCount > 0 ? "RUNNING" : stage.finishedTaskCount === stage.taskCount ? "SUCCEEDED" : "INFO";
  return createSvgElement(
    "svg",
    { width: GRAPH.width, height: (stages.length + 1) * GRAPH.rowHeight, role: "img", "aria-label": "Stage graph" },
    stages.map((stage, index) => stage.inputStageIds.filter((id) => indexes.has(id)).map((id) => createArc(indexes.get(id), index))),
    stages.map((stage, index) => createSvgElement("circle", { class: `stage ${getState(stage)}`, cx: x, cy: getY(index), r: 5 })),
  );
}

/** Plots at least two `samples` over time, with a vertical line at each of `faultEntries`. */
export function createLineChart(title, samples, getValue, formatValue, faultEntries) {
  const times = [...samples, ...faultEntries].map((item) => item.timeMillis);
  const [startMillis, endMillis] = [Math.min(...times), Math.max(...times)];
  const maxValue = Math.max(...samples.map(getValue)) || 1;
  const baseY = CHART.height - CHART.bottom;
  const getX = (timeMillis) => CHART.left + ((CHART.width - CHART.left - 2) * (timeMillis - startMillis)) / (endMillis - startMillis || 1);
  const getY = (value) => baseY - ((baseY - CHART.top) * value) / maxValue;
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { class: "muted", x, y, "text-anchor": anchor }, text);
  return createSection(
    title,
    createSvgElement(
      "svg",
      { class: "chart", viewBox: `0 0 ${CHART.width} ${CHART.height}`, role: "img", "aria-label": title },
      createSvgElement("path", { class: "edge", d: `M${CHART.left},${CHART.top} V${baseY} H${CHART.width}` }),
      faultEntries.map((entry) => createSvgElement("path", { class: "fault", d: `M${getX(entry.timeMillis)},${CHART.top} V${baseY}` })),
      createSvgElement("polyline", { class: "series", points: samples.map((sample) => `${getX(sample.timeMillis)},${getY(getValue(sample))}`).join(" ") }),
      createLabel(CHART.left - 5, CHART.top + 6, "end", formatValue(maxValue)),
      createLabel(CHART.left - 5, baseY, "end", "0"),
      createLabel(CHART.left, CHART.height - 4, "start", formatTime(startMillis)),
      createLabel(CHART.width, CHART.height - 4, "end", formatTime(endMillis)),
    ),
  );
}
