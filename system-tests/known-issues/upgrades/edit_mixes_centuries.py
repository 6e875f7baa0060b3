"""centuries-1: after an edit of a job of e39a200f, yy has the former century for a column and the new one for a constant.

The difference of two equal dates becomes 100 years. The edit adds a job name. --control uses the year 26 instead of 55.
"""

import os

from harness.cluster import RequestRefused
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import Environment, run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options, read_delta_rows


def check_edit_has_one_century(environment: Environment, is_control: bool) -> tuple[bool, str, str]:
    cluster, events = start_cluster(environment, get_previous_launcher()), EventDirectory(environment)
    label, table_path = "26" if is_control else "55", environment.directory / "totals"
    script = f"""{STREAM_SETTINGS} SET 'sql.dialect' = 'trino'; CREATE TABLE events (label VARCHAR) {events.options};
        CREATE TABLE totals (due_year BIGINT PRIMARY KEY NOT ENFORCED, row_count BIGINT, difference BIGINT) {format_delta_options('totals')};
        INSERT INTO totals SELECT due_year, row_count, due_year - year(parse_datetime('{label}', 'yy'))
        FROM (SELECT year(parse_datetime(label, 'yy')) AS due_year, count(*) AS row_count FROM events GROUP BY 1);"""
    job_id = cluster.submit_job(script)
    events.write_events({"id": 1, "label": label})
    wait_until(lambda: read_delta_rows(table_path), "the first event")
    cluster.stop_job(job_id)
    restart_nodes(cluster, os.environ["KEELSON"], "w0", "m0")
    expected = "the difference 0, or a refused edit"
    try:
        cluster.submit_job(f"SET 'pipeline.name' = 'totals'; {script}", job_id)
    except RequestRefused as refusal:
        return not is_control, expected, str(refusal)
    events.write_events({"id": 2, "label": label})
    rows = wait_until(lambda: [row for row in read_delta_rows(table_path) if row["row_count"] == 2], "the second event")
    return rows[0]["difference"] == 0, expected, f"the difference {rows[0]['difference']}"


run_scenario(check_edit_has_one_century)
