// The parts of openapi.yaml that the UI reads.

type Content = Node | string | number | false | null | undefined | Content[];

interface JobStatus {
  id: string;
  name: string;
  user: string | null;
  state: string;
  progress: number | null;
  submitTimeMillis: number;
  endTimeMillis: number | null;
  error: { code: string; message: string } | null;
  waitCauses: string[];
  warnings: string[];
  hasResult: boolean;
  tasks: TaskTotals;
  stages: StageStatus[];
  stream: StreamStatus | null;
  tables: { name: string; location: string; state: string; cause: string | null }[];
}

interface JobList {
  jobs: JobStatus[];
  matchCount: number;
  countsByState: Record<string, number>;
}

interface TaskTotals {
  finishedTaskCount: number;
  taskSeconds: number;
  recomputedTaskCount: number;
  recomputedTaskSeconds: number;
  lostTaskSeconds: number;
  failedAttemptCount: number;
  spilledBytes: number;
  partial: boolean;
}

interface StageStatus {
  id: number;
  name: string;
  inputStageIds: number[];
  taskCount: number;
  runningTaskCount: number;
  finishedTaskCount: number;
  outputRowCount: number;
  outputBytes: number;
  spilledBytes: number;
  taskSeconds: number;
  meanTaskSeconds: number;
  maxTaskSeconds: number;
  checkpointed: boolean;
  partial: boolean;
  critical: boolean;
  operators: string[];
  sqlLines: string[];
}

type StreamField = "eventCount" | "eventsPerSecond" | "lagMillis" | "restartCount" | "parallelism" | "backlogEventCount" | "deadLetterCount" | "stateBytes";

interface StreamStatus extends Record<StreamField, number | null> {
  checkpointId: number;
  unknownFields: string[];
}

interface Sample {
  timeMillis: number;
  progress: number;
  recomputedTaskSeconds: number;
  lostTaskSeconds: number;
  eventsPerSecond: number | null;
  lagMillis: number | null;
  checkpointDurationMillis: number | null;
}

interface LogEntry {
  timeMillis: number;
  level: string;
  message: string;
}

interface NodeStatus {
  id: string;
  role: string;
  rack: string | null;
  address: string;
  state: string;
  leader: boolean;
  slotCount: number;
  runningTaskCount: number;
}

interface ClusterStatus {
  clusterId: string;
  epoch: number;
  nodes: NodeStatus[];
}

interface GroupStatus {
  name: string;
  guaranteedPercent: number;
  maxPercent: number;
  runningJobCount: number;
  maxRunningJobCount: number;
  runningTaskCount: number;
  queuedJobIds: string[];
}

interface SessionStatus {
  role: string;
  user: string | null;
  masterUrls: string[];
}

interface ResultPage {
  columns: { name: string; type: string }[];
  rows: (string | null)[][];
  nextPageToken: string | null;
}
