"""The check for a reloaded append table depends on whether the table's row in pg_class has changed.

TRIGGER=delete (default): older rows are restored by DELETE and INSERT, and the job continues without a committed row.
With --control, the restore uses TRUNCATE.
TRIGGER=grant or vacuum: a consumer updates all rows, GRANT or VACUUM FULL follows, and the job fails.
With --control, that statement is omitted.
"""

import os

from delivery_support import create_stream_script, require_value, start_servers, wait_for_value
from node_support import IS_CONTROL, run_check

MAX_ID_QUERY = "SELECT max(id) FROM lines"
TRIGGER = os.environ.get("TRIGGER", "delete")


def check_detection(cluster):
    postgres = start_servers(cluster, "CREATE TABLE lines (id int, status text)")
    job_id = cluster.start_job(create_stream_script(
        f"CREATE TABLE lines (id INT, status VARCHAR) {postgres.format_options('lines')}; INSERT INTO lines SELECT id, 'new' FROM events"))
    cluster.write_events([{"id": 1}])
    require_value(cluster, postgres, job_id, MAX_ID_QUERY, 1)
    postgres.run_sql("CREATE TABLE backup AS TABLE lines" if TRIGGER == "delete" else "UPDATE lines SET status = 'billed'")
    cluster.write_events([{"id": 2}])
    require_value(cluster, postgres, job_id, MAX_ID_QUERY, 2)
    if TRIGGER == "delete":
        postgres.run_sql(f"{'TRUNCATE' if IS_CONTROL else 'DELETE FROM'} lines; INSERT INTO lines TABLE backup")
    else:
        postgres.run_sql("UPDATE lines SET status = 'billed'")
        if not IS_CONTROL:
            postgres.run_sql("GRANT SELECT ON lines TO PUBLIC" if TRIGGER == "grant" else "VACUUM FULL lines")
    cluster.write_events([{"id": 3}])
    wait_for_value(cluster, postgres, job_id, MAX_ID_QUERY, 3)
    status = cluster.describe_job(job_id)
    expected = "SINK_CONFLICT" if TRIGGER == "delete" else "RUNNING"
    return expected in status, expected, f"the ids {postgres.run_sql('SELECT id FROM lines ORDER BY id')}, {status}"


run_check(check_detection)
