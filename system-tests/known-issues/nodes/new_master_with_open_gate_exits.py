"""In a group of five, a new master with an empty directory exits before `node replace` can add it.

LOST_COUNT=2 (default) follows "Two of five masters are gone" of docs/operations.md, and LOST_COUNT=1, which passes,
follows "A master's machine is gone". The leader is among the lost masters. --control gives the new master the leader's directory.
"""

import os

from node_support import IS_CONTROL, SetupError, print_step, run_check, wait_until

LOST_COUNT = int(os.environ.get("LOST_COUNT", 2))
OPERATOR_DELAY_SECONDS = 12


def check_replacement(cluster):
    cluster.start_nodes()
    if not wait_until(lambda: all(map(cluster.is_ready, cluster.master_ids)), timeout_seconds=90):
        raise SetupError("the five masters are not ready after 90 s")
    old_id = cluster.get_leader_id()
    cluster.master_ids.remove(old_id)
    cluster.kill_nodes(old_id, *cluster.master_ids[:LOST_COUNT - 1])
    print_step("new leader:", cluster.get_leader_id())
    cluster.master_ids.append("m6")
    if IS_CONTROL:
        (cluster.directory / old_id).rename(cluster.directory / "m6")
    cluster.start_master("m6", *(["-D", "log.skip-vote-gate=true"] if LOST_COUNT == 2 else []))
    wait_until(lambda: "listens" in cluster.read_log("m6"), timeout_seconds=60)
    wait_until(lambda: not cluster.is_running("m6"), timeout_seconds=OPERATOR_DELAY_SECONDS)
    print_step(cluster.read_log("m6")[-1200:])
    result = cluster.run_command("node", "replace", old_id, "--with", cluster.format_member("m6"))
    return result.is_successful, f"{old_id} is replaced", result


run_check(check_replacement, master_count=5)
