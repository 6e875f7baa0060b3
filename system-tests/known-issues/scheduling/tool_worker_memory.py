"""Runs memory-intensive queries on one worker, and prints its peak resident size. Arguments: MEMORY SLOT_COUNT."""

import re
import sys
import time
from pathlib import Path

from cluster_support import Cluster, describe_job, run_scenario

TABLE = "CREATE TABLE n WITH ('connector' = 'range', 'end' = '3000000');"
FILES = "CREATE TABLE p WITH ('connector' = 'filesystem', 'format' = 'parquet', 'path' = 'p')"
SCRIPTS = {
    "write": TABLE + FILES + " AS SELECT id, MD5(CAST(id AS VARCHAR)) AS s, id % 50 AS k, id * 1.5e0 AS d FROM n",
    "aggregate": FILES + "; SELECT COUNT(*), SUM(c) FROM (SELECT s, SUM(d) c FROM p GROUP BY s)",
    "join": FILES + "; SELECT COUNT(*), SUM(a.d + b.k) FROM p a JOIN p b ON a.s = b.s",
    "window": FILES + "; SELECT SUM(r * k) FROM (SELECT k, ROW_NUMBER() OVER (ORDER BY s) r FROM p)",
    "delta": FILES + "; CREATE TABLE t PARTITIONED BY (k) WITH ('connector' = 'delta', 'path' = 't') AS SELECT * FROM p",
    "json": FILES + "; CREATE TABLE j WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'j') AS SELECT * FROM p WHERE k < 20",
    "read_json": "CREATE TABLE j (s VARCHAR) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'j'); SELECT COUNT(DISTINCT s) FROM j",
}


def check_behavior(environment, _):
    cluster = Cluster(environment, slot_count=int(sys.argv[2]), worker_memory=sys.argv[1]).wait_for_nodes()
    for name, script in SCRIPTS.items():
        start_time = time.monotonic()
        job = cluster.wait_for_job(cluster.submit_job(script), 60)
        status = Path(f"/proc/{cluster.nodes['w0'].process.pid}/status").read_text()
        sizes = {key: int(value) // 1024 for key, value in re.findall(r"(VmHWM|RssAnon|RssFile):\s+(\d+)", status)}
        print(sys.argv[1:], name, describe_job(job)[:300], job["tasks"]["failedAttemptCount"], sizes, round(time.monotonic() - start_time), flush=True)
    return sizes["VmHWM"] <= int(sys.argv[1][:-1]), f"at most {sys.argv[1]}", sizes


run_scenario(check_behavior)
