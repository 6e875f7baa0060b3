"""rollout-1: a job of e39a200f that joins a bounded Debezium table resumes with other values of it, without an acceptance.

The job groups by a date that is declared as VARCHAR. The control run resumes it under e39a200f.
"""

import json
import os

from harness.cluster import RequestRefused
from harness.kafka import KafkaBroker
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options

ROW_FIELDS = [{"field": "id", "type": "int32"}, {"field": "opened", "type": "int32", "name": "io.debezium.time.Date"}]
CHANGE_EVENT = {
    "schema": {"type": "struct", "fields": [{"field": name, "type": "struct", "fields": ROW_FIELDS} for name in ("before", "after")]},
    "payload": {"after": {"id": 1, "opened": 19001}, "op": "c", "source": {"lsn": 100, "ts_ms": 1_700_000_000_000}}}


def check_behavior(environment, is_control):
    cluster, kafka, scans = start_cluster(environment, get_previous_launcher()), KafkaBroker(environment), EventDirectory(environment)
    kafka.create_topic("depots")
    producer = kafka.create_producer()
    producer.produce("depots", json.dumps(CHANGE_EVENT))
    producer.flush(60)
    sink = f"CREATE TABLE totals (opened VARCHAR PRIMARY KEY NOT ENFORCED, n BIGINT) {format_delta_options('totals')};"
    script = f"""{STREAM_SETTINGS} SET 'stream.snapshot-tables' = 'depots'; SET 'stream.snapshot-tables.on-change' = 'ignore'; {sink}
        CREATE TABLE scans (depot_id INT) {scans.options};
        CREATE TABLE depots (id INT PRIMARY KEY NOT ENFORCED, opened VARCHAR)
          {kafka.format_options("depots", {"format": "debezium-json", "scan.bounded.mode": "latest-offset"})};
        INSERT INTO totals SELECT opened, COUNT(*) FROM scans JOIN depots ON depot_id = id GROUP BY opened;"""

    def process_scan(job_id, scan_id):
        scans.write_events({"scan_id": scan_id, "depot_id": 1})
        wait_until(lambda: (cluster.get_job(job_id)["stream"] or {}).get("eventCount") == scan_id, f"scan {scan_id}")
        cluster.stop_job(job_id)

    process_scan(job_id := cluster.submit_job(script), 1)
    if not is_control:
        restart_nodes(cluster, os.environ["KEELSON"], "w0", "m0")
    expected = "UNACCEPTED_CHANGE, or one row with the count 2"
    try:
        process_scan(cluster.submit_job(script, job_id), 2)
    except RequestRefused as refusal:
        return refusal.body["code"] == "UNACCEPTED_CHANGE", expected, refusal.body["code"]
    rows = cluster.query_rows(f"{sink} SELECT * FROM totals ORDER BY opened")
    return len(rows) == 1, expected, rows


run_scenario(check_behavior)
