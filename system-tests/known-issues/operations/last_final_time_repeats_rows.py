"""The upgrade step `stream.resume.last-final-time` = the end of the latest window appends that window again.

Usage: last_final_time_repeats_rows.py [--control] [QUERY_NAME...]
KEELSON_272D names the launcher of 272d3c3b. --control runs a plain TUMBLE, whose rows are final exactly at their window's end.
"""

import collections
import datetime
import os
import sys
import time

import support
from node_support import IS_CONTROL, print_step, run_check
from support import SetupError, wait_until

DEPOT_COUNT = 1000
OPEN_ROW_COUNT = 100_000
START_TIME = datetime.datetime(2020, 1, 15)
TUMBLE = "SELECT depot, window_end, SUM(cents) FROM TABLE(TUMBLE(TABLE {}, DESCRIPTOR(t), INTERVAL '1' DAY)) GROUP BY depot, window_start, window_end"
QUERIES = {
    "tumble": TUMBLE.format("events"),
    "month_start": "SELECT depot, DATE_TRUNC('MONTH', t), SUM(cents) FROM events GROUP BY 1, 2",
    "session": """SELECT depot, window_end, SUM(cents) FROM TABLE(SESSION(TABLE events PARTITION BY depot, DESCRIPTOR(t), INTERVAL '1' HOUR))
        GROUP BY depot, window_start, window_end""",
    "joined": TUMBLE.format("joined"),
}


def format_script(name):
    return f"""SET 'execution.checkpointing.interval' = '400 ms'; SET 'parallelism.default' = '1';
        {support.declare_monitored_events("depot INT, cents BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '150' DAY")}
        CREATE VIEW joined AS SELECT l.depot, l.t, r.cents FROM events l JOIN events r
            ON l.depot = r.depot AND r.t BETWEEN l.t AND l.t + INTERVAL '1' HOUR;
        CREATE TABLE sink (depot INT, window_time TIMESTAMP(3), cents BIGINT) {support.format_delta_options(name)};
        INSERT INTO sink {QUERIES[name]};"""


def check_upgrade(cluster):
    names = ["tumble"] if IS_CONTROL else [argument for argument in sys.argv[1:]] or ["month_start"]

    def submit_stream(name, resumed_job_id=None, options=None):
        response = cluster.post_job(format_script(name), resumed_job_id, options)
        if "jobId" not in response:
            raise SetupError(f"{name} was refused: {response}")
        return response["jobId"]

    event_counts = []

    def commit_events(month_indexes, depots):
        events = [{"depot": depot, "cents": 10, "t": str(START_TIME.replace(year=START_TIME.year + index // 12, month=1 + index % 12))}
                  for index in month_indexes for depot in depots]
        cluster.write_events(events)
        event_counts.append(len(events))
        for job_id in job_ids.values():
            if not wait_until(lambda: (cluster.get_job(job_id).get("stream") or {}).get("eventCount", 0) >= sum(event_counts),
                              timeout_seconds=60):
                raise SetupError(f"{sum(event_counts)} events are not committed: {cluster.describe_job(job_id)}")

    def count_surplus_rows(name):
        counts = collections.Counter((row["depot"], row["window_time"]) for row in cluster.read_delta(name))
        return counts.total() - len(counts)

    new_launcher, cluster.launcher = cluster.launcher, os.environ["KEELSON_272D"]
    cluster.start_nodes("w1", slot_count=len(names) + 1, memory="2g")
    job_ids = {name: submit_stream(name) for name in names}
    # Two files leave January to May open. The next closes January to April, and the others cause a merge of the tombstones.
    commit_events(range(5), range(DEPOT_COUNT))
    commit_events([4], range(DEPOT_COUNT, OPEN_ROW_COUNT))
    for depot in range(16):
        commit_events([9], [depot])
    time.sleep(4)
    cluster.stop_nodes("m1")
    cluster.stop_nodes()
    support.assert_control("surplus rows before the upgrade", [0] * len(names), list(map(count_surplus_rows, names)))
    cluster.launcher = new_launcher
    cluster.start_nodes("w1", slot_count=len(names) + 1, memory="2g")
    for name in names:
        wait_until(lambda: cluster.is_finished(job_ids[name]), timeout_seconds=20)
        print_step(name, cluster.describe_job(job_ids[name]))
        if cluster.is_finished(job_ids[name]):
            window_end = max(row["window_time"] for row in cluster.read_delta(name))
            if name == "month_start":
                window_end = (window_end + datetime.timedelta(days=31)).replace(day=1)
            print_step(name, "resumes with the end of its latest window:", window_end)
            job_ids[name] = submit_stream(name, job_ids[name], {"stream.resume.last-final-time": str(window_end)})
    for depot in range(16, 19):
        commit_events([9], [depot])
    time.sleep(4)
    surplus_counts = {name: count_surplus_rows(name) for name in names}
    return (not any(surplus_counts.values()), "each final row is appended once",
            f"surplus rows {surplus_counts}, row counts {[len(cluster.read_delta(name)) for name in names]}")


if __name__ == "__main__":
    run_check(check_upgrade)
