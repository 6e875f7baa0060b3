"""`cluster start --allow-env NAME` succeeds without NAME, but the same command is then refused, although the cluster has no job.

--control exports the variable.
"""

import os

from node_support import IS_CONTROL, LocalCluster, require_success, run_check


def check_start(cluster):
    if IS_CONTROL:
        os.environ["OPTIONAL_PASSWORD"] = "unused"
    arguments = ["start", "--masters", 1, "--master-memory", "640m", "--workers", 1, "--memory", "640m", "--slots", 4,
                 "--allow-env", "OPTIONAL_PASSWORD"]
    require_success(cluster.run_cluster_command(*arguments))
    result = cluster.run_cluster_command(*arguments)
    return result.is_successful, "success", result


run_check(check_start, cluster_class=LocalCluster)
