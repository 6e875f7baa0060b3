// The stage graph and the stage table of a batch job.

import { createMessage, createSection, createTable } from "./components.js";
import { createElement, createSvgElement } from "./dom.js";
import { formatBytes, formatCount, formatSeconds } from "./format.js";

const GRAPH = { columnWidth: 48, rowHeight: 32, radius: 12 };

/** @param {StageStatus} stage */
function getState(stage) {
  if (stage.runningTaskCount > 0) return "RUNNING";
  return stage.finishedTaskCount === stage.taskCount ? "SUCCEEDED" : "INFO";
}

/** Puts each stage in the column after those of its inputs. @param {StageStatus[]} stages */
function computePositions(stages) {
  /** @type {{ columnIndex: number, x: number, y: number }[]} */
  const positions = [];
  /** @type {number[]} */
  const rowCounts = [];
  for (const stage of stages) {
    const columnIndex = Math.max(0, ...stage.inputStageIds.map((id) => positions[id].columnIndex + 1));
    rowCounts[columnIndex] = (rowCounts[columnIndex] ?? 0) + 1;
    positions[stage.id] = { columnIndex, x: (columnIndex + 0.5) * GRAPH.columnWidth, y: (rowCounts[columnIndex] - 0.5) * GRAPH.rowHeight };
  }
  return positions;
}

/** @param {StageStatus[]} stages */
function createStageGraph(stages) {
  const positions = computePositions(stages);
  /** @param {StageStatus} stage */
  const createEdges = (stage) => {
    const criticalInputId = Math.max(...stage.inputStageIds.filter((id) => stage.critical && stages[id].critical));
    return stage.inputStageIds.map((id) => {
      const [start, end] = [positions[id], positions[stage.id]];
      // An edge that skips a column bends, so that it does not run through that column's stage.
      const controlY = (start.y + end.y) / 2 + (end.columnIndex - start.columnIndex > 1 ? GRAPH.rowHeight : 0);
      return createSvgElement("path", {
        class: id === criticalInputId ? "edge critical" : "edge",
        d: `M${start.x},${start.y} Q${(start.x + end.x) / 2},${controlY} ${end.x},${end.y}`,
      });
    });
  };
  /** @param {StageStatus} stage */
  const createVertex = (stage) =>
    createSvgElement(
      "g",
      { transform: `translate(${positions[stage.id].x} ${positions[stage.id].y})` },
      createSvgElement("title", {}, `${stage.name}: ${stage.operators.join(", ")}`),
      createSvgElement("circle", { class: `stage ${getState(stage)} ${stage.critical ? "critical" : ""}`, r: GRAPH.radius }),
      createSvgElement("text", { y: 4, "text-anchor": "middle" }, stage.id),
    );
  const width = Math.max(...positions.map((position) => position.x)) + GRAPH.columnWidth / 2;
  const height = Math.max(...positions.map((position) => position.y)) + GRAPH.rowHeight;
  return createSvgElement("svg", { width, height, role: "img", "aria-label": "Stage graph" }, stages.map(createEdges), stages.map(createVertex));
}

/** Sizes come from finished tasks, whose results a new leader may lack. @param {StageStatus} stage @param {string} text */
function formatIfMeasured(stage, text) {
  return stage.partial || (stage.finishedTaskCount === 0 && stage.runningTaskCount > 0) ? "unknown" : text;
}

/** @param {StageStatus[]} stages @param {string} taskTimePrefix */
function createStageTable(stages, taskTimePrefix) {
  return createTable(
    {
      Stage: (stage) => createElement(stage.critical ? "mark" : "span", {}, stage.id),
      Name: (stage) => createElement("span", { class: "name" }, stage.name),
      "SQL lines": (stage) => createElement("span", { class: "lines" }, stage.sqlLines.join(", ")),
      Tasks: (stage) => [
        createElement("progress", { value: stage.finishedTaskCount, max: stage.taskCount }),
        ` ${stage.finishedTaskCount} of ${stage.taskCount}`,
        stage.runningTaskCount > 0 && `, ${stage.runningTaskCount} assigned`,
      ],
      Rows: (stage) => formatIfMeasured(stage, formatCount(stage.outputRowCount)),
      Shuffled: (stage) => formatIfMeasured(stage, formatBytes(stage.outputBytes)) + (stage.checkpointed ? ", checkpointed" : ""),
      Spilled: (stage) => stage.spilledBytes > 0 && formatBytes(stage.spilledBytes),
      "Task time": (stage) => (stage.partial ? "unknown" : taskTimePrefix + formatSeconds(stage.taskSeconds)),
      "Slowest / mean": (stage) => stage.meanTaskSeconds > 0 && !stage.partial && `${(stage.maxTaskSeconds / stage.meanTaskSeconds).toFixed(1)}×`,
      Operators: (stage) => createMessage(stage.operators.join(", ")),
    },
    stages,
    (stage) => stage.id,
    "No stage has been planned.",
  );
}

/** @param {StageStatus[]} stages @param {string} taskTimePrefix marks task times as lower bounds after a failover */
export function createStageSections(stages, taskTimePrefix) {
  return [stages.length > 0 && createSection("Stage graph and critical path", createStageGraph(stages)), createSection("Stages", createStageTable(stages, taskTimePrefix))];
}
