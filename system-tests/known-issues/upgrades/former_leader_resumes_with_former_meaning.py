"""rollout-7: after a downgrade, a leader of e39a200f resumes a job of this release with the former meaning of a folded constant.

The control run omits the downgrade.
"""

import datetime
import os

from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options, read_delta_rows

# The two releases give this year different centuries.
YEAR_TEXT = f"{(datetime.date.today().year + 25) % 100:02}"


def check_behavior(environment, is_control):
    cluster, events = start_cluster(environment, get_previous_launcher()), EventDirectory(environment)
    restart_nodes(cluster, os.environ["KEELSON"], "w0", "m0")
    sink = f"CREATE TABLE totals (category BIGINT, n BIGINT) {format_delta_options('totals')};"
    script = f"""{STREAM_SETTINGS} SET 'sql.dialect' = 'trino'; {sink} CREATE TABLE events (label VARCHAR) {events.options};
        INSERT INTO totals SELECT year(parse_datetime('{YEAR_TEXT}', 'yy')), length(label) / 2 FROM events;"""

    def process_event(event_id, resume_job_id):
        job_id = cluster.submit_job(script, resume_job_id)
        events.write_events({"id": event_id, "label": YEAR_TEXT})
        wait_until(lambda: sum(row["n"] for row in read_delta_rows(environment.directory / "totals")) == event_id, f"event {event_id}")
        cluster.stop_job(job_id)
        return job_id

    first_job_id = process_event(1, None)
    if not is_control:
        restart_nodes(cluster, get_previous_launcher(), "w0", "m0")
    process_event(2, first_job_id)
    rows = cluster.query_rows(f"{sink} SELECT category, SUM(n) FROM totals GROUP BY category ORDER BY category")
    return len(rows) == 1, "one row with the count 2", rows


run_scenario(check_behavior)
