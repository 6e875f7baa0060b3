"""A job with a DATE watermark and a retention that runs through the upgrade from 272d3c3b loses its live totals.

The source now converts days to microseconds, but the stored plan still reads the key's day number as microseconds.
With --control, both phases run KEELSON. SINK=append uses a table of final rows instead of a keyed table.
"""

from node_support import os, run_check, support
from upgrade_support import SETTINGS, read_rows, start_cluster, start_previous_release, submit_stream, wait_for_checkpoints

IS_KEYED = os.environ.get("SINK") != "append"
SCRIPT = (SETTINGS + "SET 'stream.state.retention' = '30 d';" * IS_KEYED
          + support.declare_monitored_events("depot INT, cents BIGINT, d DATE, WATERMARK FOR d AS d - INTERVAL '1' DAY")
          + f"""CREATE TABLE totals (depot INT, d DATE, cents BIGINT {', PRIMARY KEY (depot, d) NOT ENFORCED' * IS_KEYED})
          {support.format_delta_options('totals')};
          INSERT INTO totals SELECT depot, d, SUM(cents) FROM events GROUP BY depot, d;""")


def check_upgrade(cluster):
    def commit_event(depot, cents, checkpoint_count):
        cluster.write_events([dict(file_index=cluster.event_file_count, depot=depot, cents=cents, d="2024-01-31")])
        wait_for_checkpoints(cluster, job_id, checkpoint_count=checkpoint_count)

    start_previous_release(cluster)
    job_id = submit_stream(cluster, SCRIPT)
    commit_event(1, 1000, 5)
    start_cluster(cluster, os.environ["KEELSON"])
    for _ in range(10):  # Each event adds a run, so a merge of all runs follows.
        commit_event(2, 1, 2)
    cluster.kill_nodes("w1")
    cluster.start_worker("w1")
    commit_event(1, 5, 6)
    expected = [(1, 1005), (2, 10)] if IS_KEYED else []
    actual = [(depot, cents) for depot, _, cents in read_rows(cluster, "totals")]
    return actual == expected, expected, f"{actual}, {cluster.describe_job(job_id)}"


run_check(check_upgrade)
