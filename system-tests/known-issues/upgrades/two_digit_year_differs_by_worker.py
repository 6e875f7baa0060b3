"""rollout-2: under an upgraded leader, a stream job parses `yy` as 2055 on a worker of e39a200f, and as 1955 after that worker's upgrade.

The master is upgraded first, as `helm upgrade` can do. The control run upgrades the worker before it submits the job.
"""

import datetime
import os

from harness.cluster import describe_job
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options


def check_behavior(environment, is_control):
    cluster, events = start_cluster(environment, get_previous_launcher()), EventDirectory(environment)
    restart_nodes(cluster, os.environ["KEELSON"], "m0", *(["w0"] if is_control else []))
    sink = f"CREATE TABLE totals (birth_year BIGINT PRIMARY KEY NOT ENFORCED, n BIGINT) {format_delta_options('totals')};"
    job_id = cluster.submit_job(f"""{STREAM_SETTINGS} SET 'sql.dialect' = 'trino'; {sink} CREATE TABLE events (born VARCHAR) {events.options};
        INSERT INTO totals SELECT year(parse_datetime(born, 'yy')), count(*) FROM events GROUP BY 1;""")

    def process_event(event_id):
        events.write_events({"id": event_id, "born": f"{(datetime.date.today().year + 25) % 100:02}"})
        wait_until(lambda: (job := cluster.get_job(job_id))["state"] == "FAILED" or (job["stream"] or {}).get("eventCount") == event_id,
                   f"event {event_id}")

    expected = "one row with the count 2, or a job that fails before it writes"
    process_event(1)
    if (job := cluster.get_job(job_id))["state"] == "FAILED":
        return "e39a200f" in describe_job(job), expected, describe_job(job)
    restart_nodes(cluster, os.environ["KEELSON"], "w0")
    process_event(2)
    cluster.stop_job(job_id)
    rows = cluster.query_rows(f"{sink} SELECT * FROM totals ORDER BY birth_year")
    return len(rows) == 1, expected, rows


run_scenario(check_behavior)
