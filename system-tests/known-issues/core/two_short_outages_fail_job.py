"""Two storage outages of a few seconds, over ten minutes apart, fail a job whose task runs for that long.

Each outage is a full file system below the sink. --control leaves the first outage out. The script takes 11 minutes.
"""

import contextlib
import subprocess
import time

from batch_cluster import Cluster, declare_function, require_value, run_script, wait_until

HEALTHY_SECONDS = 605


def cause_outage(cluster, job_id, delay_path):
    """Fills the sink's file system until one attempt has failed, and returns the duration in seconds."""
    filler_path, start_time = cluster.directory / "tables" / "filler", time.monotonic()
    failure_count = cluster.get_status(job_id)["tasks"]["failedAttemptCount"]
    with contextlib.suppress(OSError):
        filler_path.write_bytes(bytes(16 << 20))
    delay_path.unlink()
    require_value(wait_until(lambda: cluster.get_status(job_id)["tasks"]["failedAttemptCount"] > failure_count, 60, 0.01),
                  "an attempt fails")
    delay_path.touch()
    filler_path.unlink()
    return round(time.monotonic() - start_time, 1)


def check_behavior(directory, is_control):
    delay_path = directory / "delay"
    delay_path.touch()
    (directory / "tables").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", directory / "tables"], check=True)
    try:
        with Cluster(directory, worker_count=1, master_count=1) as cluster:
            declaration = declare_function(cluster, "delay_row", f"""public long evaluate(long value) throws Exception {{
                if (new java.io.File("{delay_path}").exists()) Thread.sleep(25); return value; }}""")
            job_id = cluster.submit_job(f"""{declaration} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '30000');
                CREATE TABLE copied WITH ('connector' = 'delta', 'path' = 'tables/copied') AS SELECT delay_row(HASH64(id)) AS id FROM numbers""")
            time.sleep(5)
            outage_seconds = [] if is_control else [cause_outage(cluster, job_id, delay_path)]
            time.sleep(HEALTHY_SECONDS)
            outage_seconds.append(cause_outage(cluster, job_id, delay_path))
            delay_path.unlink()
            status = cluster.wait_for_job(job_id, 60)
            return status["state"] == "SUCCEEDED", "SUCCEEDED", (
                f"{status['state']} after outages of {outage_seconds} s and {status['tasks']['failedAttemptCount']} failed attempts: "
                f"{status['error']}")
    finally:
        subprocess.run(["umount", "-l", directory / "tables"])


run_script(check_behavior)
