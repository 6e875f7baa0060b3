"""Checks that one worker that crashes repeatedly fails neither of two concurrent jobs with tasks of TASK_SECONDS.

The faulty worker is killed 1 s after it gets tasks, and restarted, for 100 s. The control runs only one of the two jobs.
"""

import os
import time

from batch_cluster import Cluster, describe_status, run_script
from isolation_support import declare_delay, list_busy_worker_ids, restart_worker, submit_sum, wait_for_second_stage

WORKER_COUNT = int(os.environ.get("WORKER_COUNT", 4))
TASK_SECONDS = int(os.environ.get("TASK_SECONDS", 3))


def check_behavior(directory, is_control):
    with Cluster(directory, WORKER_COUNT, master_count=1, slot_count=2, worker_memory="400m") as cluster:
        declaration = declare_delay(cluster)
        job_ids = [submit_sum(cluster, declaration, "delay_value(n)", 25 * WORKER_COUNT, 100 * TASK_SECONDS)
                   for _ in range(1 if is_control else 2)]
        for job_id in job_ids:
            wait_for_second_stage(cluster, job_id)
        worker, start_seconds, has_failed = cluster.workers[0], time.monotonic(), False
        while time.monotonic() - start_seconds < 100 and not has_failed:
            if worker.node_id in list_busy_worker_ids(cluster):
                time.sleep(1)
                print(f"crash at {time.monotonic() - start_seconds:.0f} s:",
                      [(node["id"], node["runningTaskCount"]) for node in cluster.list_nodes()], flush=True)
                restart_worker(cluster, worker, 0)
            time.sleep(0.3)
            statuses = [cluster.get_status(job_id) for job_id in job_ids]
            has_failed = any(status["state"] == "FAILED" for status in statuses)
        return not has_failed, "no job is FAILED", list(map(describe_status, statuses))


run_script(check_behavior)
