"""rollout-3: after a downgrade to e39a200f, the REFRESH of a materialized view that has accepted trino-decimal-casts fails.

The control run omits the downgrade.
"""

import os

from harness.cluster import describe_job
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import Environment, HarnessError, run_scenario

REFRESH = "REFRESH MATERIALIZED VIEW billing.rates"


def check_refresh_succeeds(environment: Environment, is_control: bool) -> tuple[bool, str, str]:
    cluster = start_cluster(environment, get_previous_launcher())
    cluster.run_job("CREATE SCHEMA billing; CREATE TABLE billing.fees AS SELECT CAST(1.25 AS DECIMAL(18, 2)) AS fee")
    cluster.run_job("""SET 'sql.dialect' = 'trino'; SET 'parallelism.default' = '1';
        CREATE MATERIALIZED VIEW billing.rates AS SELECT CAST(fee AS double) AS rate FROM billing.fees""")
    restart_nodes(cluster, os.environ["KEELSON"], "w0", "m0")
    job = cluster.wait_for_job(cluster.submit_job(REFRESH, options={"stream.resume.accept-changes": "trino-decimal-casts"}))
    if job["state"] != "SUCCEEDED":
        raise HarnessError(f"expected a REFRESH that accepts the change, got {describe_job(job)}")
    if not is_control:
        restart_nodes(cluster, get_previous_launcher(), "w0", "m0")
    cluster.run_job("INSERT INTO billing.fees VALUES (2.5)")
    is_refused = cluster.is_refused(REFRESH)
    return not is_refused, "a REFRESH that succeeds", f"is_refused={is_refused}"


run_scenario(check_refresh_succeeds)
