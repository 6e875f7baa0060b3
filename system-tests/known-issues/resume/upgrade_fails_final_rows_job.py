"""A TUMBLE job with 2,000 depots that runs through the upgrade from 272d3c3b must continue, and append each row once.

If the job fails, the script also follows the documented procedure with stream.resume.last-final-time.
With --control, both phases run KEELSON.
"""

import datetime

from node_support import os, run_check, support
from upgrade_support import SETTINGS, read_rows, start_cluster, start_previous_release, submit_stream, wait_for_checkpoints

DEPOT_COUNT = 2000
SCRIPT = SETTINGS.replace("1 s", "400 ms") + support.declare_monitored_events(
    "depot INT, cents BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '30' MINUTE") + f"""
    CREATE TABLE minutes (depot INT, minute_end TIMESTAMP(3), cents BIGINT) {support.format_delta_options('minutes')};
    INSERT INTO minutes SELECT depot, window_end, SUM(cents)
    FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY depot, window_end;"""


def check_upgrade(cluster):
    start_previous_release(cluster)
    job_id = submit_stream(cluster, SCRIPT)
    for minute in range(62):
        if minute == 48:
            start_cluster(cluster, os.environ["KEELSON"])
            wait_for_checkpoints(cluster, job_id)
            upgraded_state = cluster.describe_job(job_id)
            if cluster.is_finished(job_id):
                last_final_time = max(row[1] for row in read_rows(cluster, "minutes"))
                job_id = submit_stream(cluster, SCRIPT, job_id, {"stream.resume.last-final-time": str(last_final_time)})
        event_time = str(datetime.datetime(2024, 1, 1) + datetime.timedelta(minutes=minute))
        cluster.write_events(dict(depot=depot, cents=10, t=event_time) for depot in range(DEPOT_COUNT))
        wait_for_checkpoints(cluster, job_id, checkpoint_count=2)
    wait_for_checkpoints(cluster, job_id, checkpoint_count=10)
    rows = read_rows(cluster, "minutes")
    expected, actual = (31 * DEPOT_COUNT, 31 * DEPOT_COUNT, "RUNNING"), (len(rows), len(set(rows)), upgraded_state)
    return actual == expected, f"(rows, distinct rows, state after the upgrade) {expected}", actual


run_check(check_upgrade)
