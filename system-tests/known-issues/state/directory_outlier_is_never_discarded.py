"""In a monitored directory, one wrong event time advances the watermark at the first pause, however much later.

One event is a day ahead of its adjacent events. Files of ROW_COUNT punctual events follow for 20 s, then the producer
pauses for 9 s. The next event is punctual. With --control, the wrong event is left out.
"""

import os
import time

from node_support import IS_CONTROL, run_check
from stream_fixture import WINDOW_SCRIPT, StreamFixture, create_event

ROW_COUNT = int(os.environ.get("ROW_COUNT", "20000"))


def check_watermark(cluster):
    cluster.start_nodes("w1")
    stream = StreamFixture(cluster, "stream")
    stream.submit_script(WINDOW_SCRIPT)
    stream.commit_events([create_event(0)])
    stream.write_events([create_event(second) for second in ((1, 2) if IS_CONTROL else (1, 86_400, 2))])
    for second in range(3, 23):
        time.sleep(1)
        stream.write_events([create_event(second)] * ROW_COUNT)
    time.sleep(9)
    stream.commit_events([create_event(30)])
    actual = stream.get_stream_status()["deadLetterCount"], len(stream.read_rows()), stream.describe_job()
    expected = 0, 0, "RUNNING"
    return actual == expected, f"(late events, closed windows, state) {expected}", actual


run_check(check_watermark)
