"""The leader dies while it sends a Raft snapshot of several chunks to a restarted follower.

TRIGGER=lagging (default): the follower has an intact disk, and was down while the log was cut. TRIGGER=empty: its disk is empty.
With --control, the leader dies after the transfer.
"""

import os
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import requests

from batch_cluster import FIRST_REST_PORT, Cluster, require_value, run_script, wait_until
from core_support import is_master_ready, wait_for_masters

TRIGGER = os.environ.get("TRIGGER", "lagging")


def list_segment_starts(master):
    return [int(re.search(r"\d+", path.name)[0]) for path in master.directory.glob("raft/*/current/log_*")]


def has_partial_snapshot(master, start_time):
    try:
        return any(path.stat().st_size and path.stat().st_mtime > start_time
                   for path in master.directory.glob("raft/*/tmp/**/snapshot.*"))
    except OSError:
        return False


def check_behavior(directory, is_control):
    with Cluster(directory, worker_count=1, slot_count=4, worker_memory="512m",
                 master_options=["log.snapshot-interval-entries=100"]) as cluster:

        def run_query(_):
            job_id = cluster.submit_job("CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1900'); SELECT HASH64(id) FROM numbers")
            return cluster.send_request("GET", f"/jobs/{job_id}?waitMillis=2000")["id"]

        job_ids = []
        with ThreadPoolExecutor(4) as executor:
            while max([0] + [path.stat().st_size for path in cluster.masters[0].directory.glob("raft/*/sm/snapshot.*_*[0-9]")]) < 9 << 20:
                job_ids += executor.map(run_query, range(100))
                require_value(len(job_ids) < 1000, "the snapshot reaches 9 MiB")
        for round_index in range(6):
            wait_for_masters(cluster)
            leader = cluster.get_leader()
            follower = next(master for master in cluster.masters if master is not leader)
            follower.kill_process()
            if TRIGGER == "empty":
                shutil.rmtree(follower.directory / "raft")
            else:
                last_index = max(list_segment_starts(leader))
                while min(list_segment_starts(leader)) <= last_index:
                    with ThreadPoolExecutor(4) as executor:
                        job_ids += executor.map(run_query, range(100))
            start_time = time.time()
            cluster.start_node(follower)
            require_value(wait_until(lambda: has_partial_snapshot(follower, start_time), 40, 0.001), "a snapshot transfer starts")
            if is_control:
                wait_for_masters(cluster)
            leader.kill_process()
            survivors = [master for master in cluster.masters if master is not leader]
            if not wait_until(lambda: all(is_master_ready(cluster, master) for master in survivors), 40):
                causes = [requests.get(f"http://127.0.0.1:{FIRST_REST_PORT + cluster.masters.index(master)}/ready",
                                       proxies={"http": ""}, timeout=5).text.strip() for master in survivors]
                print(follower.node_id, [str(path.relative_to(path.parents[1])) for path in follower.directory.glob("raft/*/*/*")])
                for master in survivors:
                    master.send_signal(signal.SIGQUIT)  # Writes a thread dump to the log.
                cluster.start_node(leader)
                has_recovered = wait_until(lambda: all(is_master_ready(cluster, master) for master in cluster.masters), 20)
                return False, "the two running masters serve within 40 s", (
                    f"round {round_index}: /ready says {causes}; all are ready after the dead master's restart: {has_recovered}")
            cluster.start_node(leader)
        return True, "the two running masters serve within 40 s", "they did in 6 rounds"


run_script(check_behavior)
