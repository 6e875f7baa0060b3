"""tokens-5: in Trino's dialect, a -0.0 in a row that the query drops fails a query that e39a200f answers correctly.

--control has 0.0 instead.
"""

from harness.cluster import Cluster, describe_job
from harness.scenario import run_scenario


def check_query_succeeds(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    path = environment.directory / "readings.csv"
    path.write_text(f"{'' if is_control else '-'}0.0\n2.0\n")
    job = cluster.wait_for_job(cluster.submit_job(f"""SET 'sql.dialect' = 'trino';
        CREATE TABLE readings (x DOUBLE) WITH ('connector' = 'filesystem', 'format' = 'csv', 'csv.header' = 'false', 'path' = '{path}');
        SELECT CAST(x AS varchar) FROM readings WHERE x > 0"""))
    return job["state"] == "SUCCEEDED", "SUCCEEDED", describe_job(job)


run_scenario(check_query_succeeds)
