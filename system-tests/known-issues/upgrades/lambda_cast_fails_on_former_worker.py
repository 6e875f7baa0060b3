"""releases-2: under an upgraded leader, a batch job that converts a decimal to double in TRY or in a lambda fails on a worker of e39a200f.

The master is upgraded first. The control run upgrades the worker too.
"""

import os

from harness.cluster import describe_job
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario

EXPRESSIONS = ["try(CAST(fee AS double))", "transform(ARRAY[fee], x -> CAST(x AS double))", "(SELECT max(CAST(fee AS double)) FROM billing.fees)"]


def check_behavior(environment, is_control):
    cluster = start_cluster(environment, get_previous_launcher())
    cluster.run_job("CREATE SCHEMA billing; CREATE TABLE billing.fees AS SELECT CAST(1.25 AS DECIMAL(18, 2)) AS fee")
    queries = [f"SET 'sql.dialect' = 'trino'; SELECT {expression} FROM billing.fees" for expression in EXPRESSIONS]
    for query in queries:
        cluster.run_job(query)
    restart_nodes(cluster, os.environ["KEELSON"], "m0", *(["w0"] if is_control else []))
    jobs = [cluster.wait_for_job(cluster.submit_job(query)) for query in queries]
    return all(job["state"] == "SUCCEEDED" for job in jobs), "SUCCEEDED", [describe_job(job) for job in jobs]


run_scenario(check_behavior)
