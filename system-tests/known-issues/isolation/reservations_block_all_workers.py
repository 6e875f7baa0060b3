"""After a worker's crashes have ended, `SELECT 1` waits for two long tasks, although six of eight slots are idle.

The second long task starts on the restarted worker while isolated tasks wait for the other worker. The control omits it.
"""

import time

from batch_cluster import Cluster, declare_await_file, describe_status, require_value, run_script
from isolation_support import declare_delay, find_idle_worker, restart_worker, submit_long_task, submit_sum, wait_for_second_stage


def check_behavior(directory, is_control):
    with Cluster(directory, 2, master_count=1, slot_count=4, worker_memory="600m") as cluster:
        delay_declaration, await_declaration = declare_delay(cluster), declare_await_file(cluster)
        long_job_ids = [submit_long_task(cluster, await_declaration)]
        worker = find_idle_worker(cluster)
        job_id = submit_sum(cluster, delay_declaration, "delay_value(n)", 60, 300)
        wait_for_second_stage(cluster, job_id)
        reservation_count = 0
        for _ in range(8):
            restart_worker(cluster, worker, 15)
            time.sleep(1)
            reservation_count += "is reserved" in describe_status(cluster.get_status(job_id))
            if reservation_count == 2:
                break
        require_value(reservation_count, "a worker is reserved for an isolated task")
        require_value(cluster.get_status(job_id)["state"] == "RUNNING", "the job is RUNNING after the crashes")
        if not is_control:
            long_job_ids.append(submit_long_task(cluster, await_declaration))
        time.sleep(40)
        status = cluster.wait_for_job(cluster.submit_job("SELECT 1"), 70)
        print([(node["id"], node["state"], node["runningTaskCount"]) for node in cluster.list_nodes()])
        print("the job with isolated tasks:", describe_status(cluster.get_status(job_id)))
        print("the restarted worker:", worker.node_id)
        for long_job_id in long_job_ids:
            print("a job with a long task:", describe_status(cluster.get_status(long_job_id)))
        return status["state"] == "SUCCEEDED", "SELECT 1 is SUCCEEDED within 70 s", describe_status(status)


run_script(check_behavior)
