"""The disk of the leader, one of three masters, hangs for 90 s. With --control, the disk of a follower hangs."""

from batch_cluster import HarnessError, require_value, run_script, wait_until
from core_support import (COUNTING_SCRIPT, SMALL_QUERY, EventWriter, VolumeCluster, count_visible_events, freeze_volume,
                          is_master_ready, wait_for_masters)


def check_behavior(directory, is_control):
    with VolumeCluster(directory, ["m0", "m1", "m2"], worker_count=2, slot_count=2) as cluster, EventWriter(directory) as writer:
        wait_for_masters(cluster)
        job_id = cluster.submit_job(COUNTING_SCRIPT)
        require_value(wait_until(lambda: count_visible_events(directory) > 1000, 90, 0.5), "the stream job publishes")
        leader = cluster.get_leader()
        with freeze_volume(next(master for master in cluster.masters if (master is leader) != is_control)):
            expected_count = writer.event_count + 1000
            has_progress = wait_until(lambda: count_visible_events(directory) >= expected_count, 30, 0.5)
            try:
                query_state = cluster.wait_for_job(cluster.submit_job(SMALL_QUERY), 30)["state"]
            except HarnessError as error:
                query_state = f"unanswered for 60 s ({str(error)[-60:]})"
            has_progress = has_progress or count_visible_events(directory) >= expected_count
            status = cluster.get_status(job_id)
            return has_progress and query_state == "SUCCEEDED", "the stream advances and a new query succeeds", (
                f"stream advances: {has_progress}, lag {status['stream']['lagMillis']} ms, {status['waitCauses']}; "
                f"query {query_state}; leader {leader.node_id} -> {cluster.get_leader().node_id}; "
                f"/ready {[is_master_ready(cluster, master) for master in cluster.masters]}")


run_script(check_behavior)
