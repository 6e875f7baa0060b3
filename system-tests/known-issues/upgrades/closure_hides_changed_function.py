"""releases-3: a changed function inside TRY or a lambda escapes the checks of an upgrade, so a stream job counts one key under two values.

With TRIGGER=year, the job is submitted between the master's and the worker's upgrade, and parses `yy`. Otherwise a running job
of e39a200f has a word boundary. The control run calls the function without TRY.
"""

import datetime
import os

from harness.cluster import describe_job
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import poll_until, run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options

USES_YEAR = os.environ.get("TRIGGER") == "year"
CALL, TEXT = (("year(parse_datetime(label, 'yy'))", f"{(datetime.date.today().year + 25) % 100:02}") if USES_YEAR
              else (r"if(regexp_like(label, '\bm\b'), 1, 0)", "5 m\u00b2"))


def check_behavior(environment, is_control):
    cluster, events, launcher = start_cluster(environment, get_previous_launcher()), EventDirectory(environment), os.environ["KEELSON"]
    if USES_YEAR:
        restart_nodes(cluster, launcher, "m0")
    sink = f"CREATE TABLE totals (category BIGINT PRIMARY KEY NOT ENFORCED, n BIGINT) {format_delta_options('totals')};"
    job_id = cluster.submit_job(f"""{STREAM_SETTINGS} SET 'sql.dialect' = 'trino'; {sink} CREATE TABLE events (label VARCHAR) {events.options};
        INSERT INTO totals SELECT {CALL if is_control else f"try({CALL})"}, count(*) FROM events GROUP BY 1;""")

    def is_settled(event_count):
        job = cluster.get_job(job_id)
        return job["state"] == "FAILED" or (job["stream"] or {}).get("eventCount") == event_count

    events.write_events({"id": 1, "label": TEXT})
    poll_until(lambda: is_settled(1) or "of this release" in describe_job(cluster.get_job(job_id)), 90)
    restart_nodes(cluster, launcher, "w0", "m0")
    events.write_events({"id": 2, "label": TEXT})
    wait_until(lambda: is_settled(2), "event 2")
    if (job := cluster.get_job(job_id))["state"] != "FAILED":
        cluster.stop_job(job_id)
    rows = cluster.query_rows(f"{sink} SELECT * FROM totals ORDER BY category")
    return len(rows) == 1, "one row with the count 2, or UNACCEPTED_CHANGE", f"{rows} from a job that is {describe_job(job)[:100]}"


run_scenario(check_behavior)
