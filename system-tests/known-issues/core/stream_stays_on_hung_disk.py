"""The disk of one of ten workers hangs while the worker hosts a stream task. After 60 s, the operator drains the worker.

With --control, the disk of a worker without stream tasks hangs.
"""

from batch_cluster import require_value, run_script, wait_until
from core_support import COUNTING_SCRIPT, EventWriter, VolumeCluster, count_visible_events, freeze_volume


def check_behavior(directory, is_control):
    worker_id = "w9" if is_control else "w3"
    with (VolumeCluster(directory, [worker_id], worker_count=10, master_count=1, rack_count=10) as cluster,
          EventWriter(directory) as writer):
        job_id = cluster.submit_job(COUNTING_SCRIPT)
        require_value(wait_until(lambda: count_visible_events(directory) > 3000, 90, 0.5), "the stream job publishes")
        worker_ids = cluster.get_status(job_id)["stream"]["workerIds"]
        require_value((worker_id in worker_ids) != is_control, f"the job runs on w0 to w3, not on {worker_ids}")
        worker = next(worker for worker in cluster.workers if worker.node_id == worker_id)
        with freeze_volume(worker):
            expected_count = writer.event_count + 2000
            has_progress = wait_until(lambda: count_visible_events(directory) >= expected_count, 60, 0.5)
            worker_state = cluster.get_worker_states()[worker.node_id]
            cluster.send_request("POST", f"/nodes/{worker.node_id}/drain")
            has_progress_after_drain = wait_until(lambda: count_visible_events(directory) >= expected_count, 45, 0.5)
            status = cluster.get_status(job_id)
            return has_progress, "the stream advances within 60 s", (
                f"stream advances: {has_progress}, {worker.node_id} is {worker_state}; after the drain: {has_progress_after_drain}, "
                f"{cluster.get_worker_states()[worker.node_id]}; lag {status['stream']['lagMillis']} ms, {status['waitCauses']}")


run_script(check_behavior)
