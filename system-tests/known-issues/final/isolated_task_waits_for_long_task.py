"""After a worker's crashes have ended, all batch jobs wait for another job's long task, although that worker is ALIVE and idle.

There are two workers of four slots. The worker without the long task is killed up to CRASH_COUNT times. The control's long task ends before the crashes.
"""

import os
import time

from batch_cluster import TERMINAL_STATES, Cluster, declare_await_file, declare_function, describe_status, require_value, run_script, wait_until

CRASH_COUNT = int(os.environ.get("CRASH_COUNT", 4))
TIMEOUT_SECONDS = 90


def check_behavior(directory, is_control):
    with Cluster(directory, int(os.environ.get("WORKER_COUNT", 2)), master_count=1, slot_count=4, worker_memory="600m") as cluster:
        function = declare_function(cluster, "delay_value", """public long evaluate(long id) throws InterruptedException {
            Thread.sleep(10); return id; }""")
        cluster.submit_job(f"""{declare_await_file(cluster)} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1');
            SELECT await_file('{directory / "release"}', id) FROM numbers""")
        [busy_id] = require_value(wait_until(lambda: [node["id"] for node in cluster.list_nodes() if node["runningTaskCount"]], 60), "the long task runs")
        worker = next(worker for worker in cluster.workers if worker.node_id != busy_id)
        if is_control:
            (directory / "release").touch()
        job_id = cluster.submit_job(f"""{function} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1000000');
            SET 'batch.shuffle.partitions' = '60';
            SELECT SUM(delay_value(n)) FROM (SELECT COUNT(*) AS n FROM numbers GROUP BY id % 18000) counts""")
        time.sleep(4)
        for _ in range(CRASH_COUNT):
            worker.kill_process()
            time.sleep(0.5)
            cluster.start_node(worker)
            has_tasks = wait_until(lambda: any(node["id"] == worker.node_id and node["state"] == "ALIVE" and node["runningTaskCount"]
                                               for node in cluster.list_nodes()), 15)
            time.sleep(1)
            print(description := describe_status(cluster.get_status(job_id)), flush=True)
            if not has_tasks or "is reserved" in description:
                break
        wait_until(lambda: cluster.get_status(job_id)["state"] in TERMINAL_STATES, TIMEOUT_SECONDS, 0.5)
        status = cluster.get_status(job_id)
        print([(node["id"], node["state"], node["runningTaskCount"]) for node in cluster.list_nodes()])
        print("a new SELECT 1:", describe_status(cluster.wait_for_job(cluster.submit_job("SELECT 1"), 10)))
        (directory / "release").touch()
        print("after the long task:", describe_status(cluster.wait_for_job(job_id, 15)))
        return status["state"] == "SUCCEEDED", f"SUCCEEDED within {TIMEOUT_SECONDS} s", describe_status(status)


run_script(check_behavior)
