"""A stream job that crashes workers before all of its tasks have started is never failed. A supervisor restarts the workers.

TRIGGER=function (default): a Java function halts the JVM on one event, while a later stage still loads its snapshot table.
With --control, that table is small.
TRIGGER=parallelism: plain SQL with `parallelism.default` = 1024, the documented maximum. --control uses 4.
"""

import os
import time

from batch_cluster import TERMINAL_STATES, Cluster, declare_function, run_script
from core_support import EVENTS_TABLE, TOTALS_TABLE, EventWriter, count_visible_events

TRIGGER = os.environ.get("TRIGGER", "function")
MAX_RESTART_COUNT = 10


def create_script(cluster, is_control):
    if TRIGGER == "parallelism":
        return f"""SET 'parallelism.default' = '{4 if is_control else 1024}'; {EVENTS_TABLE} {TOTALS_TABLE}
            INSERT INTO totals SELECT id % 100, COUNT(*) FROM (SELECT DISTINCT id FROM events) unique_events GROUP BY id % 100"""
    declaration = declare_function(cluster, "halt_at", """public long evaluate(long value, long fatalValue) throws Exception {
        if (value == fatalValue) { Thread.sleep(3000); Runtime.getRuntime().halt(1); } return value; }""")
    return f"""{declaration} SET 'parallelism.default' = '2'; {EVENTS_TABLE} {TOTALS_TABLE}
        CREATE TABLE depots WITH ('connector' = 'range', 'end' = '{100 if is_control else 100_000_000}');
        INSERT INTO totals SELECT d.id, COUNT(*) FROM (SELECT DISTINCT halt_at(id, 7) AS id FROM events) e
        JOIN (SELECT id FROM depots WHERE MD5(CAST(id AS VARCHAR)) LIKE '00000%') d ON e.id % 100 = d.id GROUP BY d.id"""


def check_behavior(directory, is_control):
    with Cluster(directory, worker_count=3, master_count=1, slot_count=2, worker_memory="256m") as cluster:
        EventWriter(directory).write_events(1000)
        job_id = cluster.submit_job(create_script(cluster, is_control))
        exit_statuses, deadline = [], time.monotonic() + 240
        while time.monotonic() < deadline:
            status = cluster.get_status(job_id)
            restart_count = (status["stream"] or {}).get("restartCount", 0)
            is_correct = status["state"] in TERMINAL_STATES or count_visible_events(directory) == 1000
            if is_correct or min(restart_count, len(exit_statuses)) > MAX_RESTART_COUNT:
                break
            for worker in cluster.workers:
                if not worker.is_running():
                    exit_statuses.append(worker.process.returncode)
                    cluster.start_node(worker)
            time.sleep(1)
        return is_correct, "the job publishes, or fails at its fifth crash", (
            f"{status['state']} {status['error']} after {restart_count} restarts and {len(exit_statuses)} worker exits "
            f"with the statuses {set(exit_statuses)}; {status['waitCauses']}; {cluster.get_worker_states()}")


run_script(check_behavior)
