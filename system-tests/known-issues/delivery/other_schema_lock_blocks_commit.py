"""An open transaction that drops an unrelated schema blocks an INSERT OVERWRITE.

With --control, the dropped schema has no keelson_commits_v1.
"""

import psycopg

from delivery_support import start_servers
from node_support import IS_CONTROL, require_success, run_check, wait_until


def check_commit(cluster):
    postgres = start_servers(cluster, "CREATE SCHEMA staging; CREATE SCHEMA billing; CREATE TABLE billing.lines (id int)")
    if not IS_CONTROL:
        require_success(cluster.run_sql(f"CREATE TABLE t (id INT) {postgres.format_options('staging.lines')}; INSERT INTO t VALUES (1)"))
    with psycopg.connect(hostaddr="127.0.0.1", port=postgres.port, user="test", dbname="postgres") as connection:
        connection.execute("DROP SCHEMA staging CASCADE")
        job_id = cluster.start_job(f"CREATE TABLE t (id INT) {postgres.format_options('billing.lines')}; INSERT OVERWRITE t VALUES (1)")
        wait_until(lambda: cluster.is_finished(job_id), timeout_seconds=35)
        status = cluster.describe_job(job_id)
    return status == "SUCCEEDED", "SUCCEEDED within 35 s", status


run_check(check_commit)
