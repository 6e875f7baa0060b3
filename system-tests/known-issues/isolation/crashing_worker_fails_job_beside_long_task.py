"""One worker that crashes repeatedly fails a healthy job if another job has a task of 60 s on the only other worker.

The faulty worker is killed 1 s after it gets tasks, and restarted. The control's long task ends after 15 s.
"""

import time

from batch_cluster import TERMINAL_STATES, Cluster, declare_await_file, describe_status, run_script
from isolation_support import (declare_delay, find_idle_worker, list_busy_worker_ids, restart_worker, submit_long_task, submit_sum,
                               wait_for_second_stage)


def check_behavior(directory, is_control):
    with Cluster(directory, 2, master_count=1, slot_count=4, worker_memory="600m") as cluster:
        declaration = declare_delay(cluster)
        submit_long_task(cluster, declare_await_file(cluster))
        worker = find_idle_worker(cluster)
        job_id = submit_sum(cluster, declaration, "delay_value(n)", 32, 300)
        wait_for_second_stage(cluster, job_id)
        start_seconds = time.monotonic()
        while time.monotonic() - start_seconds < 60 and cluster.get_status(job_id)["state"] not in TERMINAL_STATES:
            if is_control and time.monotonic() - start_seconds > 15:
                (directory / "release").touch()
            if worker.node_id in list_busy_worker_ids(cluster):
                time.sleep(1)
                print(f"crash at {time.monotonic() - start_seconds:.0f} s: {describe_status(cluster.get_status(job_id))}", flush=True)
                restart_worker(cluster, worker, 0)
            time.sleep(0.3)
        (directory / "release").touch()
        status = cluster.wait_for_job(job_id, 150)
        return status["state"] == "SUCCEEDED", "SUCCEEDED", describe_status(status)


run_script(check_behavior)
