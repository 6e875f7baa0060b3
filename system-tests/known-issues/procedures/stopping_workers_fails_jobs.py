"""procedures-3: "Stop all nodes" of the upgrade steps fails the running jobs if the workers stop one after another.

Each node gets SIGTERM, as from `systemctl stop`, with STOP_INTERVAL_SECONDS in between. With --control, the master stops first.
"""

import time

from node_support import IS_CONTROL, BillingStream, run_check, support, wait_until

WORKER_IDS = [f"w{number}" for number in range(1, 9)]
STOP_INTERVAL_SECONDS = 1
ROW_COUNT = 20_000_000
BATCH_SCRIPT = f"""{support.declare_range('ids', ROW_COUNT)}
    CREATE TABLE scan_counts {support.format_delta_options('scan_counts')} AS
    SELECT SUBSTRING(MD5(MD5(CAST(id AS VARCHAR))), 1, 2) AS depot, COUNT(*) AS scan_count FROM ids GROUP BY 1"""
STREAM_SCRIPT = BillingStream.SCRIPT.replace("'1 s'", "'10 s'").replace("= '1';", f"= '{len(WORKER_IDS)}';")


def check_jobs_continue(cluster):
    cluster.start_nodes(*WORKER_IDS, slot_count=1, memory="300m")
    stream = BillingStream(cluster, depot_count=100)
    stream_job_id = cluster.start_job(STREAM_SCRIPT)
    stream.commit_events(stream_job_id)
    batch_job_id = cluster.start_job(BATCH_SCRIPT)
    time.sleep(2)
    support.assert_control("the batch job's state", "RUNNING", cluster.get_job(batch_job_id)["state"])
    for node_id in ["m1", *WORKER_IDS] if IS_CONTROL else [*WORKER_IDS, "m1"]:
        cluster.stop_nodes(node_id)
        time.sleep(STOP_INTERVAL_SECONDS)
    cluster.start_nodes(*WORKER_IDS, slot_count=1, memory="300m")
    stream.write_events()
    has_all_events = stream.wait_for_events(stream_job_id)
    wait_until(lambda: cluster.is_finished(batch_job_id), timeout_seconds=240)
    scan_count = sum(row["scan_count"] for row in cluster.read_delta("scan_counts"))
    return (has_all_events and scan_count == ROW_COUNT, "the batch job succeeds, and the stream job continues",
            f"batch job {cluster.describe_job(batch_job_id)}; stream job {cluster.describe_job(stream_job_id)}")


run_check(check_jobs_continue)
