// The overview: nodes by rack, jobs, resource groups, and the cluster's events.

import { fetchJson } from "./api.js";
import { createEventTable, createFigures, createJobLink, createMessage, createSection, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { createJobSection, fetchJobList } from "./job-list.js";

// Above this many workers, each is a square whose tooltip has its name.
const MAX_NAMED_WORKER_COUNT = 60;
// Above this many racks, all workers share one row.
const MAX_RACK_ROW_COUNT = 30;
const MAX_LINKED_JOB_COUNT = 5;
const NAME_ORDER = new Intl.Collator("en", { numeric: true });

/** @param {NodeStatus} node @param {boolean} showsName */
function createNodeTile(node, showsName) {
  const masterRole = node.leader ? "leader" : "follower";
  const load = node.role === "worker" ? `tasks ${node.runningTaskCount}, slots ${node.slotCount}` : masterRole;
  const detail = node.state === "ALIVE" ? load : node.state;
  return createElement(
    "span",
    { class: `node ${node.state} ${showsName ? "" : "compact"}`, "data-key": node.id, title: `${node.id} at ${node.address}: ${detail}` },
    showsName && [createElement("b", {}, node.id), createElement("small", {}, detail)],
  );
}

/** @param {string} label @param {NodeStatus[]} nodes @param {boolean} showsNames */
function createNodeRow(label, nodes, showsNames) {
  const sortedNodes = nodes.toSorted((left, right) => NAME_ORDER.compare(left.id, right.id));
  return createElement(
    "div",
    { class: "rack", "data-key": label },
    createElement("span", { class: "muted" }, label),
    createElement("div", {}, sortedNodes.map((node) => createNodeTile(node, showsNames))),
  );
}

/** @param {NodeStatus[]} workers */
function createWorkerRows(workers) {
  const racks = [...Map.groupBy(workers, (worker) => worker.rack ?? "")].sort(([left], [right]) => NAME_ORDER.compare(left, right));
  const showsNames = workers.length <= MAX_NAMED_WORKER_COUNT;
  return racks.length > MAX_RACK_ROW_COUNT
    ? createNodeRow("workers", workers, showsNames)
    : racks.map(([rack, rackWorkers]) => createNodeRow(rack, rackWorkers, showsNames));
}

/** @param {GroupStatus[]} groups */
function createGroupTable(groups) {
  return createTable(
    {
      Group: (group) => group.name,
      "Guaranteed share": (group) => `${group.guaranteedPercent}%`,
      "Maximum share": (group) => `${group.maxPercent}%`,
      Tasks: (group) => group.runningTaskCount,
      "Running batch jobs": (group) => `${group.runningJobCount} of ${group.maxRunningJobCount}`,
      Queued: (group) => group.queuedJobIds.length,
      "Oldest in the queue": (group) => createMessage(group.queuedJobIds.slice(0, MAX_LINKED_JOB_COUNT).map((jobId) => [createJobLink(jobId), " "])),
    },
    groups,
    (group) => group.name,
  );
}

/** @param {ClusterStatus} cluster @returns {Promise<Content>} */
export async function renderClusterPage(cluster) {
  const [jobList, { entries }, { groups }] = await Promise.all([fetchJobList(), fetchJson("/cluster/events"), fetchJson("/groups")]);
  const { master: masters = [], worker: workers = [] } = Object.groupBy(cluster.nodes, (node) => node.role);
  const aliveWorkers = workers.filter((worker) => worker.state === "ALIVE");
  const counts = jobList.countsByState;
  return [
    createFigures({
      "Workers alive": `${aliveWorkers.length} of ${workers.length}`,
      Slots: aliveWorkers.reduce((sum, worker) => sum + worker.slotCount, 0),
      "Running jobs": counts.RUNNING + counts.COMMITTING,
      "Queued jobs": counts.QUEUED,
      "Failed jobs": counts.FAILED,
      "Abandoned jobs": counts.ABANDONED,
    }),
    createSection("Nodes", createNodeRow("masters", masters, true), createWorkerRows(workers)),
    createJobSection(jobList),
    createSection("Resource groups", createGroupTable(groups)),
    createSection("Worker events", createEventTable(entries)),
  ];
}
