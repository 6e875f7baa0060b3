"""Runs a poisoned job beside a healthy batch job and a stream job, and checks all three.

FAULT is applied once a worker is reserved: `failover` kills the leader, and `drain` drains the reserved worker.
"""

import os
import re
import time

from batch_cluster import TERMINAL_STATES, Cluster, declare_function, describe_status, run_script
from isolation_support import declare_delay, submit_sum, wait_for_second_stage
from stream_jobs import declare_delta_table, declare_source, describe_stream, run_query, wait_for_events, write_event_file

FAULT = os.environ.get("FAULT", "failover")


def check_behavior(directory, is_control):
    with Cluster(directory, 3, master_count=3 if FAULT == "failover" else 1, slot_count=2, worker_memory="600m") as cluster:
        crash_declaration = declare_function(cluster, "crash_worker", """public long evaluate(long value) throws InterruptedException {
            Thread.sleep(1500); Runtime.getRuntime().halt(9); return value; }""")
        write_event_file(cluster, "events", "SELECT range AS id FROM range(10)")
        stream_id = cluster.submit_job(declare_source("events", "id BIGINT") + declare_delta_table("copies", "id BIGINT")
                                       + "INSERT INTO copies SELECT id FROM events")
        wait_for_events(cluster, stream_id, 10, checkpoint_count=1)
        healthy_id = submit_sum(cluster, declare_delay(cluster), "delay_value(n)", 40, 300)
        wait_for_second_stage(cluster, healthy_id)
        poisoned_id = cluster.submit_job(f"""{crash_declaration} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1');
            SELECT crash_worker(id) FROM numbers""")
        crash_count, event_count, is_fault_pending, deadline = 0, 10, not is_control, time.monotonic() + 180
        while time.monotonic() < deadline:
            statuses = [cluster.get_status(job_id) for job_id in (healthy_id, poisoned_id)]
            for worker in cluster.workers:
                if not worker.is_running():
                    crash_count += 1
                    cluster.start_node(worker)
            if all(status["state"] in TERMINAL_STATES for status in statuses):
                break
            if is_fault_pending and (match := re.search(r"Worker (\w+) is reserved", str(statuses))):
                is_fault_pending = False
                print(FAULT, "at", match[0], flush=True)
                if FAULT == "failover":
                    cluster.get_leader().kill_process()
                else:
                    print(cluster.send_request("POST", f"/nodes/{match[1]}/drain"))
            write_event_file(cluster, "events", f"SELECT range AS id FROM range({event_count}, {event_count + 10})")
            event_count += 10
            time.sleep(0.3)
        print(*map(describe_status, statuses), describe_stream(cluster, wait_for_events(cluster, stream_id, event_count)), sep="\n")
        print([(node["id"], node["state"]) for node in cluster.list_nodes()])
        [counts] = run_query(cluster, declare_delta_table("copies") + "SELECT COUNT(*), COUNT(DISTINCT id) FROM copies")
        expected = (1_000_000, "WORKER_CRASHED", 3, [event_count, event_count])
        actual = (statuses[0]["state"] == "SUCCEEDED" and int(cluster.get_rows(healthy_id)[0][0]),
                  (statuses[1]["error"] or {}).get("code"), crash_count, list(map(int, counts)))
        return actual == expected, expected, actual


run_script(check_behavior)
