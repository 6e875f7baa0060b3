"""Runs stream queries over wide rows on one small worker, and compares each sink with DuckDB.

Usage: tool_wide_rows.py QUERY_NAME... ROW_BYTES, ROW_COUNT and WORKER_MEMORY set the sizes. With --control, rows have 64 bytes.
"""

import duckdb

import os
import shutil
import sys
import tempfile
from billing_support import Cluster, EventDirectory, Path, RequestRefused, TERMINAL_STATES, describe_job, format_delta_options, print_step, read_delta_rows, run_scenario

ROW_COUNT, FILE_COUNT = int(os.environ.get("ROW_COUNT", 12000)), 12
KEY_COUNT = ROW_COUNT * 2 // 3
LATEST = "(SELECT * FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY parcel ORDER BY id DESC) = 1) l"
QUERIES = {
    "min_max": f"SELECT parcel % 10, MD5(MIN(payload)) || MD5(MAX(payload)) FROM {LATEST} GROUP BY 1",
    "global_min": f"SELECT 0, MD5(MIN(payload)) FROM {LATEST}",
    "max_by_key": "SELECT parcel, MD5(MAX(payload)) FROM events GROUP BY 1",
    "top_rows": f"SELECT id, MD5(payload) FROM (SELECT * FROM {LATEST} ORDER BY payload LIMIT 5) t",
    "window_max": "SELECT parcel, MD5(MAX(payload)) FROM events GROUP BY parcel, DATE_TRUNC('hour', t)",
    "lag": "SELECT id, MD5(LAG(payload, 1, '') OVER (PARTITION BY parcel % 100 ORDER BY t)) FROM events",
    "join": "SELECT e.id, MD5(e.payload || CAST(c.n AS VARCHAR)) FROM events e JOIN (SELECT parcel % 2 AS k, MAX(HOUR(t)) AS n FROM events GROUP BY 1) c ON e.parcel % 2 = c.k",
}


def check_behavior(environment, is_control):
    row_bytes = 64 if is_control else int(os.environ.get("ROW_BYTES", 32768))
    cluster = Cluster(environment, slot_count=2, worker_memory=os.environ.get("WORKER_MEMORY", "512m"))
    database = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1, "memory_limit": "2GB"})
    template = f"""SELECT i id, i % {KEY_COUNT} parcel, repeat(md5(i::VARCHAR), {row_bytes // 32}) payload,
        TIMESTAMP '2024-01-01' + to_milliseconds(i + IF(i >= {ROW_COUNT}, 3700000, 0)) t FROM range({{}}, {{}}) r(i)"""
    bounds = [*range(0, ROW_COUNT + 1, ROW_COUNT // FILE_COUNT), ROW_COUNT + 50]
    for start, end in zip(bounds, bounds[1:]):
        database.execute(f"COPY ({template.format(start, end)}) TO '{environment.directory}/{start}.json'")
    database.execute(f"CREATE VIEW events AS {template.format(0, bounds[-1])}")
    cluster.wait_for_nodes()
    failures = []
    for name in (argument for argument in sys.argv[1:] if argument in QUERIES):
        events, is_final = EventDirectory(environment, f"{name}_events"), name == "window_max"
        try:
            job_id = cluster.submit_job(f"""SET 'parallelism.default' = '1'; SET 'execution.checkpointing.interval' = '500 ms';
                CREATE TABLE events (id BIGINT, parcel BIGINT, payload VARCHAR, t TIMESTAMP, WATERMARK FOR t AS t - INTERVAL '60' SECOND) {events.options};
                CREATE TABLE results (k BIGINT, v VARCHAR{'' if is_final else ', PRIMARY KEY (k) NOT ENFORCED'}) {format_delta_options(name)};
                INSERT INTO results {QUERIES[name] if is_final else f'SELECT k, MAX(v) FROM ({QUERIES[name]}) q(k, v) GROUP BY k'};""")
        except RequestRefused as error:
            print_step(name, error)
            continue
        for start, end in zip(bounds, bounds[1:]):
            os.link(environment.directory / f"{start}.json", events.directory / f"{start:08}.json")
            job = cluster.wait_for_events(job_id, end, 4 if end == bounds[-1] else 0, 150)
            if job["state"] in TERMINAL_STATES:
                break
        error_count = (environment.directory / "w0.log").read_text().count("java.lang.OutOfMemoryError")
        summary = f"{name}: {describe_job(job)}, eventCount={job['stream']['eventCount']}, restartCount={job['stream']['restartCount']}, {error_count} OutOfMemoryErrors so far"
        is_exact = False
        if job["state"] not in TERMINAL_STATES:
            cluster.stop_job(job_id)
            expected = database.execute(QUERIES[name] + (f" HAVING MAX(id) < {ROW_COUNT}" if is_final else "")).fetchall()
            is_exact = sorted(expected) == sorted((row["k"], row["v"]) for row in read_delta_rows(environment.directory / name))
        process_directory = Path(f"/proc/{cluster.nodes['w0'].process.pid}")
        read_mebibytes = int((process_directory / "io").read_text().split()[1]) >> 20
        cpu_seconds = sum(map(int, (process_directory / "stat").read_text().split()[13:15])) // os.sysconf("SC_CLK_TCK")
        print_step(summary, f"{is_exact=}, {read_mebibytes=}, {cpu_seconds=}")
        if not is_exact:
            failures.append(summary)
            shutil.copy(environment.directory / "w0.log", Path(tempfile.gettempdir(), f"{name}-worker.log"))
            cluster.kill_node("w0")
            (environment.directory / "w0.log").unlink()
            cluster.start_node("w0")
    return not failures, "exact sinks", failures or "exact sinks"


run_scenario(check_behavior)
