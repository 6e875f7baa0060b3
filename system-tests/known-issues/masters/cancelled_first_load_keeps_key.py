"""probes-3: after a restore, a cancelled load into a Delta table that does not exist yet is ABANDONED, and keeps its load key.

No task of the load has run. The control run creates the table first.
"""

from harness.cluster import Cluster, RequestRefused
from harness.scenario import run_scenario

DECLARATION = "CREATE TEMPORARY TABLE totals (n BIGINT) WITH ('connector' = 'delta', 'path' = 'totals');"
LOAD = f"""SET 'batch.load-key' = 'day-1'; {DECLARATION}
CREATE TEMPORARY TABLE numbers WITH ('connector' = 'range', 'end' = '1000'); INSERT INTO totals SELECT id FROM numbers"""


def check_behavior(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    if is_control:
        cluster.run_job(f"{DECLARATION} INSERT INTO totals VALUES (-1)")
    cluster.kill_node("w0")
    job_id = cluster.submit_job(LOAD)
    cluster.kill_node("m0")
    (cluster.nodes["m0"].directory / "raft/restored").touch()
    cluster.start_node("m0")
    cluster.call_leader("POST", f"jobs/{job_id}/cancel")
    cluster.start_node("w0")
    state = cluster.wait_for_job(job_id)["state"]
    try:
        outcome = cluster.wait_for_job(cluster.submit_job(LOAD))["state"]
    except RequestRefused as refusal:
        outcome = refusal.body["message"]
    return (state, outcome) == ("CANCELLED", "SUCCEEDED"), "CANCELLED, and the repeated load SUCCEEDED", f"{state}, {outcome}"


run_scenario(check_behavior)
