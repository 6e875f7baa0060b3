"""After `cluster stop` and `cluster start --workers 1`, the second worker of a local cluster stays LOST.

--control starts both workers again.
"""

from node_support import IS_CONTROL, LocalCluster, require_success, run_check, wait_until


def check_node_list(cluster):
    cluster.create_cluster(worker_count=2)
    require_success(cluster.run_cluster_command("stop"))
    require_success(cluster.run_cluster_command("start", "--workers", 2 if IS_CONTROL else 1))
    states = wait_until(cluster.get_node_states, lambda values: values and "UNKNOWN" not in values.values(), timeout_seconds=50)
    return set(states.values()) <= {"LEADER", "ALIVE", "REMOVED"}, "no LOST worker", states


run_check(check_node_list, cluster_class=LocalCluster)
