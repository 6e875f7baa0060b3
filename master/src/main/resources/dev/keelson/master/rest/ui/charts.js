// SVG drawings: the stage graph and line charts.

import { createSection, createSvgElement, formatBytes, formatTime } from "./dom.js";

const STAGE = { width: 150, height: 44, columnGap: 30, rowGap: 10, maxNameLength: 21 };
const CHART = { width: 420, height: 130, left: 52, top: 8, bottom: 20 };

/** Puts each stage one column to the right of its last input. Stages read only lower ids. */
function layOutStages(stages) {
  const positions = new Map();
  const rowCounts = [];
  for (const stage of stages) {
    const column = Math.max(0, ...stage.inputStageIds.map((id) => (positions.get(id)?.column ?? 0) + 1));
    const row = rowCounts[column] ?? 0;
    rowCounts[column] = row + 1;
    positions.set(stage.id, { column, x: column * (STAGE.width + STAGE.columnGap), y: row * (STAGE.height + STAGE.rowGap) });
  }
  return positions;
}

function createEdge(source, target) {
  const [startX, startY, endY] = [source.x + STAGE.width, source.y + STAGE.height / 2, target.y + STAGE.height / 2];
  const middleX = (startX + target.x) / 2;
  return createSvgElement("path", { class: "edge", d: `M${startX},${startY} C${middleX},${startY} ${middleX},${endY} ${target.x},${endY}` });
}

function createStageBox(stage, { x, y }) {
  const fraction = stage.taskCount === 0 ? 0 : stage.finishedTaskCount / stage.taskCount;
  const label = `${stage.id} ${stage.name}`;
  const details = [
    `${stage.finishedTaskCount}/${stage.taskCount}`,
    stage.checkpointed ? "checkpointed" : stage.spilledBytes > 0 ? "spilled" : formatBytes(stage.outputBytes),
  ];
  return createSvgElement(
    "g",
    { class: `stage ${stage.runningTaskCount > 0 ? "active" : ""}`, transform: `translate(${x} ${y})` },
    createSvgElement("title", {}, label),
    createSvgElement("rect", { class: "box", width: STAGE.width, height: STAGE.height, rx: 5 }),
    createSvgElement("rect", { class: "bar", x: 6, y: STAGE.height - 7, width: (STAGE.width - 12) * fraction, height: 3 }),
    createSvgElement("text", { x: 6, y: 16 }, label.length > STAGE.maxNameLength ? `${label.slice(0, STAGE.maxNameLength)}…` : label),
    createSvgElement("text", { class: "muted", x: 6, y: 31 }, details.join(" · ")),
  );
}

export function createStageGraph(stages) {
  const positions = layOutStages(stages);
  const width = Math.max(...[...positions.values()].map(({ x }) => x)) + STAGE.width + 4;
  const height = Math.max(...[...positions.values()].map(({ y }) => y)) + STAGE.height + 4;
  return createSvgElement(
    "svg",
    { width, height, viewBox: `-2 -2 ${width} ${height}`, role: "img", "aria-label": "Stage graph" },
    stages.map((stage) =>
      stage.inputStageIds.filter((id) => positions.has(id)).map((id) => createEdge(positions.get(id), positions.get(stage.id))),
    ),
    stages.map((stage) => createStageBox(stage, positions.get(stage.id))),
  );
}

/** Plots at least two `samples` over time, with a vertical line at each of `faultTimes`. */
export function createLineChart(title, samples, getValue, formatValue, faultTimes) {
  const [startMillis, endMillis] = [samples[0].timeMillis, samples.at(-1).timeMillis];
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
      faultTimes
        .filter((timeMillis) => timeMillis >= startMillis && timeMillis <= endMillis)
        .map((timeMillis) => createSvgElement("path", { class: "fault", d: `M${getX(timeMillis)},${CHART.top} V${baseY}` })),
      createSvgElement("polyline", { class: "series", points: samples.map((sample) => `${getX(sample.timeMillis)},${getY(getValue(sample))}`).join(" ") }),
      createLabel(CHART.left - 5, CHART.top + 6, "end", formatValue(maxValue)),
      createLabel(CHART.left - 5, baseY, "end", "0"),
      createLabel(CHART.left, CHART.height - 4, "start", formatTime(startMillis)),
      createLabel(CHART.width, CHART.height - 4, "end", formatTime(endMillis)),
    ),
  );
}
