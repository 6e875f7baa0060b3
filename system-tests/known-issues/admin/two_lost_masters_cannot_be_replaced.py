"""In a group of five that has lost two machines, neither can be replaced.

--control loses only one machine.
"""

import time

from node_support import IS_CONTROL, BillingStream, print_step, run_check, wait_until


def check_replacement(cluster):
    cluster.start_nodes("w1")
    stream = BillingStream(cluster, 100)
    job_id = cluster.start_job(stream.SCRIPT)
    cluster.kill_nodes(*(["m5"] if IS_CONTROL else ["m4", "m5"]))
    stream.commit_events(job_id)
    cluster.master_ids[-1] = "m6"
    cluster.start_master("m6")
    wait_until(lambda: "listens" in cluster.read_log("m6"), timeout_seconds=60)
    time.sleep(3)
    result = cluster.run_command("node", "replace", "m5", "--with", cluster.format_member("m6"))
    if not result.is_successful:
        del cluster.ports["m4"]
        (cluster.directory / "m4").rename(cluster.directory / "lost")
        cluster.start_master("m4", master_ids=["m1", "m2", "m3", "m4", "m5"])
        print_step("m4 is ready under its old id at a new address:", wait_until(lambda: cluster.is_ready("m4"), timeout_seconds=30))
    return result.is_successful, "m5 is replaced", result


run_check(check_replacement, master_count=5)
