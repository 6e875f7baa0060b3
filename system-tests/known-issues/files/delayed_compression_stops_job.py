"""inputs-7: a job that starts on a rotated log stops at the next rotation with logrotate's compress and delaycompress.

The rotation compresses a.json.1, and renames the result to a.json.2.gz. In the control run, the job has seen that file as a.json.
"""

import gzip
import json
import signal

from harness.cluster import Cluster, describe_job
from harness.scenario import run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options, read_delta_rows


def check_job_continues(environment, is_control):
    cluster, events = Cluster(environment).wait_for_nodes(), EventDirectory(environment)
    log_path, rotated_path, table_directory = events.directory / "a.json", events.directory / "a.json.1", environment.directory / "copies"

    def write_log(first_id):
        temporary_path = events.directory / "a.tmp"
        temporary_path.write_text("".join(json.dumps({"id": event_id}) + "\n" for event_id in range(first_id, first_id + 20)))
        temporary_path.rename(log_path)

    def wait_for_rows(row_count):
        wait_until(lambda: len(read_delta_rows(table_directory)) >= row_count or cluster.get_job(job_id)["state"] == "FAILED", f"{row_count} rows")

    write_log(0)
    if not is_control:
        log_path.rename(rotated_path)
    job_id = cluster.submit_job(f"""{STREAM_SETTINGS} CREATE TABLE events (id INT) {events.options};
        CREATE TABLE copies (id INT) {format_delta_options(table_directory)}; INSERT INTO copies SELECT * FROM events""")
    wait_for_rows(20)
    if is_control:
        log_path.rename(rotated_path)
    write_log(20)
    wait_for_rows(40)
    # The pause keeps a listing from seeing the intermediate name a.json.1.gz, as a longer interval does.
    cluster.signal_node("w0", signal.SIGSTOP)
    (events.directory / "a.json.2.gz").write_bytes(gzip.compress(rotated_path.read_bytes()))
    log_path.rename(rotated_path)
    write_log(40)
    cluster.signal_node("w0", signal.SIGCONT)
    wait_for_rows(60)
    row_count, job = len(read_delta_rows(table_directory)), cluster.get_job(job_id)
    return row_count == 60 and job["state"] == "RUNNING", "60 rows from a running job", f"{row_count} rows, {describe_job(job)}"


run_scenario(check_job_continues)
