"""answers-10: a resumed stream job fails if another engine has compacted its table and deleted the log of that compaction.

In the control run, the table is not compacted.
"""

import time

import deltalake
import pyarrow

from harness.cluster import Cluster, RequestRefused, describe_job
from harness.scenario import run_scenario, wait_until
from harness.tables import EventDirectory, format_delta_options, read_delta_rows


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment).wait_for_nodes(), EventDirectory(environment)
    path = environment.directory / "ids"
    deltalake.DeltaTable.create(path, pyarrow.schema([("id", pyarrow.int64())]),
                                configuration={"delta.logRetentionDuration": "interval 1 second"})
    script = f"""SET 'execution.checkpointing.interval' = '200 ms';
        CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE ids (id BIGINT) {format_delta_options(path)};
        INSERT INTO ids SELECT id FROM events"""
    events.write_events({"id": 1})
    job_id = cluster.submit_job(script)
    wait_until(lambda: len(read_delta_rows(path)) == 1, "the first row")
    cluster.call_leader("POST", f"jobs/{job_id}/stop", {})
    cluster.wait_for_job(job_id)

    deltalake.write_deltalake(path, pyarrow.table({"id": [2]}), mode="append")
    if not is_control:
        deltalake.DeltaTable(path).optimize.compact()
    deltalake.write_deltalake(path, pyarrow.table({"id": [3]}), mode="append")
    deltalake.DeltaTable(path).create_checkpoint()
    time.sleep(2)
    deltalake.DeltaTable(path).cleanup_metadata()

    events.write_events({"id": 4})
    try:
        job_id = cluster.submit_job(script, resume_job_id=job_id)
    except RequestRefused as error:
        if "Cannot verify" not in str(error):
            raise
        return False, "4 rows", str(error)
    wait_until(lambda: len(read_delta_rows(path)) == 4 or cluster.get_job(job_id)["state"] == "FAILED", "a commit or a failure")
    row_count = len(read_delta_rows(path))
    return row_count == 4, "4 rows", f"{row_count} rows; {describe_job(cluster.get_job(job_id))}"


run_scenario(check_behavior)
