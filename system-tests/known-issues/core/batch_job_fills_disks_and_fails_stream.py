"""A batch job whose shuffle exceeds the workers' disks runs beside a stream job with a few KB of state. There is no fault.

The batch job is submitted up to four times in sequence. With --control, the shuffle fits.
"""

import time

from batch_cluster import Cluster, require_value, run_script, wait_until
from core_support import COUNTING_SCRIPT, EventWriter, count_visible_events

WORKER_COUNT = 3


def check_behavior(directory, is_control):
    disk_sizes = {f"w{index}": "64m" for index in range(WORKER_COUNT)}
    with (Cluster(directory, WORKER_COUNT, master_count=1, slot_count=2, worker_memory="512m", disk_sizes=disk_sizes) as cluster,
          EventWriter(directory)):
        stream_job_id = cluster.submit_job(COUNTING_SCRIPT)
        require_value(wait_until(lambda: count_visible_events(directory) > 1000, 90, 0.5), "the stream job publishes")
        script = f"""CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '{4_000_000 if is_control else 40_000_000}');
            SELECT COUNT(*) FROM (SELECT DISTINCT HASH64(id) AS hash FROM numbers) hashes"""
        batch_states = []
        while (status := cluster.get_status(stream_job_id))["state"] == "RUNNING" and len(batch_states) < 4:
            batch_states.append(cluster.wait_for_job(cluster.submit_job(script, {"batch.scan.max-task-rows": 20000}), 120)["state"])
            time.sleep(5)
        return status["state"] == "RUNNING", "the stream job is RUNNING", (
            f"the batch jobs are {batch_states}, and the stream job with {status['stream']['stateBytes']} bytes of state is "
            f"{status['state']} after {status['stream']['restartCount']} restarts: {status['error']}")


run_script(check_behavior)
