"""The shared storage becomes read-only on one of ten workers, which hosts a stream task.

With --control, that happens on a worker without stream tasks.
"""

import contextlib
import subprocess

from batch_cluster import Cluster, require_value, run_script, wait_until
from core_support import COUNTING_SCRIPT, EventWriter, count_visible_events


@contextlib.contextmanager
def mount_storage(cluster):
    cluster.storage_directory = cluster.directory / "shared"
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", cluster.storage_directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "-l", cluster.storage_directory])


def check_behavior(directory, is_control):
    cluster = Cluster(directory, worker_count=10, master_count=1, rack_count=10)
    with mount_storage(cluster), cluster, EventWriter(directory) as writer:
        job_id = cluster.submit_job(COUNTING_SCRIPT)
        require_value(wait_until(lambda: count_visible_events(directory) > 1000, 90, 0.5), "the stream job publishes")
        worker_ids = cluster.get_status(job_id)["stream"]["workerIds"]
        worker = [worker for worker in cluster.workers if (worker.node_id in worker_ids) != is_control][-1]
        subprocess.run(["nsenter", "--mount", "--target", str(worker.process.pid), "mount", "-o", "remount,bind,ro",
                        cluster.storage_directory], check=True)
        expected_count = writer.event_count + 2000
        wait_until(lambda: count_visible_events(directory) >= expected_count or cluster.get_status(job_id)["state"] == "FAILED", 90, 0.5)
        status = cluster.get_status(job_id)
        return status["state"] == "RUNNING" and count_visible_events(directory) >= expected_count, (
            "the job continues on the nine healthy workers"), f"{status['state']} {status['error']}"


run_script(check_behavior)
