"""A batch job publishes its Delta table before the PostgreSQL table that it has read, which then refuses the commit permanently.

The job moves rows from `pending` (PostgreSQL) to `billed` (Delta). Its worker and PostgreSQL fail together during the publication, and PostgreSQL
returns 25 s later. An application then inserts a row into `pending`. In the control, the worker does not fail.
"""

import signal
import time

from cluster_support import TERMINAL_STATES, Cluster, InsertBarrier, PostgresServer, describe_job, format_delta_options, read_delta_rows, run_scenario


def check_behavior(environment, is_control):
    cluster, postgres = Cluster(environment), PostgresServer(environment)
    postgres.run_sql("CREATE TABLE pending (id bigint, is_due boolean); INSERT INTO pending VALUES (1, true), (2, false)")
    barrier = InsertBarrier(postgres, "pending", 2)
    job_id = cluster.wait_for_nodes().submit_job(f"""CREATE TABLE pending (id BIGINT, is_due BOOLEAN) {postgres.format_options('pending')};
        CREATE TABLE billed (id BIGINT) {format_delta_options('billed')};
        INSERT INTO billed SELECT id FROM pending WHERE is_due; INSERT OVERWRITE pending SELECT * FROM pending WHERE NOT is_due""")
    barrier.wait_for_insertion()
    if not is_control:
        cluster.kill_node("w0")
    postgres.stop_server(signal.SIGQUIT)
    if not is_control:
        cluster.start_node("w0")
    time.sleep(25)
    # The pause makes the application's insertion precede the job's next attempt.
    cluster.signal_node("w0", signal.SIGSTOP)
    postgres.start_server()
    postgres.run_sql("INSERT INTO pending VALUES (3, false)")
    cluster.signal_node("w0", signal.SIGCONT)
    job = cluster.wait_for_job(job_id, 30)
    billed_ids = [row["id"] for row in read_delta_rows(environment.directory / "billed")]
    pending_ids = sorted(row[0] for row in postgres.run_sql("SELECT id FROM pending"))
    return (job["state"] in TERMINAL_STATES and (billed_ids + pending_ids).count(1) == 1, "the job ends, and row 1 is in exactly one table",
            f"billed has {billed_ids}, pending has {pending_ids}, and the job is {describe_job(job)}")


run_scenario(check_behavior)
