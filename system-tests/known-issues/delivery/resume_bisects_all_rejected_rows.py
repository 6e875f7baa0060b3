"""A resumed job without a rejected-row policy tries every row of its checkpoint before it reports the first rejection.

With --control, the table rejects only one of the rows.
"""

import time

from delivery_support import create_stream_script, require_rejection, start_servers
from node_support import IS_CONTROL, run_check

ROW_COUNT = 500_000


def check_failure_time(cluster):
    postgres = start_servers(cluster, f"CREATE TABLE lines (id int CHECK ({'id <> 0' if IS_CONTROL else 'id < 0'}))")
    script = create_stream_script(f"""
        CREATE TABLE lines (id INT) {postgres.format_options('lines')}; INSERT INTO lines SELECT id FROM events""").replace("'1 s'", "'5 s'")
    cluster.write_events({"id": event_id} for event_id in range(ROW_COUNT))
    job_id = cluster.start_job(script)
    require_rejection(cluster, job_id)
    job_id = cluster.start_job(script, "--resume", job_id)
    start_time = time.monotonic()
    require_rejection(cluster, job_id, timeout_seconds=240)
    log_text = (postgres.directory / "server.log").read_text()
    error_count = log_text.count("ERROR:")
    return (error_count < 1000, "fewer than 1000 failed statements",
            f"{error_count}, {len(log_text) >> 20} MiB of server log, ROW_REJECTED after {time.monotonic() - start_time:.0f} s")


run_check(check_failure_time)
