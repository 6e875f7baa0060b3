"""A stream job fails seconds after S3 rejects its key, because its publisher moves to a worker without a successful S3 request.

A batch job runs beside it. The profile is renewed after 15 s. The control restarts MinIO with the same key.
"""

import time

from cluster_support import Cluster, EventDirectory, describe_job, format_delta_options, run_scenario, wait_until
from minio_support import MinioServer


def check_behavior(environment, is_control):
    minio = MinioServer(environment)
    cluster = Cluster(environment, worker_count=2, slot_count=2).wait_for_nodes()
    events = EventDirectory(environment)
    events.write_events({"id": 0, "amount": 1})
    stream_id = cluster.submit_job(f"""CREATE TABLE events (id BIGINT, amount BIGINT) {events.options};
        CREATE TABLE totals (id BIGINT, amount BIGINT, PRIMARY KEY (id) NOT ENFORCED) {format_delta_options('s3://bucket/totals')};
        INSERT INTO totals SELECT id, SUM(amount) FROM events GROUP BY id""")
    batch_id = cluster.submit_job(f"""SET 'batch.scan.max-task-rows' = '200000';
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '10000000');
        CREATE TABLE tokens {format_delta_options('s3://bucket/tokens')} AS SELECT id, UUID() AS token FROM numbers""")
    wait_until(lambda: any(stage["finishedTaskCount"] >= 8 for stage in cluster.get_job(batch_id)["stages"]), "8 finished tasks")
    access_key = "first-key" if is_control else "second-key"
    minio.restart_server(access_key)
    for event_id in range(1, 21):
        events.write_events({"id": event_id, "amount": 1})
        time.sleep(1)
        if event_id == 15:
            minio.write_profile(access_key)
    job = cluster.get_job(stream_id)
    return job["state"] == "RUNNING", "RUNNING", describe_job(job)


run_scenario(check_behavior)
