"""A stream job of 8 tasks, whose Java function waits for a lookup, has a growing backlog for 11 minutes.

The job reaches 8 tasks by a resume, which continues at the parallelism of the checkpoint. With --control, the job has
no backlog, so it is expected to halve. Both variants check the totals. The script takes 12 minutes.
"""

import time

from batch_cluster import Cluster, declare_function, require_value, run_script, wait_until
from core_support import EVENTS_TABLE, TOTALS_TABLE, EventWriter, count_visible_events


def check_behavior(directory, is_control):
    delay_path = directory / "delay"
    with Cluster(directory, worker_count=2, master_count=1, slot_count=8, worker_memory="400m") as cluster:
        declaration = declare_function(cluster, "look_up", f"""public long evaluate(long value) throws Exception {{
            if (new java.io.File("{delay_path}").exists()) Thread.sleep(50); return value; }}""")
        script = f"""{declaration} {EVENTS_TABLE} {TOTALS_TABLE} INSERT INTO totals SELECT k, COUNT(*)
            FROM (SELECT look_up(id) % 100 AS k FROM (SELECT DISTINCT id FROM events) unique_events) keyed_events GROUP BY k"""
        with EventWriter(directory) as writer:
            job_id = cluster.submit_job(script, {"parallelism.default": 8})
            require_value(wait_until(lambda: count_visible_events(directory) > 1000, 90, 0.5), "the stream job publishes")
            cluster.send_request("POST", f"/jobs/{job_id}/stop")
            require_value(wait_until(lambda: cluster.get_status(job_id)["state"] == "STOPPED", 60), "the job stops")
            job_id = cluster.send_request("POST", "/jobs", {"requestId": "resume", "script": script, "options": {},
                                                            "baseDirectory": str(directory), "resumeJobId": job_id})["jobId"]
            require_value(wait_until(lambda: (cluster.get_status(job_id)["stream"] or {}).get("parallelism") == 8, 60), "8 tasks")
            time.sleep(10)
            if not is_control:
                delay_path.touch()
            wait_until(lambda: cluster.get_status(job_id)["stream"]["parallelism"] < 8, 690, 2)
            stream = cluster.get_status(job_id)["stream"]
            delay_path.unlink(missing_ok=True)
            time.sleep(5)
        is_exact = wait_until(lambda: count_visible_events(directory) == writer.event_count, 40, 0.5)
        expected_parallelism = 4 if is_control else 8
        return is_exact and stream["parallelism"] == expected_parallelism, f"{expected_parallelism} tasks, exact totals", (
            f"{stream['parallelism']} tasks at a lag of {stream['lagMillis']} ms, exact totals: {is_exact}")


run_script(check_behavior)
