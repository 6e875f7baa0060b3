"""Interrupts the transfer of a Raft snapshot of several chunks, and checks that the follower rejoins and all jobs remain.

Usage: tool_large_snapshot.py FAULT,FAULT,... with the faults pause_leader, pause_follower, kill_follower, reset and none.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from batch_cluster import Cluster, require_value, run_script, wait_until
from core_support import is_master_ready, wait_for_masters


def has_partial_snapshot(master):
    try:
        return any(path.stat().st_size for path in master.directory.glob("raft/*/tmp/**/snapshot.*"))
    except OSError:
        return False


def check_behavior(directory, _):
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
        for fault in sys.argv[1].split(","):
            wait_for_masters(cluster)
            leader = cluster.get_leader()
            follower = next(master for master in cluster.masters if master is not leader)
            follower.kill_process()
            shutil.rmtree(follower.directory / "raft")
            cluster.start_node(follower)
            require_value(wait_until(lambda: has_partial_snapshot(follower), 40, 0.001), "a snapshot transfer starts")
            if fault.startswith("pause"):
                node = leader if fault == "pause_leader" else follower
                node.send_signal(signal.SIGSTOP)
                time.sleep(float(os.environ.get("PAUSE_SECONDS", 5)) if node is leader else 22)
                node.send_signal(signal.SIGCONT)
            elif fault == "kill_follower":
                follower.kill_process()
                cluster.start_node(follower)
            elif fault == "reset":
                subprocess.run(["ss", "-K", "-t", f"dport = :{follower.port}"], capture_output=True)
            is_ready = wait_until(lambda: is_master_ready(cluster, follower), 45)
            print(time.strftime("%T"), fault, follower.node_id, f"{is_ready=}", flush=True)
            if not is_ready:
                print({master.node_id: master.process.poll() for master in cluster.masters})
                for master in cluster.masters:
                    master.send_signal(signal.SIGQUIT)
                time.sleep(2)
                return False, "the follower rejoins", f"after {fault}: {cluster.get_log_path(follower).read_text()[-600:]}"
        states = {cluster.get_status(job_id)["state"] for job_id in job_ids}
        return states == {"SUCCEEDED"}, "all jobs are SUCCEEDED", f"{len(job_ids)} jobs are {states}"


run_script(check_behavior)
