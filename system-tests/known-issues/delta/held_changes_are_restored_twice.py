"""releases-5: after a resume inside a Delta version on which a SUM overflows, the next such version applies the held changes again.

Both sums start at the largest BIGINT, and change in opposite directions, so one overflows in each order of the files. The control run omits the resume.
"""

import pyarrow
from deltalake import write_deltalake

from harness.cluster import Cluster, describe_job
from harness.scenario import HarnessError, run_scenario, wait_until
from harness.tables import format_delta_options, read_delta_rows

FILE_COUNT, FILE_ROW_COUNT, MAX_BIGINT = 20, 4000, 2**63 - 1
SCRIPT = f"""SET 'execution.checkpointing.interval' = '300 ms'; SET 'parallelism.default' = '1';
    CREATE TABLE scans WITH ('connector' = 'delta', 'path' = 'scans', 'source.monitor-interval' = '100 ms');
    CREATE TABLE totals (depot BIGINT PRIMARY KEY NOT ENFORCED, cents BIGINT, n BIGINT) {format_delta_options("totals")};
    INSERT INTO totals SELECT depot, SUM(cents), COUNT(*) FROM scans WHERE SHA256(REPEAT(CAST(id AS VARCHAR), 4000)) <> '' GROUP BY depot;"""


def check_behavior(environment, is_control):
    cluster, rows = Cluster(environment).wait_for_nodes(), []

    def append_rows(new_rows):
        rows.extend(new_rows)
        table = pyarrow.table(dict(zip(("part", "depot", "cents"), zip(*new_rows, strict=True), strict=True)) | {"id": range(len(new_rows))})
        write_deltalake(str(environment.directory / "scans"), table, partition_by=["part"], mode="append")

    def create_rows(cents):
        return [(part, index % 2, cents if (part < FILE_COUNT // 2) == (index % 2 == 0) else -cents)
                for part in range(FILE_COUNT) for index in range(FILE_ROW_COUNT)]

    def get_event_count():
        return (cluster.get_job(job_id)["stream"] or {}).get("eventCount", 0)

    def read_totals():
        return sorted((row["depot"], row["cents"], row["n"]) for row in read_delta_rows(environment.directory / "totals"))

    append_rows([(0, 0, MAX_BIGINT), (0, 1, MAX_BIGINT)])
    job_id = cluster.submit_job(SCRIPT)
    wait_until(read_totals, "the first version")
    append_rows(create_rows(1))
    wait_until(lambda: cluster.get_job(job_id)["state"] == "FAILED" or get_event_count() > 12 * FILE_ROW_COUNT, "most of the second version")
    if not is_control:
        cluster.stop_job(job_id)
        if get_event_count() >= len(rows):
            raise HarnessError("the job has read the whole version before its stop")
    append_rows([*create_rows(10**9), (0, 0, -10**9), (0, 1, -10**9)])
    if not is_control:
        job_id = cluster.submit_job(SCRIPT, job_id)
    wait_until(lambda: cluster.get_job(job_id)["state"] == "FAILED" or sum(row[2] for row in read_totals()) >= len(rows), "the third version", 200, 0.5)
    expected = [(depot, sum(row[2] for row in rows if row[1] == depot), len(rows) // 2) for depot in (0, 1)]
    return read_totals() == expected, expected, f"{read_totals()} from a job that is {describe_job(cluster.get_job(job_id))}"


run_scenario(check_behavior)
