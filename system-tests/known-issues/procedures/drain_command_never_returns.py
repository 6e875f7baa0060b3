"""procedures-6: `node drain` never returns if the worker dies together with the leader, as when they share a machine.

The only worker runs a stream job, so its drain lasts until the fault. With --control, only the worker is killed.
"""

from concurrent.futures import ThreadPoolExecutor

from node_support import IS_CONTROL, BillingStream, run_check, support, wait_until

COMMAND_TIMEOUT_SECONDS = 90


def check_drain_returns(cluster):
    cluster.start_nodes("w1")
    stream = BillingStream(cluster, depot_count=10)
    job_id = cluster.start_job(stream.SCRIPT)
    stream.commit_events(job_id)
    with ThreadPoolExecutor() as executor:
        drain = executor.submit(cluster.run_command, "node", "drain", "w1", timeout_seconds=COMMAND_TIMEOUT_SECONDS)
        support.assert_control("w1 is DRAINING", True, wait_until(lambda: cluster.get_node_states().get("w1") == "DRAINING"))
        cluster.kill_nodes(*([] if IS_CONTROL else [cluster.get_leader_id()]), "w1")
        cluster.start_worker("w2")
        stream.commit_events(job_id)
        result = drain.result()
    return result.exit_status is not None, "`node drain` reports that w1 was lost", f"{result}; nodes {cluster.get_node_states()}"


run_check(check_drain_returns, master_count=3)
