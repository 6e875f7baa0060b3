"""A punctual event that is followed by a late event never advances the watermark, so its windows stay open.

TRIGGER=alternating (default): two producers alternate, and the clock of one is at 1970.
TRIGGER=ending: the event that closes a window is followed by four late events in 9 s, and then the input ends.
With --control, the late events are left out.
"""

import os
import time

from node_support import IS_CONTROL, run_check, wait_until
from stream_fixture import WINDOW_SCRIPT, StreamFixture, create_event

LATE_EVENTS = [] if IS_CONTROL else [{"depot": 2, "t": "1970-01-01 00:00:10"}]


def check_windows(cluster):
    cluster.start_nodes("w1")
    stream = StreamFixture(cluster, "stream")
    stream.submit_script(WINDOW_SCRIPT)
    stream.commit_events([create_event(0), create_event(50)])
    if os.environ.get("TRIGGER") == "ending":
        stream.write_events([create_event(70), *LATE_EVENTS])
        for event in LATE_EVENTS * 3:
            time.sleep(3)
            stream.write_events([event])
        row_count = len(wait_until(stream.read_rows, timeout_seconds=30))
        return row_count == 1, "1 closed window 30 s after the last event", f"{row_count}, {stream.describe_job()}"
    for index in range(2, 32):
        stream.write_events([create_event(30 * index), *LATE_EVENTS])
        time.sleep(1)
    row_count = len(stream.read_rows())
    return row_count >= 10, "at least 10 of 15 closed windows", f"{row_count}, {stream.describe_job()}"


run_check(check_windows)
