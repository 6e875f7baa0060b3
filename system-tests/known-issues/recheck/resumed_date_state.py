"""A job of 272d3c3b with a DATE watermark is resumed after the upgrade. With --control, both phases run KEELSON.

SINK is keyed or append. DELAY is the watermark's delay in days.
"""

from node_support import os, run_check, support
from upgrade_support import SETTINGS, read_rows, start_cluster, start_previous_release, submit_stream, wait_for_checkpoints

IS_KEYED = os.environ.get("SINK") != "append"
DELAY_DAYS = int(os.environ.get("DELAY", "1"))
SCRIPT = (SETTINGS + "SET 'stream.state.retention' = '30 d';" * IS_KEYED
          + support.declare_monitored_events("depot INT, cents BIGINT, d DATE, WATERMARK FOR d AS d" + f" - INTERVAL '{DELAY_DAYS}' DAY" * bool(DELAY_DAYS))
          + f"""CREATE TABLE totals (depot INT, d DATE, cents BIGINT {', PRIMARY KEY (depot, d) NOT ENFORCED' * IS_KEYED})
          {support.format_delta_options('totals')};
          INSERT INTO totals SELECT depot, d, SUM(cents) FROM events GROUP BY depot, d;""")


def check_upgrade(cluster):
    def commit_event(depot, cents, day, checkpoint_count=3):
        cluster.write_events([dict(file_index=cluster.event_file_count, depot=depot, cents=cents, d=f"2024-01-{day}")])
        wait_for_checkpoints(cluster, job_id, checkpoint_count=checkpoint_count)

    start_previous_release(cluster)
    job_id = submit_stream(cluster, SCRIPT)
    commit_event(1, 7, 10)
    commit_event(1, 1000, 15, 5)
    start_cluster(cluster, os.environ["KEELSON"])
    commit_event(1, 20, 15)
    cluster.stop_job(job_id)
    job_id = submit_stream(cluster, SCRIPT, job_id)
    for _ in range(8):
        commit_event(2, 1, 15, 2)
    cluster.kill_nodes("w1")
    cluster.start_worker("w1")
    commit_event(1, 5, 15)
    commit_event(3, 3, 20, 6)
    expected = [(1, 7), (1, 1025), (2, 8)] + [(3, 3)] * IS_KEYED
    actual = [(depot, cents) for depot, _, cents in read_rows(cluster, "totals")]
    return actual == expected, expected, f"{actual}, {cluster.describe_job(job_id)}"


run_check(check_upgrade)
