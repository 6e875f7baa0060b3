"""procedures-4: a drain copies the same outputs without end if the target's disk is under pressure.

The directory of w2 is a tmpfs in this script's mount namespace, so the script needs `unshare` and root. The job has finished reading its
large shuffle, and spends minutes in a later stage of short tasks. With --control, the tmpfs is ten times as large.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"IS_IN_MOUNT_NAMESPACE": "1"})

from node_support import IS_CONTROL, SetupError, print_step, run_check, support, wait_until

DISK_MEBIBYTES = 1000 if IS_CONTROL else 100
DRAIN_TIMEOUT_SECONDS = 45
MAX_WRITTEN_MEBIBYTES = 400  # The shuffle has 122 MiB.
SCRIPT = f"""SET 'batch.lineage-checkpoint.mode' = 'off'; SET 'batch.scan.max-task-rows' = '500000';
    {support.declare_range('parcels', 4_000_000)} {support.declare_range('scans', 1_000_000_000)}
    SELECT COUNT(*) FROM scans
    WHERE MD5(CAST(id + (SELECT COUNT(DISTINCT MD5(CAST(id AS VARCHAR))) FROM parcels) AS VARCHAR)) < '1'"""


def read_written_mebibytes(cluster, node_id):
    fields = dict(line.split(": ") for line in Path(f"/proc/{cluster.processes[node_id].pid}/io").read_text().splitlines())
    return int(fields["wchar"]) >> 20


def list_stages(cluster, job_id):
    return [(stage["finishedTaskCount"], stage["taskCount"], stage["outputBytes"] >> 20, stage["checkpointed"])
            for stage in cluster.get_job(job_id)["stages"]]


def run_drain(cluster, disk):
    cluster.start_nodes("w1", slot_count=1)
    job_id = cluster.start_job(SCRIPT)
    if not wait_until(lambda: any(finished_count > 2 and task_count > 100 for finished_count, task_count, _, _ in list_stages(cluster, job_id)),
                      timeout_seconds=120):
        raise SetupError(f"the long stage has not started: {list_stages(cluster, job_id)} {cluster.describe_job(job_id)}")
    cluster.start_worker("w2", slot_count=1)
    cluster.wait_for_workers("w2")
    start_time, start_mebibytes = time.monotonic(), read_written_mebibytes(cluster, "w2")
    result = cluster.run_command("node", "drain", "w1", timeout_seconds=DRAIN_TIMEOUT_SECONDS)
    print_step("stages:", list_stages(cluster, job_id), "used MiB on w2:", shutil.disk_usage(disk).used >> 20)
    written_mebibytes = read_written_mebibytes(cluster, "w2") - start_mebibytes
    return (written_mebibytes <= MAX_WRITTEN_MEBIBYTES, f"w2 writes at most {MAX_WRITTEN_MEBIBYTES} MiB",
            f"{cluster.get_node_states()} after {time.monotonic() - start_time:.0f} s, w2 has written "
            f"{written_mebibytes} MiB, `node drain`: {result}, job {cluster.describe_job(job_id)}")


def check_drain(cluster):
    disk = cluster.directory / "w2"
    disk.mkdir()
    support.run_setup_command(["mount", "-t", "tmpfs", "-o", f"size={DISK_MEBIBYTES}m", "tmpfs", disk])
    try:
        return run_drain(cluster, disk)
    finally:
        cluster.kill_nodes()
        subprocess.run(["umount", disk])


run_check(check_drain)
