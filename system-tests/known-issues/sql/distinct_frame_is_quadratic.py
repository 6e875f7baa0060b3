"""K22: COUNT(DISTINCT) over a growing frame takes quadratic time if 20 bytes per row exceed the worker's memory.

--control has as many rows, in 100 partitions.
"""

from harness.cluster import Cluster, describe_job
from harness.scenario import HarnessError, run_scenario
from harness.tables import format_options

ROW_COUNT = 12_000_000
TIMEOUT_SECONDS = 30


def check_job_finishes(environment, is_control):
    cluster = Cluster(environment, slot_count=1, worker_memory="330m").wait_for_nodes()
    partition_count = 100 if is_control else 1
    job = cluster.wait_for_job(cluster.submit_job(f"""
        CREATE TABLE r {format_options({'connector': 'range', 'end': ROW_COUNT})};
        SELECT MAX(value_count) FROM (
          SELECT COUNT(DISTINCT id) OVER (PARTITION BY id % {partition_count} ORDER BY id) AS value_count FROM r)"""),
                               TIMEOUT_SECONDS)
    if job["state"] not in ("RUNNING", "SUCCEEDED"):
        raise HarnessError(f"expected RUNNING or SUCCEEDED, got {describe_job(job)}")
    return job["state"] == "SUCCEEDED", f"SUCCEEDED within {TIMEOUT_SECONDS} s", describe_job(job)


run_scenario(check_job_finishes)
