"""No worker can reach the leader for 90 s, while all reach both followers. With --control, they cannot reach a follower."""

from batch_cluster import Cluster, require_value, run_script, wait_until
from core_support import COUNTING_SCRIPT, EventWriter, count_visible_events, wait_for_masters


def check_behavior(directory, is_control):
    with Cluster(directory, worker_count=3, slot_count=2) as cluster, EventWriter(directory) as writer:
        wait_for_masters(cluster)
        job_id = cluster.submit_job(COUNTING_SCRIPT)
        require_value(wait_until(lambda: count_visible_events(directory) > 1000, 90, 0.5), "the stream job publishes")
        leader = cluster.get_leader()
        cluster.drop_packets((cluster.workers, [next(master for master in cluster.masters if (master is leader) != is_control)]))
        expected_count = writer.event_count + 2000
        has_progress = wait_until(lambda: count_visible_events(directory) >= expected_count, 90, 0.5)
        status = cluster.get_status(job_id)
        return has_progress, "the stream advances within 90 s", (
            f"stream advances: {has_progress}, lag {status['stream']['lagMillis']} ms, {status['waitCauses']}; "
            f"leader {leader.node_id} -> {cluster.get_leader().node_id}; workers {cluster.get_worker_states()}")


run_script(check_behavior)
