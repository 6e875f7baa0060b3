"""Kills masters when a snapshot file appears, and checks acknowledged jobs and the totals of a stream.

Usage: tool_snapshot_crashes.py MASTER_COUNT DURATION_SECONDS
"""

import contextlib
import os
import random
import sys
import threading
import time

from node_support import BillingStream, print_step, run_check
from support import wait_until


def list_snapshots(snapshot_directory):
    with contextlib.suppress(FileNotFoundError):
        return {name for name in os.listdir(snapshot_directory) if name[-1].isdigit() and not name.endswith("md5")}
    return set()


def kill_at_snapshot(cluster, master_id):
    snapshot_directory = next((cluster.directory / master_id).glob("raft/*/current")).parent / "sm"
    initial_names = list_snapshots(snapshot_directory)
    deadline = time.monotonic() + 15
    while not list_snapshots(snapshot_directory) - initial_names and time.monotonic() < deadline:
        time.sleep(0.0002)
    time.sleep(random.choice([0, 0, 0.003, 0.01, 0.03]))
    cluster.kill_nodes(master_id)
    print_step("  killed", master_id, initial_names, list_snapshots(snapshot_directory),
               sorted(path.name for path in snapshot_directory.parent.glob("current/log*")))


def check_behavior(cluster):
    cluster.master_options = ["-D", "log.snapshot-interval-entries=20"]
    cluster.start_nodes("w1")
    stream = BillingStream(cluster, 500)
    stream_id = cluster.start_job(stream.SCRIPT)
    stream.commit_events(stream_id)
    job_ids = []

    def submit_jobs():
        for _ in range(14):
            job_ids.append(cluster.post_job("SELECT 1")["jobId"])

    deadline = time.monotonic() + int(sys.argv[2])
    while time.monotonic() < deadline:
        master_id = cluster.get_leader_id()
        if len(cluster.master_ids) == 1:
            thread = threading.Thread(target=submit_jobs)
            thread.start()
            kill_at_snapshot(cluster, master_id)
            cluster.start_master(master_id)
            thread.join()
        else:
            fault = random.choice(["none", "leader", "all", "further_snapshot"])
            print_step(master_id, fault)
            cluster.kill_nodes(master_id)
            submit_jobs()
            cluster.start_master(master_id)
            kill_at_snapshot(cluster, master_id)
            if fault == "further_snapshot":
                submit_jobs()
            other_ids = {"leader": [cluster.get_leader_id()], "all": set(cluster.master_ids) - {master_id}}.get(fault, [])
            if other_ids:
                cluster.kill_nodes(*other_ids)
            for node_id in [master_id, *other_ids]:
                cluster.start_master(node_id)
        if not wait_until(lambda: all(map(cluster.is_ready, cluster.master_ids)), timeout_seconds=60):
            return False, "all masters are ready", [
                (node_id, cluster.is_running(node_id), cluster.is_ready(node_id)) for node_id in cluster.master_ids]
        stream.commit_events(stream_id)
        for job_id in job_ids[-42:]:
            wait_until(lambda: cluster.is_finished(job_id))
            if cluster.get_job(job_id).get("state") != "SUCCEEDED":
                return False, f"{job_id} is SUCCEEDED", cluster.describe_job(job_id)
    return True, "all acknowledged jobs succeed", f"{len(job_ids)} succeeded"


run_check(check_behavior, int(sys.argv[1]))
