"""digests-3: a job that starts on a rotated log stops at the next rotation if the current log is empty.

In the control run, the current log has a line.
"""

import gzip

from harness.cluster import Cluster, describe_job
from harness.scenario import Environment, run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options, read_delta_rows


def check_job_continues(environment: Environment, is_control: bool) -> tuple[bool, str, object]:
    cluster, events = Cluster(environment).wait_for_nodes(), EventDirectory(environment)
    log_path, rotated_path, table_directory = events.directory / "a.json", events.directory / "a.json.1", environment.directory / "copies"
    script = f"""{STREAM_SETTINGS} CREATE TABLE events (id INT) {events.options};
        CREATE TABLE copies (id INT) {format_delta_options(table_directory)}; INSERT INTO copies SELECT * FROM events"""

    def wait_for_rows(row_count: int) -> None:
        wait_until(lambda: len(read_delta_rows(table_directory)) >= row_count or cluster.get_job(job_id)["state"] == "FAILED", f"{row_count} rows")

    rotated_path.write_text('{"id": 1}\n')
    log_path.write_text('{"id": 2}\n' if is_control else "")
    job_id = cluster.submit_job(script)
    wait_for_rows(1 + is_control)
    cluster.stop_job(job_id)
    (events.directory / "a.json.2.gz").write_bytes(gzip.compress(rotated_path.read_bytes()))
    log_path.rename(rotated_path)
    log_path.write_text('{"id": 3}\n')
    job_id = cluster.submit_job(script, job_id)
    wait_for_rows(2 + is_control)
    row_count, job = len(read_delta_rows(table_directory)), cluster.get_job(job_id)
    return row_count == 2 + is_control and job["state"] == "RUNNING", "each line once from a running job", f"{row_count} rows, {describe_job(job)}"


run_scenario(check_job_continues)
