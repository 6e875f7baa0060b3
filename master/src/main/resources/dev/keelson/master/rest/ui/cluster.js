// The overview: nodes by rack, jobs, and the cluster's events.

import {
  createBadge, createElement, createEventTable, createFigures, createSection, createTable,
  formatCount, formatJobDuration, formatLag, formatStreamField, formatTime,
} from "./dom.js";

const MAX_FINISHED_JOB_COUNT = 15;
// Above this many workers, each is a square whose tooltip has its name.
const MAX_NAMED_WORKER_COUNT = 60;

function createNodeTile(node, showsName) {
  const load = node.role === "worker" ? `tasks ${node.runningTaskCount}, slots ${node.slotCount}` : node.leader ? "leader" : "follower";
  const detail = node.state === "ALIVE" ? load : node.state;
  return createElement(
    "span",
    { class: `node ${node.state} ${showsName ? "" : "compact"}`, title: `${node.id} at ${node.address}: ${detail}` },
    showsName && [createElement("b", {}, node.id), createElement("small", {}, detail)],
  );
}

function createNodeRow(label, nodes, showsNames) {
  const sortedNodes = nodes.toSorted((left, right) => left.id.localeCompare(right.id, "en", { numeric: true }));
  return createElement(
    "div",
    { class: "rack" },
    createElement("span", { class: "muted" }, label),
    createElement("div", {}, sortedNodes.map((node) => createNodeTile(node, showsNames))),
  );
}

function createProgress(job) {
  if (job.stream) {
    const checkpoint = `checkpoint ${job.stream.checkpointId}`;
    return job.endTimeMillis
      ? checkpoint
      : `${checkpoint}, ${formatStreamField(job.stream, "eventsPerSecond", formatCount)} events/s, lag ${formatLag(job.stream)}`;
  }
  return [createElement("progress", { value: job.progress }), ` ${Math.floor(100 * job.progress)}%`];
}

function createJobTable(jobs) {
  const unfinishedJobs = jobs.filter((job) => job.endTimeMillis == null);
  const finishedJobs = jobs.filter((job) => job.endTimeMillis != null).sort((left, right) => right.endTimeMillis - left.endTimeMillis);
  const listedJobs = finishedJobs.filter((job, index) => index < MAX_FINISHED_JOB_COUNT || ["FAILED", "ABANDONED"].includes(job.state));
  return createTable(
    {
      Job: (job) => createElement("a", { href: `#/jobs/${job.id}` }, job.id),
      Output: (job) => createElement("span", { class: "name", title: job.name }, job.name),
      State: (job) => createBadge(job.state),
      Progress: createProgress,
      Submitted: (job) => formatTime(job.submitTimeMillis),
      Duration: formatJobDuration,
      "Wait cause or error": (job) => createElement("span", { class: "message" }, job.error?.message ?? [...job.waitCauses, ...job.warnings].join("\n")),
    },
    [...unfinishedJobs, ...listedJobs],
    "No job has been submitted.",
  );
}

export async function renderClusterPage(fetchJson, cluster) {
  const [{ jobs }, { entries }] = await Promise.all([fetchJson("/jobs"), fetchJson("/cluster/events")]);
  const { master: masters = [], worker: workers = [] } = Object.groupBy(cluster.nodes, (node) => node.role);
  const racks = [...Map.groupBy(workers, (worker) => worker.rack)].sort(([left], [right]) =>
    left.localeCompare(right, "en", { numeric: true }),
  );
  const aliveWorkers = workers.filter((worker) => worker.state === "ALIVE");
  const countJobs = (state) => jobs.filter((job) => job.state === state).length;
  return [
    createFigures({
      "Workers alive": `${aliveWorkers.length} of ${workers.length}`,
      Slots: aliveWorkers.reduce((sum, worker) => sum + worker.slotCount, 0),
      "Running jobs": countJobs("RUNNING") + countJobs("COMMITTING"),
      "Queued jobs": countJobs("QUEUED"),
      "Failed jobs": countJobs("FAILED"),
      "Abandoned jobs": countJobs("ABANDONED"),
    }),
    createSection(
      "Nodes",
      createNodeRow("masters", masters, true),
      racks.map(([rack, rackWorkers]) => createNodeRow(rack, rackWorkers, workers.length <= MAX_NAMED_WORKER_COUNT)),
    ),
    createSection("Jobs", createJobTable(jobs)),
    createSection("Worker events in this epoch", createEventTable(entries)),
  ];
}
