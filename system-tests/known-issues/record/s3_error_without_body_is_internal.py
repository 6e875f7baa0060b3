"""An S3 error response (status 500) whose connection closes after the headers is not retried, and counts as an internal error.

EFFECT=batch (default): a batch job fails within an outage of 10 s. EFFECT=garbage: after one such response, the leader never deletes garbage again.
The control sends complete error responses.
"""

import os
import threading
import time

from cluster_support import Cluster, EventDirectory, describe_job, format_delta_options, poll_until, run_scenario, wait_until
from s3_proxy import MinioServer, S3Proxy


def check_behavior(environment, is_control):
    fault, has_failed = "fail_request" if is_control else "drop_error_body", threading.Event()
    minio = MinioServer(environment)
    proxy = S3Proxy(environment, minio)
    cluster, events = Cluster(environment, storage_name="s3://test/storage").wait_for_nodes(), EventDirectory(environment)

    def inject_fault():
        has_failed.set()
        return fault

    if os.environ.get("EFFECT", "batch") == "batch":
        proxy.select_fault = lambda method, path: inject_fault() if path.endswith(".parquet") else None
        job_id = cluster.submit_job(f"CREATE TABLE totals (id BIGINT) {format_delta_options('s3://test/totals')}; INSERT INTO totals VALUES (1)")
        wait_until(has_failed.is_set, "the upload of a data file")
        start = time.monotonic()
        cluster.wait_for_job(job_id, 10)
        outage_seconds = time.monotonic() - start
        proxy.select_fault = lambda method, path: None
        job = cluster.wait_for_job(job_id)
        return job["state"] == "SUCCEEDED", "SUCCEEDED", f"after an outage of {outage_seconds:.1f} s, {describe_job(job)}"

    job_id = cluster.submit_job(f"""CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE totals (id BIGINT, n BIGINT, PRIMARY KEY (id) NOT ENFORCED) {format_delta_options('totals')};
        INSERT INTO totals SELECT id, COUNT(*) FROM events GROUP BY id""")
    proxy.select_fault = lambda method, path: inject_fault() if "/log-positions/" in path and not has_failed.is_set() else None
    wait_until(has_failed.is_set, "the write of the log position")
    for index in range(30):
        events.write_events({"id": 1, "index": index})
        time.sleep(1.2)

    def count_state_files():
        return minio.client.list_objects_v2(Bucket="test", Prefix=f"storage/jobs/{job_id}/state/")["KeyCount"]

    poll_until(lambda: count_state_files() < 12, 30, 1)
    return count_state_files() < 12, "fewer than 12 state files for one key", f"{count_state_files()} state files"


run_scenario(check_behavior)
