"""The resident size of a worker exceeds --memory (WORKER_MEMORY, default 176m) after batch jobs on S3 and PostgreSQL.

The control keeps all tables in local files.
"""

import os
import re
from pathlib import Path

from harness.cluster import Cluster
from harness.minio import MinioServer
from harness.postgres import PostgresServer
from harness.scenario import run_scenario
from harness.tables import format_delta_options

WORKER_MEMORY = os.environ.get("WORKER_MEMORY", "176m")


def check_behavior(environment, is_control):
    MinioServer(environment)
    postgres = PostgresServer(environment)
    postgres.run_sql("CREATE TABLE totals (prefix text, row_count bigint)")
    cluster = Cluster(environment, slot_count=1, worker_memory=WORKER_MEMORY).wait_for_nodes()
    hashes = f"CREATE TABLE hashes {format_delta_options('hashes' if is_control else 's3://bucket/hashes')}"
    totals_options = format_delta_options("totals") if is_control else postgres.format_options("totals")
    for script in (
        f"""CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1000000');
            {hashes} AS SELECT id, MD5(CAST(id AS VARCHAR)) AS digest FROM numbers""",
        f"{hashes}; SELECT COUNT(*) FROM hashes a JOIN hashes b ON a.digest = b.digest",
        f"""{hashes}; CREATE TABLE totals (prefix VARCHAR, row_count BIGINT) {totals_options};
            INSERT INTO totals SELECT SUBSTRING(digest, 1, 3), COUNT(*) FROM hashes GROUP BY 1""",
    ):
        cluster.run_job(script)
        status = Path(f"/proc/{cluster.nodes['w0'].process.pid}/status").read_text()
        sizes = {key: int(value) // 1024 for key, value in re.findall(r"(VmHWM|RssAnon|RssFile):\s+(\d+)", status)}
        print(sizes, flush=True)
    return sizes["VmHWM"] <= int(WORKER_MEMORY[:-1]), f"VmHWM of at most {WORKER_MEMORY}", f"{sizes} MiB"


run_scenario(check_behavior)
