"""One wrong event time in a partition that has been busy for over a minute makes all later punctual events late.

Each case is a Kafka topic with one event per 0.5 s and a watermark delay of 5 s.
  lagging: the events are 10 minutes old, and one has the current time.
  gap: a replay of old events has a gap of 2 minutes; 15 s later one event is a day ahead.
--control leaves out the wrong time.
"""

import datetime
import time

from edit_support import SETTINGS, get_event_count, wait_for_job
from node_support import IS_CONTROL, run_check, support
from upgrade_support import submit_stream

EVENT_COUNT, GAP_INDEX, WRONG_INDEX = 180, 120, 150


def compute_time(case, index):
    is_wrong = index == WRONG_INDEX and not IS_CONTROL
    if case == "lagging":
        return time.time() - (0 if is_wrong else 600)
    return 1_700_000_000 + index + 120 * (index >= GAP_INDEX) + 86_400 * is_wrong


def check_watermarks(cluster):
    kafka = cluster.start_kafka()
    cluster.start_nodes("w1")
    job_ids = {}
    for case in ("lagging", "gap"):
        kafka.create_topic(case)
        job_ids[case] = submit_stream(cluster, f"""{SETTINGS} SET 'stream.dead-letter-table' = 'dead_letters';
            CREATE TABLE events (t TIMESTAMP, WATERMARK FOR t AS t - INTERVAL '5' SECOND) {kafka.format_options(case)};
            CREATE TABLE dead_letters {support.format_delta_options(case + '_dead_letters')};
            CREATE TABLE counts (start_time TIMESTAMP, event_count BIGINT) {support.format_delta_options(case)};
            INSERT INTO counts SELECT window_start, COUNT(*)
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;""")
        wait_for_job(cluster, job_ids[case], lambda job: ((job.get("stream") or {}).get("checkpointId") or 0) > 0)
    producer = kafka.create_producer()
    for index in range(EVENT_COUNT):
        for case in job_ids:
            event_time = datetime.datetime.fromtimestamp(compute_time(case, index), datetime.timezone.utc)
            kafka.send_events(case, {"t": f"{event_time:%Y-%m-%d %H:%M:%S.%f}"}, producer=producer)
        time.sleep(0.5)
    late_counts = {case: wait_for_job(cluster, job_id, lambda job: get_event_count(job) >= EVENT_COUNT)["stream"]["deadLetterCount"]
                   for case, job_id in job_ids.items()}
    return not any(late_counts.values()), "no late events", late_counts


run_check(check_watermarks)
