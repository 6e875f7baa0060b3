"""Runs batch jobs and a stream job through rolling restarts with `node drain` and SIGTERM, and through stops and resumes.

It verifies the Delta and PostgreSQL tables, and prints the recomputed tasks and failed attempts of each batch job.
"""

import itertools
import os
import threading
import time

from node_support import BillingStream, print_step, require_success, run_check, support, wait_until

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", "150"))
WORKER_IDS = ["w1", "w2", "w3"]
ROW_COUNT = 12_000_000


def format_batch_script(job_index):
    key = "CAST(RAND() * 3000000 AS BIGINT)" if job_index % 2 else "id * 7919 % 3000017"
    return f"""SET 'batch.lineage-checkpoint.mode' = '{"off" if job_index % 4 < 2 else "storage"}';
        SET 'batch.scan.max-task-rows' = '500000'; {support.declare_range('ids', ROW_COUNT)}
        CREATE TABLE result {support.format_delta_options(f'result-{job_index}')} AS
        SELECT SUM(n) AS row_count, CAST(SUM(s) AS BIGINT) AS id_sum FROM (
          SELECT MD5(CAST(k AS VARCHAR)), SUM(n) AS n, MAX(s) AS s FROM (SELECT {key} AS k, COUNT(*) AS n, SUM(id) AS s FROM ids GROUP BY 1) GROUP BY 1)"""


def check_load(cluster):
    postgres = cluster.start_postgres()
    cluster.start_nodes(*WORKER_IDS, slot_count=1)
    stream = BillingStream(cluster, depot_count=2000)
    script = stream.SCRIPT.replace("= '1';", "= '3';") + f"""CREATE TABLE ledger (depot BIGINT, cents BIGINT) {postgres.format_options('ledger')};
        INSERT INTO ledger SELECT depot, cents FROM events"""
    stream_job_id, errors, deadline = cluster.start_job(script), [], time.monotonic() + DURATION_SECONDS

    def write_events():
        while time.monotonic() < deadline:
            stream.write_events()
            time.sleep(0.4)

    def run_batch_jobs():
        for job_index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            response = cluster.post_job(format_batch_script(job_index))
            if not (job_id := response.get("jobId")):
                errors.append(response)
                continue
            wait_until(lambda: cluster.is_finished(job_id), timeout_seconds=150)
            print_step(job_index, cluster.describe_job(job_id), cluster.get_job(job_id)["tasks"])
            if (rows := cluster.read_delta(f"result-{job_index}")) != [{"row_count": ROW_COUNT, "id_sum": ROW_COUNT * (ROW_COUNT - 1) // 2}]:
                errors.append((job_index, rows, cluster.describe_job(job_id)))

    threads = [threading.Thread(target=target, daemon=True) for target in (write_events, run_batch_jobs)]
    for thread in threads:
        thread.start()
    for worker_id in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(WORKER_IDS)):
        require_success(cluster.run_command("node", "drain", worker_id))
        cluster.stop_nodes(worker_id)
        cluster.start_worker(worker_id, slot_count=1)
        cluster.wait_for_workers(*WORKER_IDS)
        leader_id = cluster.get_leader_id()
        if worker_id == "w2":
            cluster.stop_job(stream_job_id)
            stream_job_id = cluster.start_job(script, "--resume", stream_job_id)
        else:
            cluster.stop_nodes(leader_id)
            cluster.start_master(leader_id)
            support.assert_control(f"{leader_id} is ready", True, wait_until(lambda: cluster.is_ready(leader_id), timeout_seconds=60))
        print_step("restarted", worker_id, "stream job:", cluster.describe_job(stream_job_id))
    for thread in threads:
        thread.join()
    stream.wait_for_events(stream_job_id)
    cents = [stream.read_cents(), int(postgres.wait_for_rows("SELECT SUM(cents) FROM ledger", [str(stream.expected_cents)])[0])]
    return not errors and set(cents) == {stream.expected_cents}, f"{stream.expected_cents} cents and no errors", f"{cents} cents, errors {errors}"


run_check(check_load, master_count=3)
