"""An unchanged script that joins a PostgreSQL table resumes with its predecessor's deleted table copy, and fails at every resume.

TRIGGER=upgrade (default): 272d3c3b starts the job, and the table has a `numeric` column. TRIGGER=alter: no upgrade, but
an integer column becomes a bigint while the job is stopped. --control omits the upgrade and the ALTER TABLE.
"""

import os
import time

from node_support import IS_CONTROL, print_step, run_check, support
from upgrade_support import start_release, submit_stream, wait_for_rows

IS_UPGRADE = os.environ.get("TRIGGER", "upgrade") == "upgrade"


def check_resume(cluster):
    postgres = cluster.start_postgres()
    postgres.run_sql(f"CREATE TABLE rates (depot int, rate {'numeric' if IS_UPGRADE else 'int'}); INSERT INTO rates VALUES (1, 2)")
    script = f"""{support.STREAM_SETTINGS} SET 'stream.snapshot-tables' = 'rates';
        {support.declare_monitored_events('depot INT, weight INT')} CREATE TABLE rates {postgres.format_options('rates')};
        CREATE TABLE totals (depot INT, amount DECIMAL(38, 2), PRIMARY KEY (depot) NOT ENFORCED) {support.format_delta_options('totals')};
        INSERT INTO totals SELECT depot, SUM(weight * CAST(rate AS DECIMAL(10, 2))) FROM events JOIN rates USING (depot) GROUP BY depot;"""
    start_release(cluster, "KEELSON_272D" if IS_UPGRADE and not IS_CONTROL else "KEELSON")
    job_id = submit_stream(cluster, script)
    cluster.write_events([{"depot": 1, "weight": 1}])
    support.assert_control("first event", [(1, 2)], wait_for_rows(cluster, job_id, "totals", [(1, 2)]))
    start_release(cluster, "KEELSON")
    cluster.write_events([{"depot": 1, "weight": 10}])
    support.assert_control("second event", [(1, 22)], wait_for_rows(cluster, job_id, "totals", [(1, 22)]))
    cluster.stop_job(job_id)
    if not IS_UPGRADE and not IS_CONTROL:
        postgres.run_sql(os.environ.get("STATEMENT", "ALTER TABLE rates ALTER rate TYPE bigint"))
    time.sleep(5)
    cluster.write_events([{"depot": 1, "weight": 100}])
    for reload_mode in ("false", "true", "unchanged"):
        response = cluster.post_job(script, job_id, {"stream.resume.reload-tables": reload_mode})
        job_id = response.get("jobId", job_id)
        rows = wait_for_rows(cluster, job_id, "totals", [(1, 222)])
        print_step(reload_mode, response, rows, cluster.describe_job(job_id))
        if not cluster.is_finished(job_id):
            break
    else:
        for columns in ("", "(depot INT, rate VARCHAR)" if IS_UPGRADE else "(depot INT, rate INT)"):
            print_step("edited", columns, cluster.post_job(script.replace("TABLE rates", "TABLE rates " + columns), job_id))
    return rows == [(1, 222)], "the amount 222", f"{rows[0][1]}, {cluster.describe_job(job_id)}"


run_check(check_resume)
