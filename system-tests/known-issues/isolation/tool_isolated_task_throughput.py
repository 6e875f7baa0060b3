"""While one of two workers crashes repeatedly, the healthy worker runs one task at a time in its eight slots.

The job has 160 tasks of 3 s, which take 60 s on one worker. The other worker is killed 1 s after it gets tasks, and restarted.
The control does not restart it after its second crash.
"""

import os
import time

from batch_cluster import TERMINAL_STATES, Cluster, describe_status, run_script
from isolation_support import declare_delay, list_busy_worker_ids, restart_worker, submit_sum, wait_for_second_stage

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 220))


def check_behavior(directory, is_control):
    with Cluster(directory, int(os.environ.get("WORKER_COUNT", 2)), master_count=1, slot_count=8, worker_memory="900m") as cluster:
        job_id = submit_sum(cluster, declare_delay(cluster), "delay_value(n)", 160, 300)
        wait_for_second_stage(cluster, job_id)
        worker, crash_count, start_seconds, next_report_seconds = cluster.workers[0], 0, time.monotonic(), 0
        while (status := cluster.get_status(job_id))["state"] not in TERMINAL_STATES:
            if (elapsed_seconds := time.monotonic() - start_seconds) > TIMEOUT_SECONDS:
                break
            if elapsed_seconds >= next_report_seconds:
                next_report_seconds += 20
                print(f"{elapsed_seconds:.0f} s, {crash_count} crashes: {describe_status(status)}", flush=True)
            if worker.is_running() and worker.node_id in list_busy_worker_ids(cluster):
                time.sleep(1)
                crash_count += 1
                if is_control and crash_count == 2:
                    worker.kill_process()
                else:
                    restart_worker(cluster, worker, 0)
            time.sleep(0.3)
        return (status["state"] == "SUCCEEDED" and int(cluster.get_rows(job_id)[0][0]) == 1_000_000,
                f"SUCCEEDED within {TIMEOUT_SECONDS} s",
                f"{time.monotonic() - start_seconds:.0f} s, {crash_count} crashes, {describe_status(status)}")


run_script(check_behavior)
