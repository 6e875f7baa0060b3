"""Isolated wrong event times advance the watermark, and the punctual events after them become late.

TRIGGER=pair (default): a file has two wrong times, with 50,000 punctual events between them and 25,000 after them.
TRIGGER=single: a file has one wrong time, followed by 70 events that are out of order, which the job accepts.
With --control, the file has no second wrong time (pair), or no event that is out of order (single).
"""

import os
import time

from node_support import IS_CONTROL, run_check
from stream_fixture import WINDOW_SCRIPT, StreamFixture, create_event


def check_watermark(cluster):
    cluster.start_nodes("w1")
    stream = StreamFixture(cluster, "stream")
    stream.submit_script(WINDOW_SCRIPT)
    stream.commit_events([create_event(0)])
    if os.environ.get("TRIGGER") == "single":
        seconds = [9_980, 9_981, 86_400, *(range(9_982, 9_999) if IS_CONTROL else range(9_900, 9_970))]
    else:
        seconds = [index // 10 for index in range(100_000)]
        for index in (25_000,) if IS_CONTROL else (25_000, 75_000):
            seconds[index] += 86_400
    stream.write_events(list(map(create_event, seconds)))
    for second in range(10_000, 10_012):
        time.sleep(1)
        stream.write_events([create_event(second)])
    stream.wait_for_events()
    actual = stream.get_stream_status()["deadLetterCount"], stream.describe_job()
    expected = 0, "RUNNING"
    return actual == expected, f"(late events, state) {expected}", actual


run_check(check_watermark)
