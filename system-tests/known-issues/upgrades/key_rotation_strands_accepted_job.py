"""rollout-8: a job of e39a200f that was resumed before the activation cannot be resumed after a later rotation of `encryption.key`.

The job reads a catalog view, and has accepted `earlier-plan`. The control run resumes it after the activation instead.
"""

import os
import re

from harness.cluster import RequestRefused
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options

SCRIPT = f"""{STREAM_SETTINGS} SET 'sql.dialect' = 'trino';
    CREATE TABLE latest (depot INT PRIMARY KEY NOT ENFORCED, parcel INT, cents INT) {format_delta_options("latest")};
    INSERT INTO latest SELECT depot, max_by(parcel, id), max_by(cents, id) FROM billing.scans GROUP BY depot;"""
ACCEPTANCE = {"stream.resume.accept-changes": "earlier-plan"}


def check_behavior(environment, is_control):
    cluster, events, launcher = start_cluster(environment, get_previous_launcher()), EventDirectory(environment), os.environ["KEELSON"]
    cluster.run_job(f"""CREATE SCHEMA billing; CREATE TABLE billing.events (id INT, depot INT, parcel INT, cents INT) {events.options};
        CREATE VIEW billing.scans AS SELECT * FROM billing.events""")

    def process_event(job_id, event_id):
        events.write_events({"id": event_id, "depot": 1, "parcel": 2, "cents": 3})
        wait_until(lambda: (cluster.get_job(job_id)["stream"] or {}).get("eventCount") == event_id, f"event {event_id}")
        cluster.stop_job(job_id)
        return job_id

    def activate_formats():
        cluster.master_options = ["upgrade.activation-delay-millis=1000"]
        restart_nodes(cluster, launcher, "m0")
        wait_until(lambda: re.search(r"^keelson_active_protocol_version\S* 7", cluster.send_request("m0", "GET", "/metrics")[1], re.MULTILINE),
                   "protocol version 7")

    job_id = process_event(cluster.submit_job(SCRIPT), 1)
    restart_nodes(cluster, launcher, "w0", "m0")
    if is_control:
        activate_formats()
    job_id = process_event(cluster.submit_job(SCRIPT, job_id, ACCEPTANCE), 2)
    activate_formats()

    cluster.kill_node("m0")
    (cluster.credentials / "encryption.key").rename(cluster.credentials / "previous-encryption.keys")
    environment.run_command(launcher, "credentials", cluster.credentials)
    (cluster.storage / "key-digests" / (cluster.credentials / "cluster-id").read_text().strip()).unlink()
    restart_nodes(cluster, launcher, "m0")
    wait_until(lambda: "encrypted" in (environment.directory / "m0.log").read_text().lower(), "the catalog's encryption under the new key")
    try:
        process_event(cluster.submit_job(SCRIPT, job_id, ACCEPTANCE), 3)
    except RequestRefused as refusal:
        return False, "a resume", refusal.body["message"]
    return True, "a resume", "a resume"


run_scenario(check_behavior)
