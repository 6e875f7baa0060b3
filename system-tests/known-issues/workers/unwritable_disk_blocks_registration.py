"""batch-5: a worker that cannot overwrite worker.properties does not register with a new leader.

A file size limit of 0 stands for a full copy-on-write file system. --control sets no limit.
"""

import resource

from harness.cluster import Cluster
from harness.scenario import poll_until, run_scenario


def check_worker_registers(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    if not is_control:
        resource.prlimit(cluster.nodes["w0"].process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    cluster.kill_node("m0")
    cluster.start_node("m0")
    cluster.get_nodes()
    is_registered = poll_until(lambda: cluster.get_nodes().get("w0", {}).get("state") == "ALIVE", 8)
    return bool(is_registered), "ALIVE", cluster.get_nodes().get("w0", {}).get("state")


run_scenario(check_worker_registers)
