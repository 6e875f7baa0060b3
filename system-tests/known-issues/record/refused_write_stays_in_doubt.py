"""A Delta commit that S3 has refused with status 403 counts as in doubt, so `job cancel` never ends the job.

From the first write of a log version on, S3 refuses all writes to the first of two Delta tables. With JOB=batch (default) the job then publishes its
second table alone. With JOB=stream it never ends. The control refuses nothing.
"""

import os
import re
import threading
import time

from cluster_support import TERMINAL_STATES, Cluster, EventDirectory, describe_job, format_delta_options, run_scenario, wait_until
from s3_proxy import MinioServer, S3Proxy


def check_behavior(environment, is_control):
    is_stream = os.environ.get("JOB") == "stream"
    proxy = S3Proxy(environment, MinioServer(environment))
    cluster, events, is_read_only = Cluster(environment).wait_for_nodes(), EventDirectory(environment), threading.Event()
    tables = "".join(f"CREATE TABLE {name} (id BIGINT) {format_delta_options(f's3://test/{name}')};" for name in ("debits", "credits"))

    def select_fault(method, path):
        if method == "PUT" and re.fullmatch(r"/test/debits/_delta_log/\d+\.json", path):
            is_read_only.set()
        return "deny_request" if not is_control and is_read_only.is_set() and method == "PUT" and path.startswith("/test/debits/") else None

    def count_rows(name):
        return int(cluster.query_rows(f"{tables} SELECT COUNT(*) FROM {name} WHERE id = 2")[0][0])

    if is_stream:
        job_id = cluster.submit_job(f"""{tables} CREATE TABLE events (id BIGINT) {events.options};
            INSERT INTO debits SELECT id FROM events; INSERT INTO credits SELECT id FROM events""")
        wait_until(lambda: cluster.get_job(job_id)["stream"]["checkpointId"] > 2, "checkpoint 3")
        proxy.select_fault = select_fault
        events.write_events({"id": 2})
    else:
        cluster.run_job(f"{tables} INSERT INTO debits VALUES (1); INSERT INTO credits VALUES (1)")
        proxy.select_fault = select_fault
        job_id = cluster.submit_job(f"{tables} INSERT INTO debits VALUES (2); INSERT INTO credits VALUES (2)")
    wait_until(is_read_only.is_set, "the write of a log version")
    time.sleep(1)
    cluster.send_request(cluster.leader_id, "POST", f"/api/v1/jobs/{job_id}/cancel")
    job = cluster.wait_for_job(job_id, 75)
    row_counts = [count_rows(name) for name in ("debits", "credits")]
    return (job["state"] in TERMINAL_STATES and row_counts[0] == row_counts[1], "the job ends, and both tables or neither have the row",
            f"after the cancellation and a wait of up to 75 s, debits and credits have {row_counts} rows, and the job is {describe_job(job)}")


run_scenario(check_behavior)
