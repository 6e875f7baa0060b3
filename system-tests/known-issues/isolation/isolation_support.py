"""Jobs and worker faults for the scripts in this directory."""

import time

from batch_cluster import declare_function, require_value, wait_until


def declare_delay(cluster):
    return declare_function(cluster, "delay_value", """public long evaluate(long value) throws InterruptedException {
        Thread.sleep(10); return value; }""")


def submit_sum(cluster, declaration, expression, task_count, task_row_count):
    """Submits a job that evaluates `expression` over the column `n` in `task_count` tasks. The sum of `n` is 1,000,000."""
    return cluster.submit_job(f"""{declaration} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1000000');
        SET 'batch.shuffle.partitions' = '{task_count}';
        SELECT SUM({expression}) FROM (SELECT COUNT(*) AS n FROM numbers GROUP BY id % {task_count * task_row_count}) counts""")


def submit_long_task(cluster, declaration):
    """Submits a job whose only task runs until the file `release` exists."""
    return cluster.submit_job(f"""{declaration} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1');
        SELECT await_file('{cluster.directory / "release"}', id) FROM numbers""")


def list_busy_worker_ids(cluster):
    return [node["id"] for node in cluster.list_nodes() if node["state"] == "ALIVE" and node["runningTaskCount"]]


def find_idle_worker(cluster):
    busy_ids = require_value(wait_until(lambda: list_busy_worker_ids(cluster), 60), "the long task runs")
    return next(worker for worker in cluster.workers if worker.node_id not in busy_ids)


def wait_for_second_stage(cluster, job_id):
    require_value(wait_until(lambda: any(stage["runningTaskCount"] > 1 for stage in cluster.get_status(job_id)["stages"][1:]), 60),
                  "the second stage runs")


def restart_worker(cluster, worker, timeout_seconds):
    """Kills and starts `worker`. Returns whether it gets a task within `timeout_seconds`."""
    worker.kill_process()
    wait_until(lambda: worker.node_id not in list_busy_worker_ids(cluster), 5)
    cluster.start_node(worker)
    return wait_until(lambda: worker.node_id in list_busy_worker_ids(cluster), timeout_seconds)
