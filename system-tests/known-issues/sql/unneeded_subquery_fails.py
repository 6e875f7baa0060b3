"""functions-9: an uncorrelated subquery fails the job although WHERE leaves no row that needs it.

--control has no divisor of 0.
"""

from harness.cluster import Cluster, describe_job
from harness.scenario import HarnessError, run_scenario

QUERY = "SELECT (SELECT SUM(10 / divisor) FROM t) FROM t WHERE id < 0"


def check_query_succeeds(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    view = f"CREATE VIEW t AS SELECT * FROM (VALUES (1, 2), (2, {int(is_control)})) v(id, divisor);"
    job = cluster.wait_for_job(cluster.submit_job(view + QUERY))
    if job["state"] != "SUCCEEDED" and (job["error"] or {}).get("code") != "DIVISION_BY_ZERO":
        raise HarnessError(f"expected SUCCEEDED or DIVISION_BY_ZERO, got {describe_job(job)}")
    return job["state"] == "SUCCEEDED", "SUCCEEDED", describe_job(job)


run_scenario(check_query_succeeds)
