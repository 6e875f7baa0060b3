"""One event of a depot joins the depot's stored scans. Reading them must not read the state files hundreds of times over.

ROW_COUNT, ROW_BYTES and WORKER_MEMORY set the sizes. With --control, the same scans belong to 1,000 depots, which all get an event.
"""

import duckdb

import os
import time
from billing_support import Cluster, EventDirectory, Path, TERMINAL_STATES, describe_job, format_delta_options, poll_until, read_delta_rows, run_scenario

ROW_COUNT, ROW_BYTES = int(os.environ.get("ROW_COUNT", 600_000)), int(os.environ.get("ROW_BYTES", 96))
MAX_READ_FACTOR = 30


def count_read_bytes(process_id):
    return int(Path(f"/proc/{process_id}/io").read_text().split()[1])


def check_behavior(environment, is_control):
    depot_count = 1000 if is_control else 1
    cluster = Cluster(environment, slot_count=2, worker_memory=os.environ.get("WORKER_MEMORY", "1g"))
    scans, depots = EventDirectory(environment, "scans"), EventDirectory(environment, "depots")
    duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1}).execute(
        f"""COPY (SELECT i % {depot_count} depot, repeat(md5(i::VARCHAR), {ROW_BYTES // 32}) address FROM range({ROW_COUNT}) r(i))
            TO '{scans.directory}/scans.json'""")
    script = f"""SET 'parallelism.default' = '1';
        CREATE TABLE scans (depot BIGINT, address VARCHAR) {scans.options}; CREATE TABLE depots (depot BIGINT, name VARCHAR) {depots.options};
        CREATE TABLE totals (name VARCHAR, n BIGINT, PRIMARY KEY (name) NOT ENFORCED) {format_delta_options('totals')};
        INSERT INTO totals SELECT name, COUNT(*) FILTER (WHERE address <> name) FROM scans JOIN depots USING (depot) GROUP BY name;"""
    job_id = cluster.wait_for_nodes().submit_job(script)
    cluster.wait_for_events(job_id, ROW_COUNT, 30, 240)
    # The resume removes the state from the memory table, as any restart or eviction does.
    cluster.stop_job(job_id)
    job_id = cluster.submit_job(script, job_id)
    cluster.wait_for_events(job_id, ROW_COUNT, 4)
    process_id = cluster.nodes["w0"].process.pid
    start_bytes, start_time = count_read_bytes(process_id), time.monotonic()
    depots.write_events(*({"depot": depot, "name": "north"} for depot in range(depot_count)))
    poll_until(lambda: read_delta_rows(environment.directory / "totals") or cluster.get_job(job_id)["state"] in TERMINAL_STATES, 200, 0.3)
    duration_seconds, read_bytes = time.monotonic() - start_time, count_read_bytes(process_id) - start_bytes
    rows, max_bytes = read_delta_rows(environment.directory / "totals"), MAX_READ_FACTOR * ROW_COUNT * ROW_BYTES
    return (rows == [{"name": "north", "n": ROW_COUNT}] and read_bytes < max_bytes,
            f"n={ROW_COUNT} after reading under {max_bytes >> 20} MiB",
            f"{rows} after {duration_seconds:.1f} s and {read_bytes >> 20} MiB, {describe_job(cluster.get_job(job_id))}")


run_scenario(check_behavior)
