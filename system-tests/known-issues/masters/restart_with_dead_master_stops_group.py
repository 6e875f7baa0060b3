"""K20: with one of three masters dead, a restart of a second with an intact disk stops the group, although a majority runs.

The control run does not kill the first master.
"""

from harness.cluster import Cluster
from harness.scenario import poll_until, run_scenario


def check_behavior(environment, is_control):
    cluster = Cluster(environment, master_count=3).wait_for_nodes()
    job_id = cluster.run_job("SELECT 1")
    dead_id, restarted_id = (master_id for master_id in cluster.master_ids if master_id != cluster.leader_id)
    if not is_control:
        cluster.kill_node(dead_id)
    cluster.kill_node(restarted_id)
    cluster.start_node(restarted_id)
    poll_until(lambda: cluster.send_request(restarted_id, "GET", "/ready")[0] == 200, 60)
    replies = [cluster.send_request(master_id, "GET", f"/api/v1/jobs/{job_id}") for master_id in cluster.master_ids]
    statuses = [status for status, _ in replies]
    return 200 in statuses, "a leader within 60 s", f"statuses {statuses}; /ready: {cluster.send_request(restarted_id, 'GET', '/ready')}"


run_scenario(check_behavior)
