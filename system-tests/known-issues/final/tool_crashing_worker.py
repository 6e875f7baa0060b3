"""Kills one worker with several slots repeatedly during a batch job, and checks the result. WORKER_COUNT defaults to 2."""

import os
import time

from batch_cluster import TERMINAL_STATES, Cluster, declare_function, describe_status, run_script


def check_behavior(directory, is_control):
    with Cluster(directory, int(os.environ.get("WORKER_COUNT", 2)), master_count=1, slot_count=4, worker_memory="600m") as cluster:
        function = declare_function(cluster, "delay_value", """public long evaluate(long id) throws InterruptedException {
            Thread.sleep(10); return id; }""")
        job_id = cluster.submit_job(f"""{function} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1000000');
            SET 'batch.shuffle.partitions' = '80';
            SELECT SUM(delay_value(n)) FROM (SELECT COUNT(*) AS n FROM numbers GROUP BY id % 40000) counts""")
        for _ in range(0 if is_control else 10):
            time.sleep(7)
            print(describe_status(status := cluster.get_status(job_id)), flush=True)
            if status["state"] in TERMINAL_STATES:
                break
            cluster.workers[0].kill_process()
            cluster.start_node(cluster.workers[0])
        status = cluster.wait_for_job(job_id, 120)
        rows = status["state"] == "SUCCEEDED" and cluster.get_rows(job_id)
        return bool(rows) and int(rows[0][0]) == 1_000_000, 1_000_000, f"{rows}, {describe_status(status)}"


run_script(check_behavior)
