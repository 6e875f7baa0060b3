"""rollout-3: under an upgraded leader, a batch job in Trino's dialect that converts a DECIMAL(18, 2) to double fails on a worker of e39a200f.

The master is upgraded first, as `helm upgrade` can do. The control run upgrades the worker too.
"""

import os

from harness.cluster import describe_job
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario


def check_behavior(environment, is_control):
    cluster = start_cluster(environment, get_previous_launcher())
    cluster.run_job("CREATE SCHEMA billing; CREATE TABLE billing.fees AS SELECT CAST(1.25 AS DECIMAL(18, 2)) AS fee")
    query = "SET 'sql.dialect' = 'trino'; SELECT sum(CAST(fee AS double)) FROM billing.fees"
    cluster.run_job(query)
    restart_nodes(cluster, os.environ["KEELSON"], "m0", *(["w0"] if is_control else []))
    job = cluster.wait_for_job(cluster.submit_job(query))
    return job["state"] == "SUCCEEDED", "SUCCEEDED", describe_job(job)


run_scenario(check_behavior)
