"""One worker that crashes repeatedly fails a healthy batch job, because each retry of a task returns to that worker.

WORKER_COUNT defaults to 3. --control kills the worker only twice.
"""

import os
import time

from node_support import IS_CONTROL, SetupError, print_step, run_check, support

SCRIPT = support.declare_range("numbers", 1_000_000) + """SET 'batch.shuffle.partitions' = '400';
    SELECT SUM(row_count), MAX(MD5(REPEAT(CAST(depot + row_count AS VARCHAR), 8000)))
    FROM (SELECT id % 900000 AS depot, COUNT(*) AS row_count FROM numbers GROUP BY 1);"""


def check_job(cluster):
    worker_count = int(os.environ.get("WORKER_COUNT", 3))
    cluster.start_nodes(*(f"w{index + 1}" for index in range(worker_count)), slot_count=1)
    job_id = cluster.start_job(SCRIPT)
    for crash_count in range(1, 3 if IS_CONTROL else 8):
        time.sleep(3)
        cluster.kill_nodes("w3")
        cluster.start_worker("w3", slot_count=1)
        time.sleep(1)
        cluster.wait_for_workers("w3")
        print_step("crash", crash_count, cluster.get_job(job_id)["tasks"])
        if cluster.is_finished(job_id):
            break
    description = cluster.describe_job(job_id)
    if description.startswith("SUCCEEDED") and crash_count < 4 and not IS_CONTROL:
        raise SetupError(f"the job succeeded after only {crash_count} crashes")
    return not description.startswith("FAILED"), "RUNNING or SUCCEEDED", description


run_check(check_job)
