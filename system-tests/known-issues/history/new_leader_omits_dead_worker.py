"""K13: a new leader does not list a worker that died before it was elected. --control keeps the leader."""

from cluster_support import Cluster, poll_until, run_scenario, wait_until


def check_dead_worker_is_listed(environment, is_control):
    cluster = Cluster(environment, worker_count=2).wait_for_nodes()
    cluster.kill_node("w1")
    if not is_control:
        cluster.kill_node("m0")
        cluster.start_node("m0")
    wait_until(lambda: "w0" in cluster.get_nodes(), "the registration of w0")
    is_listed = poll_until(lambda: "w1" in cluster.get_nodes(), 3)
    return bool(is_listed), ["m0", "w0", "w1"], sorted(cluster.get_nodes())


run_scenario(check_dead_worker_is_listed)
