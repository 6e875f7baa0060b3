"""tokens-4: in Trino's dialect, 1 / x is Infinity for a -0.0 that the cluster has written. Trino gives -Infinity.

--control writes 0.0 instead.
"""

from harness.cluster import Cluster
from harness.scenario import run_scenario

DIALECT = "SET 'sql.dialect' = 'trino';"


def check_quotient_has_sign(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    cluster.run_job(f"{DIALECT} CREATE SCHEMA meters; CREATE TABLE meters.readings AS SELECT round({'' if is_control else '-'}0.2e0) AS x")
    script, expected = f"{DIALECT} SELECT 1 / x FROM meters.readings", [["Infinity" if is_control else "-Infinity"]]
    if not is_control and cluster.is_refused(script):
        return True, expected, "a refusal"
    rows = cluster.query_rows(script)
    return rows == expected, expected, rows


run_scenario(check_quotient_has_sign)
