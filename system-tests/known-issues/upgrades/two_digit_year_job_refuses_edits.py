"""manuals-2: a job of e39a200f whose aggregation uses the pattern yy of parse_datetime refuses every edit after the upgrade.

The edit adds a job name. The control run uses the pattern yyyy.
"""

import os

from harness.cluster import RequestRefused
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options, read_delta_rows


def check_behavior(environment, is_control):
    cluster, events = start_cluster(environment, get_previous_launcher()), EventDirectory(environment)
    script = f"""{STREAM_SETTINGS} SET 'sql.dialect' = 'trino'; CREATE TABLE events (label VARCHAR) {events.options};
        CREATE TABLE totals (category BIGINT PRIMARY KEY NOT ENFORCED, n BIGINT) {format_delta_options('totals')};
        INSERT INTO totals SELECT year(parse_datetime(label, '{"yyyy" if is_control else "yy"}')), count(*) FROM events GROUP BY 1;"""
    job_id = cluster.submit_job(script)
    events.write_events({"label": "2026" if is_control else "26"})
    wait_until(lambda: read_delta_rows(environment.directory / "totals"), "the first event")
    cluster.stop_job(job_id)
    restart_nodes(cluster, os.environ["KEELSON"], "w0", "m0")
    try:
        cluster.submit_job(f"SET 'pipeline.name' = 'totals'; {script}", job_id,
                           {"stream.resume.accept-changes": "earlier-plan,trino-two-digit-years"})
    except RequestRefused as refusal:
        return False, "an accepted edit", refusal
    return True, "an accepted edit", "an accepted edit"


run_scenario(check_behavior)
