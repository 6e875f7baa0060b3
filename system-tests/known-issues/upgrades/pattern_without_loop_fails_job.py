"""releases-4: an upgrade fails a job whose `topic-pattern` matches a topic that it writes, although that source only feeds a Delta table.

The control run lists the topics in `topic`.
"""

import json
import os

from harness.cluster import describe_job
from harness.kafka import KafkaBroker
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import HOST, run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, format_delta_options, format_options, read_delta_rows


def check_behavior(environment, is_control):
    cluster, kafka = start_cluster(environment, get_previous_launcher()), KafkaBroker(environment)
    for topic in ("raw", "scans_bonn", "scans_kiel"):
        kafka.create_topic(topic)
    producer = kafka.create_producer()
    options = {"connector": "kafka", "format": "json", "properties.bootstrap.servers": f"{HOST}:{kafka.port}"}
    options |= {"topic": "scans_bonn;scans_kiel"} if is_control else {"topic-pattern": "scans_.*"}
    job_id = cluster.submit_job(f"""{STREAM_SETTINGS} CREATE TABLE raw (id INT) {kafka.format_options("raw")};
        CREATE TABLE bonn (id INT) {kafka.format_options("scans_bonn")}; CREATE TABLE scans (id INT) {format_options(options)};
        CREATE TABLE archive (id INT) {format_delta_options("archive")};
        INSERT INTO bonn SELECT id FROM raw; INSERT INTO archive SELECT id FROM scans;""")

    def read_ids():
        return sorted(row["id"] for row in read_delta_rows(environment.directory / "archive"))

    def process_event(event_id):
        producer.produce("raw", json.dumps({"id": event_id}))
        producer.flush(60)
        wait_until(lambda: cluster.get_job(job_id)["state"] == "FAILED" or event_id in read_ids(), f"event {event_id}")

    process_event(1)
    restart_nodes(cluster, os.environ["KEELSON"], "w0", "m0")
    process_event(2)
    job = cluster.get_job(job_id)
    return job["state"] == "RUNNING" and read_ids() == [1, 2], "[1, 2] from a running job", f"{read_ids()} from a job that is {describe_job(job)}"


run_scenario(check_behavior)
