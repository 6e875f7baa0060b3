"""`node replace` removes the old master and never adds a new one that has taken over the old one's disk.

--control starts the new master with an empty directory.
"""

import time

from node_support import IS_CONTROL, BillingStream, print_step, run_check, wait_until


def check_replacement(cluster):
    cluster.start_nodes("w1")
    stream = BillingStream(cluster, 100)
    job_id = cluster.start_job(stream.SCRIPT)
    stream.commit_events(job_id)
    old_id = next(master_id for master_id in cluster.master_ids if master_id != cluster.get_leader_id())
    cluster.stop_nodes(old_id)
    if not IS_CONTROL:
        (cluster.directory / old_id).rename(cluster.directory / "m4")
    cluster.master_ids = [master_id for master_id in cluster.master_ids if master_id != old_id] + ["m4"]
    cluster.start_master("m4")
    wait_until(lambda: "listens" in cluster.read_log("m4"), timeout_seconds=60)
    time.sleep(3)
    for _ in range(2):
        result = cluster.run_command("node", "replace", old_id, "--with", cluster.format_member("m4"))
        print_step(result)
        if result.is_successful:
            break
    stream.commit_events(job_id)
    states = cluster.get_node_states()
    return "m4" in states or old_id in states, "a group of three masters", states


run_check(check_replacement, master_count=3)
