"""One of ten workers dies with map outputs of a job of weight 10, while a second job has tasks waiting.

TRIGGER=failover (default): the leader dies with the worker. With --control, only the worker dies.
TRIGGER=queued: no failover, and the second job has only 13 tasks, so its waiting tasks are in the workers' queues.
A Java function records each task that starts, and blocks it while a file exists.
"""

import os
import time

from batch_cluster import Cluster, declare_function, describe_status, require_value, run_script, wait_until

TRIGGER = os.environ.get("TRIGGER", "failover")
MAX_RERUN_COUNT = 3  # A quarter of 9 slots, rounded up.


def declare_table(directory, name, file_count):
    import pyarrow.parquet

    (directory / name).mkdir()
    for index in range(file_count):
        pyarrow.parquet.write_table(pyarrow.table({"id": [index]}), directory / name / f"{index:04}.parquet")
    return f"CREATE TABLE {name} WITH ('connector' = 'filesystem', 'path' = '{name}', 'format' = 'parquet');"


def check_behavior(directory, is_control):
    has_failover = TRIGGER == "failover" and not is_control
    with Cluster(directory, worker_count=10, rack_count=10) as cluster:
        declaration = declare_function(cluster, "pass_gate", f"""public long evaluate(String name, long value) throws Exception {{
            java.io.File gate = new java.io.File("{directory}", name + ".closed");
            if (gate.exists()) new java.io.File("{directory}", name + ".started." + value).createNewFile();
            while (gate.exists()) Thread.sleep(50);
            Thread.sleep(50);
            return value; }}""")
        options = {"batch.scan.max-task-rows": 1, "batch.lineage-checkpoint.mode": "off"}
        (directory / "slow.closed").touch()
        job_id = cluster.submit_job(f"""{declaration} {declare_table(directory, 'scans', 300)} {declare_table(directory, 'rates', 1)}
            SELECT COUNT(*), SUM(r.k) FROM (SELECT DISTINCT pass_gate('map', id) AS k FROM scans) s
            FULL JOIN (SELECT DISTINCT pass_gate('slow', id) AS k FROM rates) r ON s.k = r.k""",
                                    options | {"job.weight": 10, "batch.shuffle.partitions": 4})
        require_value(wait_until(lambda: any(stage["finishedTaskCount"] == 300 for stage in cluster.get_status(job_id)["stages"]), 150),
                      f"the maps finish: {describe_status(cluster.get_status(job_id))}")
        for name in ("map", "healthy"):
            (directory / f"{name}.closed").touch()
        task_count = 13 if TRIGGER == "queued" and not is_control else 1000
        healthy_job_id = cluster.submit_job(
            f"{declaration} {declare_table(directory, 'invoices', task_count)} SELECT SUM(pass_gate('healthy', id)) FROM invoices", options)
        require_value(wait_until(lambda: len(list(directory.glob("healthy.started.*"))) >= 9, 60), "the second job runs")
        worker = max(cluster.workers, key=lambda worker: cluster.get_worker_metrics(worker)["keelson_shuffle_stored_bytes"])
        if has_failover:
            cluster.get_leader().kill_process()
        worker.kill_process()
        require_value(wait_until(lambda: any(directory.glob("map.started.*")), 60), "a rerun starts")
        time.sleep(20)
        print(describe_status(cluster.get_status(job_id)), describe_status(cluster.get_status(healthy_job_id)), sep="\n")
        rerun_count = len(list(directory.glob("map.started.*")))
        waiting_count = task_count - len(list(directory.glob("healthy.started.*")))
        require_value(waiting_count, "the second job has waiting tasks")
        return rerun_count <= MAX_RERUN_COUNT, f"at most {MAX_RERUN_COUNT} concurrent reruns on 9 slots", (
            f"{rerun_count} concurrent reruns while {waiting_count} tasks of the second job wait")


run_script(check_behavior)
