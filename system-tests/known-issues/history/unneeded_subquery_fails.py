"""functions-9: a subquery that no row needs fails the job, if it is uncorrelated or the other input of an outer join guards it.

--control has no divisor of 0.
"""

from cluster_support import Cluster, HarnessError, describe_job, run_scenario

QUERIES = (
    "SELECT CASE WHEN id < 0 THEN (SELECT SUM(10 / divisor) FROM t) END FROM t",
    """SELECT l.id FROM t l LEFT JOIN t r
       ON l.id = r.id AND r.divisor > 0 AND r.id < (SELECT MAX(id) / l.divisor FROM t) WHERE r.id IS NULL""",
)


def check_queries_succeed(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    view = f"CREATE VIEW t AS SELECT * FROM (VALUES (1, 2), (2, {int(is_control)})) v(id, divisor);"
    jobs = [cluster.wait_for_job(cluster.submit_job(view + query)) for query in QUERIES]
    for job in jobs:
        if job["state"] != "SUCCEEDED" and (job["error"] or {}).get("code") != "DIVISION_BY_ZERO":
            raise HarnessError(f"expected SUCCEEDED or DIVISION_BY_ZERO, got {describe_job(job)}")
    states = [job["state"] for job in jobs]
    return set(states) == {"SUCCEEDED"}, "both jobs succeed", states


run_scenario(check_queries_succeed)
