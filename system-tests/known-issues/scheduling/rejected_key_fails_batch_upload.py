"""A batch job that uploads files fails when S3 rejects a key that it has accepted, although the profile is renewed 10 s later.

The control restarts MinIO with the same key.
"""

import time

from cluster_support import Cluster, describe_job, format_delta_options, run_scenario, wait_until
from minio_support import MinioServer

TASK_ROW_COUNT = 100_000
SCRIPT = f"""SET 'batch.scan.max-task-rows' = '{TASK_ROW_COUNT}';
    CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '4000000');
    CREATE TABLE hashes {format_delta_options('s3://bucket/hashes')} AS SELECT id, MD5(CAST(id AS VARCHAR)) AS digest FROM numbers"""


def check_behavior(environment, is_control):
    minio = MinioServer(environment)
    cluster = Cluster(environment, worker_count=1, slot_count=1).wait_for_nodes()
    job_id = cluster.submit_job(SCRIPT)
    wait_until(lambda: any(stage["finishedTaskCount"] >= 3 for stage in cluster.get_job(job_id)["stages"]), "3 finished tasks")
    access_key = "first-key" if is_control else "second-key"
    minio.restart_server(access_key)
    time.sleep(10)
    minio.write_profile(access_key)
    job = cluster.wait_for_job(job_id)
    return job["state"] == "SUCCEEDED", "SUCCEEDED", describe_job(job)


run_scenario(check_behavior)
