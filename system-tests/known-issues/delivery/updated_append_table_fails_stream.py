"""A consumer sets the status of appended rows, and the stream job ends with SINK_CONFLICT although no row is missing.

TRIGGER=update (default): the UPDATE has no WHERE. With --control, it selects the new rows.
TRIGGER=dump: the UPDATE selects the new rows, and the stopped job's database is reloaded from a current pg_dump that
includes keelson_commits_v1. With --control, the database is not reloaded.
"""

import os
import subprocess

from delivery_support import create_stream_script, require_value, start_servers, wait_for_value
from node_support import IS_CONTROL, run_check

USES_DUMP = os.environ.get("TRIGGER") == "dump"
ROW_COUNT_QUERY = "SELECT count(*) FROM lines"


def reload_database(postgres):
    binary_directory = postgres.find_binary_directory()
    arguments = ["-h", "127.0.0.1", "-p", str(postgres.port), "-U", "test", "postgres"]
    dump = subprocess.check_output([binary_directory / "pg_dump", "--clean", *arguments])
    subprocess.run([binary_directory / "psql", "-v", "ON_ERROR_STOP=1", *arguments], input=dump, capture_output=True, check=True)


def check_appends(cluster):
    postgres = start_servers(cluster, "CREATE TABLE lines (id int, status text)")
    script = create_stream_script(f"""CREATE TABLE lines (id INT, status VARCHAR) {postgres.format_options('lines')};
        INSERT INTO lines SELECT id, 'new' FROM events""")
    job_id = cluster.start_job(script)
    for event_id in (1, 2):
        cluster.write_events([{"id": event_id}])
        require_value(cluster, postgres, job_id, ROW_COUNT_QUERY, event_id)
        postgres.run_sql("UPDATE lines SET status = 'billed'" + (" WHERE status = 'new'" if IS_CONTROL or USES_DUMP else ""))
    if USES_DUMP:
        cluster.stop_job(job_id)
        if not IS_CONTROL:
            reload_database(postgres)
        submission = cluster.submit_job(script, "--resume", job_id)
        if not submission.is_successful:
            return False, "an accepted resume", submission
        job_id = submission.get_job_id()
    cluster.write_events([{"id": 3}])
    return wait_for_value(cluster, postgres, job_id, ROW_COUNT_QUERY, 3), "RUNNING with 3 rows", cluster.describe_job(job_id)


run_check(check_appends)
