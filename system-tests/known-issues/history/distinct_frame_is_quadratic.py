"""K22: COUNT(DISTINCT) over a growing frame takes quadratic time if its distinct values exceed the task's memory.

--control has as many rows of the same size, with 100 distinct values.
"""

from cluster_support import Cluster, HarnessError, describe_job, format_options, run_scenario

ROW_COUNT = 100_000
TIMEOUT_SECONDS = 40


def check_job_finishes(environment, is_control):
    cluster = Cluster(environment, slot_count=1, worker_memory="330m").wait_for_nodes()
    distinct_count = 100 if is_control else ROW_COUNT
    job = cluster.wait_for_job(cluster.submit_job(f"""
        CREATE TABLE r {format_options({'connector': 'range', 'end': ROW_COUNT})};
        SELECT MAX(value_count) FROM (
          SELECT COUNT(DISTINCT RPAD(CAST(id % {distinct_count} AS VARCHAR), 1000, 'x')) OVER (ORDER BY id) AS value_count FROM r)"""),
                               TIMEOUT_SECONDS)
    if job["state"] not in ("RUNNING", "SUCCEEDED"):
        raise HarnessError(f"expected RUNNING or SUCCEEDED, got {describe_job(job)}")
    return job["state"] == "SUCCEEDED", f"SUCCEEDED within {TIMEOUT_SECONDS} s", describe_job(job)


run_scenario(check_job_finishes)
