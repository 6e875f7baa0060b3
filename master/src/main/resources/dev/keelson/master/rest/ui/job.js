// One job: its wait causes and error, its stage graph or stream charts, and its log.

import { createLineChart, createStageGraph } from "./charts.js";
import {
  createBadge, createElement, createEventTable, createFigures, createSection, createTable,
  formatBytes, formatCount, formatJobDuration, formatLag, formatSeconds, formatStreamField, formatTime,
} from "./dom.js";

// Events within this time of the first, such as the workers of one rack, count as one fault.
const FAULT_GROUP_MILLIS = 2000;

function formatSkew(stage) {
  const meanSeconds = stage.taskSeconds / stage.finishedTaskCount;
  return meanSeconds > 0 && !stage.partial ? `${(stage.maxTaskSeconds / meanSeconds).toFixed(1)}×` : "";
}

/** The figures come from task results, which a new leader may lack for a released stage. */
function formatIfMeasured(stage, text) {
  return (stage.taskSeconds > 0 && !stage.partial) || stage.runningTaskCount + stage.finishedTaskCount === 0 ? text : "unknown";
}

function createStageTable(stages) {
  return createTable(
    {
      Stage: (stage) => stage.id,
      Name: (stage) => createElement("span", { class: "name", title: stage.name }, stage.name),
      Tasks: (stage) => [
        createElement("progress", { value: stage.finishedTaskCount, max: stage.taskCount }),
        ` ${stage.finishedTaskCount} of ${stage.taskCount}`,
      ],
      Rows: (stage) => formatIfMeasured(stage, formatCount(stage.outputRowCount)),
      Output: (stage) => formatIfMeasured(stage, formatBytes(stage.outputBytes)),
      Spilled: (stage) => (stage.spilledBytes > 0 ? formatBytes(stage.spilledBytes) : ""),
      "Task time": (stage) => formatIfMeasured(stage, formatSeconds(stage.taskSeconds)),
      "Slowest / mean": formatSkew,
      "Lineage checkpoint": (stage) => (stage.checkpointed ? "yes" : ""),
    },
    stages,
    "No stage has been planned.",
  );
}

/** Attributes to each fault the task time that was recomputed between it and the next. */
function createFaultTable(job, samples, faultEntries) {
  const faults = [];
  for (const entry of faultEntries) {
    if (faults.length > 0 && entry.timeMillis - faults.at(-1).timeMillis < FAULT_GROUP_MILLIS) {
      faults.at(-1).laterEventCount++;
    } else {
      faults.push({ ...entry, laterEventCount: 0 });
    }
  }
  const getRecomputedSeconds = (fault) =>
    fault
      ? (samples.findLast((sample) => sample.timeMillis <= fault.timeMillis)?.recomputedTaskSeconds ?? 0)
      : job.tasks.recomputedTaskSeconds;
  return createTable(
    {
      Time: (fault) => formatTime(fault.timeMillis),
      Fault: (fault) =>
        createElement("span", { class: "message" }, fault.message, fault.laterEventCount > 0 && ` (and ${fault.laterEventCount} more)`),
      // Samples exist only for the current leader's time.
      "Recomputed until the next": (fault) =>
        samples.length > 0 && fault.timeMillis >= samples[0].timeMillis - FAULT_GROUP_MILLIS
          ? formatSeconds(Math.max(0, getRecomputedSeconds(faults[faults.indexOf(fault) + 1]) - getRecomputedSeconds(fault)))
          : "",
    },
    faults,
    "",
  );
}

function createBatchSections(job, samples, faultEntries) {
  const createChart = (title, getValue, formatValue) => createLineChart(title, samples, getValue, formatValue, faultEntries);
  const prefix = job.tasks.partial ? "≥ " : "";
  return [
    createFigures({
      Progress: `${Math.floor(100 * job.progress)}%`,
      Duration: formatJobDuration(job),
      "Finished tasks": prefix + formatCount(job.tasks.finishedTaskCount),
      "Task time": job.tasks.taskSeconds > 0 ? prefix + formatSeconds(job.tasks.taskSeconds) : "unknown",
      Recomputed: `${prefix}${job.tasks.recomputedTaskCount} tasks, ${formatSeconds(job.tasks.recomputedTaskSeconds)}`,
      "Failed attempts": prefix + job.tasks.failedAttemptCount,
      Spilled: prefix + formatBytes(job.tasks.spilledBytes),
    }),
    samples.length > 1 &&
      createElement(
        "div",
        { class: "charts" },
        createChart("Progress", (sample) => sample.progress, (value) => `${Math.round(100 * value)}%`),
        createChart("Recomputed task time", (sample) => sample.recomputedTaskSeconds, formatSeconds),
      ),
    faultEntries.length > 0 && createSection("Faults", createFaultTable(job, samples, faultEntries)),
    createSection("Stages", createElement("div", { class: "stages" }, createStageGraph(job.stages), createStageTable(job.stages))),
  ];
}

function createStreamSections(job, samples, faultEntries) {
  const createChart = (title, getValue, formatValue) => createLineChart(title, samples, getValue, formatValue, faultEntries);
  return [
    createFigures({
      Checkpoint: job.stream.checkpointId,
      Events: formatStreamField(job.stream, "eventCount", formatCount),
      "Events/s": formatStreamField(job.stream, "eventsPerSecond", formatCount),
      Lag: formatLag(job.stream),
      Restarts: formatStreamField(job.stream, "restartCount"),
      Parallelism: formatStreamField(job.stream, "parallelism"),
      Backlog: formatStreamField(job.stream, "backlogEventCount", formatCount),
      "Dead letters": formatStreamField(job.stream, "deadLetterCount", formatCount),
      State: formatStreamField(job.stream, "stateBytes", formatBytes),
      Duration: formatJobDuration(job),
    }),
    samples.length > 1 &&
      createElement(
        "div",
        { class: "charts" },
        createChart("Events per second", (sample) => sample.eventsPerSecond, formatCount),
        createChart("Lag of the committed view", (sample) => sample.lagMillis / 1000, formatSeconds),
        createChart("Checkpoint duration", (sample) => sample.checkpointDurationMillis / 1000, formatSeconds),
      ),
  ];
}

function createOutcomeTable(tables) {
  return createTable(
    {
      Table: (table) => table.name,
      Location: (table) => createElement("span", { class: "message" }, table.location),
      Commit: (table) => createBadge(table.state),
      Cause: (table) => createElement("span", { class: "message" }, table.cause ?? ""),
    },
    tables,
    "",
  );
}

export async function renderJobPage(fetchJson, jobId) {
  const [job, { entries }, { samples }] = await Promise.all(
    ["", "/logs", "/samples"].map((suffix) => fetchJson(`/jobs/${jobId}${suffix}`)),
  );
  const faultEntries = entries.filter((entry) => entry.level === "WARN");
  return [
    createElement("h1", {}, `Job ${job.id} `, createBadge(job.state), " ", createElement("small", { class: "muted" }, job.name)),
    job.error && createElement("p", { class: "alert ERROR message" }, `${job.error.code}: ${job.error.message}`),
    ...[...job.waitCauses, ...job.warnings].map((cause) => createElement("p", { class: "alert WARN message" }, cause)),
    job.tables.length > 0 && createSection("Tables", createOutcomeTable(job.tables)),
    ...(job.stream ? createStreamSections : createBatchSections)(job, samples, faultEntries),
    createSection("Log", createEventTable(entries)),
  ];
}
