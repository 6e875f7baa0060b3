"""Copying a Parquet file of COLUMN_COUNT (default 20) string columns to Delta exhausts the heap of a worker of WORKER_MEMORY (default 200m).

The release 272d3c3b completes it. The control adds 42 MiB to --memory, which gives the default worker that release's heap.
"""

import os

import pyarrow
import pyarrow.parquet

from cluster_support import Cluster, describe_job, format_delta_options, format_directory_options, run_scenario

COLUMN_COUNT = int(os.environ.get("COLUMN_COUNT", 20))
WORKER_MEBIBYTES = int(os.environ.get("WORKER_MEMORY", "200m")[:-1])


def check_behavior(environment, is_control):
    column = pyarrow.array([f"{index % 30_000:030}" for index in range(150_000)])
    table = pyarrow.table({f"c{index}": column for index in range(COLUMN_COUNT)})
    pyarrow.parquet.write_table(table, environment.directory / "input.parquet")
    cluster = Cluster(environment, slot_count=1, worker_memory=f"{WORKER_MEBIBYTES + 42 * is_control}m").wait_for_nodes()
    job = cluster.wait_for_job(cluster.submit_job(f"""CREATE TABLE source_rows {format_directory_options('input.parquet', 'parquet')};
        CREATE TABLE copied_rows {format_delta_options('output')} AS SELECT * FROM source_rows"""))
    return job["state"] == "SUCCEEDED", "SUCCEEDED", describe_job(job)


run_scenario(check_behavior)
