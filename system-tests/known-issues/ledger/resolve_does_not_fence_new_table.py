"""`job resolve` does not fence a Delta table that the job creates, so a write that starts long after the job has FAILED succeeds.

The only worker is paused and disconnected from the master during a read of its publication, before it has sent any write to the log.
After `job resolve`, a second worker runs the fence. The first worker continues 15 s later. In the control the table already exists.
"""

import signal
import threading
import time

from cluster_support import HarnessError, describe_job, format_delta_options, poll_until, run_scenario, wait_until
from link_proxy import ProxiedCluster
from s3_proxy import MinioServer, S3Proxy


def check_behavior(environment, is_control):
    minio = MinioServer(environment)
    proxy = S3Proxy(environment, minio)
    cluster = ProxiedCluster(environment).wait_for_nodes()
    table = f"CREATE TABLE charges (id BIGINT) {format_delta_options('s3://test/charges')};"
    if is_control:
        cluster.run_job(f"{table} INSERT INTO charges VALUES (0)")
    is_paused = threading.Event()

    def pause_publisher(method, path):
        if (not is_paused.is_set() and method == "GET" and "_delta_log" in path
                and any("commit is decided" in str(cluster.call_leader("GET", f"jobs/{job['id']}/logs"))
                        for job in cluster.call_leader("GET", "jobs")["jobs"] if job["state"] == "COMMITTING")):
            cluster.signal_node("w0", signal.SIGSTOP)
            cluster.set_connected("w0", False)
            is_paused.set()

    def has_commit():
        return any(job_id.encode() in (minio.read_object(f"charges/_delta_log/{version:020d}.json") or b"") for version in range(5))

    proxy.select_fault = pause_publisher
    job_id = cluster.submit_job(f"{table} INSERT INTO charges VALUES (1)")
    wait_until(is_paused.is_set, "the first read of the publication")
    job = cluster.call_leader("POST", f"jobs/{job_id}/resolve")
    end_time = time.monotonic()
    cluster.start_node(cluster.add_node("w1", "worker"))
    wait_until(lambda: cluster.get_nodes().get("w1", {}).get("state") == "ALIVE", "the registration of w1")
    time.sleep(15)
    if job["state"] != "FAILED" or has_commit():
        raise HarnessError(f"expected a FAILED job without a commit, got {describe_job(job)}")
    cluster.signal_node("w0", signal.SIGCONT)
    is_committed = poll_until(has_commit, 10)
    elapsed_seconds = time.monotonic() - end_time
    cluster.set_connected("w0", True)
    rows = cluster.query_rows(f"{table} SELECT id FROM charges WHERE id = 1") if is_committed else []
    return not is_committed, "no row of the FAILED job", f"rows {rows}, {elapsed_seconds:.0f} s after `job resolve`"


run_scenario(check_behavior)
