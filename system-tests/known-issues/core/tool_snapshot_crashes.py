"""Crashes a follower while it receives a Raft snapshot, and then removes the leader, beside a stream job and batch appends.

A crash is SIGKILL, or SIGKILL with a shutdown of the follower's ext4 volume that flushes nothing. The checker compares the
acknowledged submissions and the written events with the Delta tables. Usage: tool_snapshot_crashes.py SEED SECONDS
"""

import collections
import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time

from batch_cluster import HarnessError, require_value, run_script, wait_until
from core_support import (COUNTING_SCRIPT, EventWriter, VolumeCluster, count_visible_events, is_master_ready, read_delta_rows,
                          wait_for_masters)

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def cut_power(node):
    require_value(os.path.ismount(node.directory), f"{node.directory} is a mount point")
    descriptor = os.open(node.directory, os.O_RDONLY)
    node.send_signal(signal.SIGKILL)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    node.kill_process()
    subprocess.run(["umount", node.directory], check=True)


def list_snapshots(node, pattern):
    try:
        return set(node.directory.glob(pattern))
    except OSError:
        return set()


def check_behavior(directory, _):
    generator, violations, counts, job_ids = random.Random(int(sys.argv[1])), [], collections.Counter(), {}
    with VolumeCluster(directory, ["m0", "m1", "m2"], worker_count=2, slot_count=2, worker_memory="400m", hides_directories=False,
                       master_options=["log.snapshot-interval-entries=16"]) as cluster:
        deadline = time.monotonic() + int(sys.argv[2])

        def submit_appends():
            index = visible_count = 0
            while time.monotonic() < deadline:
                index += 1
                try:
                    job_ids[index] = cluster.submit_job(f"""CREATE TABLE appends (id INT) WITH ('connector' = 'delta', 'path' = 'appends');
                        INSERT INTO appends VALUES ({index}) -- {generator.randbytes(100000).hex()}""")
                    cluster.wait_for_job(job_ids[index], 20)
                except HarnessError as error:
                    print(error, flush=True)
                if (count := count_visible_events(directory)) < visible_count:
                    violations.append(f"the visible events decreased from {visible_count} to {count}")
                visible_count = count

        def restart_master(master, description):
            cluster.start_node(master)
            if not wait_until(lambda: not master.is_running() or is_master_ready(cluster, master), 60) or not master.is_running():
                violations.append(f"{master.node_id} after {description}, running {master.is_running()}: "
                                  f"{cluster.get_log_path(master).read_text()[-400:]}")
                print(violations[-1], [(path.name, path.stat().st_size) for path in master.directory.glob("raft/*/*/*")], flush=True)
                master.kill_process()
                shutil.rmtree(master.directory / "raft")
                cluster.start_node(master)
            wait_for_masters(cluster)

        with EventWriter(directory) as writer:
            cluster.submit_job(COUNTING_SCRIPT, {"execution.checkpointing.interval": "500 ms"})
            client = threading.Thread(target=submit_appends, daemon=True)
            client.start()
            while time.monotonic() < deadline:
                wait_for_masters(cluster)
                leader = cluster.get_leader()
                follower = generator.choice([master for master in cluster.masters if master is not leader])
                follower.kill_process()
                if is_empty := generator.random() < 0.4:
                    shutil.rmtree(follower.directory / "raft")
                time.sleep(5)
                pattern = generator.choice(["raft/*/sm/snapshot*", "raft/*/sm/snapshot*", "raft/*/tmp/*"])
                old_paths = list_snapshots(follower, pattern)
                cluster.start_node(follower)
                has_snapshot = bool(wait_until(lambda: list_snapshots(follower, pattern) - old_paths, 30, 0.001))
                time.sleep(delay_seconds := generator.choice([0, 0, 0.005, 0.02, 0.05, 0.2]))
                has_power_cut = generator.random() < 0.6
                cut_power(follower) if has_power_cut else follower.kill_process()
                description = f"{is_empty=} {has_snapshot=} {pattern=} {delay_seconds=} {has_power_cut=}"
                print(time.strftime("%T"), follower.node_id, description, flush=True)
                counts["crashes"] += 1
                restart_master(follower, description)
                leader = cluster.get_leader()
                leader.send_signal(signal.SIGSTOP)
                time.sleep(4)
                leader.send_signal(signal.SIGCONT)
            client.join()
        if not wait_until(lambda: count_visible_events(directory) == writer.event_count, 60, 0.5):
            violations.append(f"{count_visible_events(directory)} of {writer.event_count} events are visible")
        counts.update(cluster.wait_for_job(job_id, 60)["state"] for job_id in job_ids.values())
        row_counts = collections.Counter(row["id"] for row in read_delta_rows(directory / "appends"))
        violations += [f"append {index} has {row_counts[index]} rows" for index in job_ids if row_counts[index] != 1]
    return not violations, "no violation", f"{violations}, {dict(counts)}, {writer.event_count} events"


run_script(check_behavior)
