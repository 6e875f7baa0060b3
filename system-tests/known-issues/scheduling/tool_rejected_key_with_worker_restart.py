"""A stream job that waits for the renewal of a rejected S3 key fails if its worker restarts meanwhile.

The profile is renewed after at most 50 s. The control does not restart the worker.
"""

import time

from cluster_support import Cluster, EventDirectory, describe_job, format_delta_options, poll_until, run_scenario, wait_until
from minio_support import MinioServer

SINK = f"CREATE TABLE copies (id BIGINT) {format_delta_options('s3://bucket/copies')};"
EVENT_COUNT = 31


def check_behavior(environment, is_control):
    minio = MinioServer(environment)
    cluster = Cluster(environment, worker_count=1, slot_count=2).wait_for_nodes()
    events = EventDirectory(environment)
    events.write_events({"id": 0})
    job_id = cluster.submit_job(f"CREATE TABLE events (id BIGINT) {events.options}; {SINK} INSERT INTO copies SELECT id FROM events")

    def count_rows():
        return int(cluster.query_rows(SINK + "SELECT COUNT(*) FROM copies")[0][0])

    wait_until(lambda: minio.client.list_objects_v2(Bucket="bucket", Prefix="copies/_delta_log/0")["KeyCount"], "the first commit")
    minio.restart_server("second-key")
    for event_id in range(1, EVENT_COUNT):
        events.write_events({"id": event_id})
        time.sleep(1)
        if event_id == 3 and not is_control:
            cluster.kill_node("w0")
            cluster.start_node("w0")
            time.sleep(20)
    minio.write_profile("second-key")
    time.sleep(3)
    poll_until(lambda: cluster.get_job(job_id)["state"] == "FAILED" or count_rows() == EVENT_COUNT, 60, 1)
    job, row_count = cluster.get_job(job_id), count_rows()
    return job["state"] == "RUNNING" and row_count == EVENT_COUNT, f"{EVENT_COUNT} rows, RUNNING", f"{row_count} rows, {describe_job(job)}"


run_scenario(check_behavior)
