"""A stream job over a monitored directory, with its own subdirectory of a NodeCluster."""

import datetime
import json
import uuid

from node_support import SetupError, support, wait_until


class SubmissionRefused(Exception):
    """The leader did not accept a script."""


class StreamFixture:
    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        self.directory = cluster.directory / name
        (self.directory / "events").mkdir(parents=True)
        self.job_id = None
        self.file_count = self.event_count = 0

    def write_file(self, relative_path, rows):
        temporary_path = self.directory / "file.tmp"
        temporary_path.write_text("".join(json.dumps(row, default=str) + "\n" for row in rows))
        temporary_path.rename(self.directory / relative_path)

    def write_events(self, events):
        self.file_count += 1
        self.event_count += len(events)
        self.write_file(f"events/{self.file_count:05}.json", [event | {"file_index": self.file_count} for event in events])

    def submit_script(self, script, options=None):
        """Starts a job, which resumes the previous job of this fixture if there is one."""
        defaults = {"execution.checkpointing.interval": "1 s", "parallelism.default": "1"}
        response = self.cluster.call_api("POST", "jobs", {
            "requestId": str(uuid.uuid4()), "script": script, "options": defaults | (options or {}),
            "baseDirectory": str(self.directory), "resumeJobId": self.job_id})
        if response is None:
            raise SetupError("no leader responded to the submission")
        if "jobId" not in response:
            raise SubmissionRefused(str(response))
        self.job_id = response["jobId"]

    def get_stream_status(self):
        return self.cluster.get_job(self.job_id).get("stream") or {}

    def wait_for_counter(self, field_name, minimum):
        if not wait_until(lambda: self.get_stream_status().get(field_name, 0) >= minimum
                          or self.cluster.is_finished(self.job_id), timeout_seconds=60):
            raise SetupError(f"{field_name} is below {minimum} after 60 s: {self.describe_job()}")

    def wait_for_events(self):
        """Waits until all written events and four more checkpoints are committed, or the job has ended."""
        self.wait_for_counter("eventCount", self.event_count)
        self.wait_for_counter("checkpointId", self.get_stream_status().get("checkpointId", 0) + 4)

    def commit_events(self, events):
        self.write_events(events)
        self.wait_for_events()

    def stop_job(self):
        self.cluster.call_api("POST", f"jobs/{self.job_id}/stop")
        if not wait_until(lambda: self.cluster.is_finished(self.job_id), timeout_seconds=60):
            raise SetupError(f"the job is not finished 60 s after its stop: {self.describe_job()}")

    def describe_job(self):
        return self.cluster.describe_job(self.job_id)

    def read_rows(self, table_path="sink"):
        return sorted((tuple(row.values()) for row in self.cluster.read_delta(f"{self.name}/{table_path}")), key=str)


def declare_sink(columns):
    return f"CREATE TABLE sink ({columns}) {support.format_delta_options('sink')};"


def create_event(second):
    return {"depot": 1, "t": datetime.datetime(2024, 1, 1) + datetime.timedelta(seconds=second)}


WINDOW_SCRIPT = (
    support.declare_monitored_events("depot INT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '5' SECOND")
    + support.declare_dead_letter_table() + declare_sink("minute_end TIMESTAMP(3), event_count BIGINT")
    + """INSERT INTO sink SELECT window_end, COUNT(*)
         FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY window_end""")


def format_totals_script(query, depots_path="depots.json"):
    """Returns a script that upserts `query`, which may read the view `totals` and the bounded table `depots`."""
    return (support.declare_monitored_events("depot INT, cents BIGINT")
            + declare_sink("depot INT, cents BIGINT, PRIMARY KEY (depot) NOT ENFORCED")
            + f"CREATE TABLE depots (id INT, rate INT, fee INT) {support.format_file_options(depots_path, 'json')};"
            + ("SET 'stream.snapshot-tables' = 'depots';" if "depots" in query else "")
            + "CREATE VIEW totals AS SELECT depot, SUM(cents) AS cents FROM events GROUP BY depot;"
            + f"INSERT INTO sink {query}")


def create_depots(*depot_ids):
    return [{"id": depot_id, "rate": depot_id, "fee": 100} for depot_id in depot_ids]


def create_charges(cents):
    return [{"depot": depot, "cents": cents} for depot in (1, 2, 3)]
