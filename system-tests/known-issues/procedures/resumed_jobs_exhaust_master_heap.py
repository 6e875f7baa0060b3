"""procedures-2: each stopped and resumed stream job keeps its last checkpoint in the masters' heap, until no master can start.

The job monitors FILE_COUNT files, whose positions are part of each checkpoint. It is stopped and resumed up to RESUME_COUNT times.
With --control, one job runs for as many checkpoints without a stop.
"""

import json
import time

from node_support import IS_CONTROL, BillingStream, print_step, run_check, wait_until

FILE_COUNT = 12_000
RESUME_COUNT = 100


def has_heap_error(cluster):
    return "OutOfMemoryError" in cluster.read_log("m1")


def check_master_survives(cluster):
    stream = BillingStream(cluster, depot_count=10)
    for file_index in range(FILE_COUNT):
        path = cluster.directory / f"events/scans-2027-01-08-depot-{file_index:06}.json"
        path.write_text(json.dumps({"scan": file_index, "depot": file_index % 10, "cents": 1}) + "\n")
    stream.expected_cents = FILE_COUNT
    cluster.start_nodes("w1")
    job_id = cluster.start_job(stream.SCRIPT)
    stream.commit_events(job_id)
    for resume_index in range(RESUME_COUNT):
        if IS_CONTROL:
            time.sleep(2)
        else:
            cluster.call_api("POST", f"jobs/{job_id}/stop", timeout_seconds=15)
            if has_heap_error(cluster):
                break
            job_id = (cluster.post_job(stream.SCRIPT, job_id) or {}).get("jobId", job_id)
            time.sleep(0.2)
        if has_heap_error(cluster):
            break
        if resume_index % 10 == 0:
            print_step("resumes:", resume_index, "snapshot MiB:", [path.stat().st_size >> 20 for path in cluster.directory.glob("m1/raft/*/sm/*[0-9]")])
    if not has_heap_error(cluster):
        stream.commit_events(job_id)
        return True, "the master runs", "the master runs"

    outcomes = []
    for _ in range(3):
        cluster.kill_nodes("m1")
        cluster.start_master("m1")
        wait_until(lambda: not cluster.is_running("m1"), timeout_seconds=40)
        outcomes.append("running after 40 s" if cluster.is_running("m1") else cluster.read_log("m1").splitlines()[-1])
    return False, "the master runs", f"OutOfMemoryError after {resume_index} resumes; three restarts of the master: {outcomes}"


run_check(check_master_survives)
