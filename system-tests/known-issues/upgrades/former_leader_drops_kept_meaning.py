"""manuals-1: a leader of e39a200f deploys a job that keeps the former results of a function with the new ones, so one key has two rows.

The master goes back before the worker, and the job's tasks then restart. The control run keeps the upgraded master.
"""

import os

from harness.cluster import describe_job
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options, read_delta_rows

# Only e39a200f has a word boundary before the superscript.
LABEL = "5 m\u00b2"


def check_behavior(environment, is_control):
    cluster, events, launcher = start_cluster(environment, get_previous_launcher()), EventDirectory(environment), os.environ["KEELSON"]
    script = f"""{STREAM_SETTINGS} SET 'sql.dialect' = 'trino'; CREATE TABLE events (label VARCHAR) {events.options};
        CREATE TABLE totals (category BOOLEAN PRIMARY KEY NOT ENFORCED, n BIGINT) {format_delta_options('totals')};
        INSERT INTO totals SELECT regexp_like(label, '\\bm\\b'), count(*) FROM events GROUP BY 1;"""

    def read_totals():
        return sorted((row["category"], row["n"]) for row in read_delta_rows(environment.directory / "totals"))

    def process_event(event_id):
        events.write_events({"id": event_id, "label": LABEL})
        wait_until(lambda: sum(count for _, count in read_totals()) == event_id or cluster.get_job(job_id)["state"] == "FAILED", f"event {event_id}")

    job_id = cluster.submit_job(script)
    process_event(1)
    cluster.stop_job(job_id)
    restart_nodes(cluster, launcher, "w0", "m0")
    job_id = cluster.submit_job(script, job_id, {"stream.resume.accept-changes": "trino-word-boundaries"})
    process_event(2)
    restart_nodes(cluster, launcher if is_control else get_previous_launcher(), "m0")
    restart_nodes(cluster, launcher, "w0")
    process_event(3)
    return len(read_totals()) == 1, "one row", f"{read_totals()} from a job that is {describe_job(cluster.get_job(job_id))}"


run_scenario(check_behavior)
