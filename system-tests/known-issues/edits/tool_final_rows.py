"""Appends wide final rows of unordered files with gaps in event time, through a resume and a worker kill, and compares them with a model."""

import collections
import datetime
import random

from edit_support import SETTINGS, get_event_count, stop_after_events, submit_stream, support, wait_for_job
from node_support import print_step, run_check, wait_until

START_TIME, EVENTS_PER_FILE, FILE_COUNT = datetime.datetime(2024, 1, 1), 20_000, 8
SCRIPT = f"""{SETTINGS} {support.declare_monitored_events("s VARCHAR, t TIMESTAMP, WATERMARK FOR t AS t - INTERVAL '20' MINUTE")}
    CREATE TABLE counts (s VARCHAR, start_time TIMESTAMP, n BIGINT) {support.format_delta_options('counts')};
    INSERT INTO counts SELECT s, window_start, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '10' MINUTE))
    GROUP BY s, window_start, window_end"""


def check_rows(cluster):
    generator, counts = random.Random(1), collections.Counter()
    cluster.start_nodes("w1", memory="512m")
    job_id = submit_stream(cluster, SCRIPT)
    for file_index in range(FILE_COUNT):
        first_minute = file_index * 45 + file_index // 3 * 1000
        events = [(str(generator.randrange(9000)) * 150, first_minute + generator.randrange(60)) for _ in range(EVENTS_PER_FILE)]
        counts.update((text, START_TIME + datetime.timedelta(minutes=minute // 10 * 10)) for text, minute in events)
        cluster.write_events(dict(s=text, t=str(START_TIME + datetime.timedelta(minutes=minute))) for text, minute in events)
        event_count = (file_index + 1) * EVENTS_PER_FILE
        wait_for_job(cluster, job_id, lambda job: get_event_count(job) >= event_count)
        if file_index == 3:
            stop_after_events(cluster, job_id, event_count)
            job_id = submit_stream(cluster, SCRIPT, job_id)
    cluster.kill_nodes("w1")
    cluster.start_worker("w1", memory="512m")
    watermark = START_TIME + datetime.timedelta(minutes=max(minute for _, minute in events) - 20)
    expected = sorted((*key, count) for key, count in counts.items() if key[1] + datetime.timedelta(minutes=10) <= watermark)
    rows = wait_until(lambda: cluster.read_delta("counts"), lambda values: len(values) >= len(expected), 60)
    actual = sorted((row["s"], row["start_time"].replace(tzinfo=None), row["n"]) for row in rows)
    print_step(cluster.describe_job(job_id))
    return actual == expected, f"the model's {len(expected)} rows", f"{len(actual)} rows, equal: {actual == expected}"


run_check(check_rows)
