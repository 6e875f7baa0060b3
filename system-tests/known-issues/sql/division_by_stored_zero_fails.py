"""L23: in Trino's dialect, a division by a file's 0.0 fails instead of giving infinity.

--control has the divisor 1.0 instead.
"""

from harness.cluster import Cluster, describe_job
from harness.scenario import HarnessError, run_scenario


def check_query_succeeds(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    path = environment.directory / "readings.csv"
    path.write_text("1.0\n" if is_control else "0.0\n")
    job = cluster.wait_for_job(cluster.submit_job(f"""SET 'sql.dialect' = 'trino';
        CREATE TABLE readings (x DOUBLE) WITH ('connector' = 'filesystem', 'format' = 'csv', 'csv.header' = 'false', 'path' = '{path}');
        SELECT 1 / x FROM readings"""))
    if job["state"] != "SUCCEEDED" and "sign of a zero" not in describe_job(job):
        raise HarnessError(f"expected SUCCEEDED or an unknown sign, got {describe_job(job)}")
    return job["state"] == "SUCCEEDED", "SUCCEEDED", describe_job(job)


run_scenario(check_query_succeeds)
