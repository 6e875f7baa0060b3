"""One JSON file with only a header record stalls a monitored directory of many short files with that header.

--control gives that file a row.
"""

import os
import time

from format_support import run_check
from stream_support import count_sink_rows, format_event_lines, start_copy_stream
from support import ClusterSize, wait_until

FILE_COUNT = int(os.environ.get("FILE_COUNT", 10000))
MAX_DELAY_SECONDS = 5


def check_delay(cluster, is_control):
    for index in range(FILE_COUNT):
        cluster.write_file(f"events/{index:06}.json", format_event_lines([0, 100000 + index]))
    start_copy_stream(cluster, 2 * FILE_COUNT)
    added_row_count = 2 if is_control else 1
    cluster.write_file("events/800000.json", format_event_lines([0, 800000] if is_control else [0]))
    delays_seconds = []
    for event_id in range(900000, 900003):
        time.sleep(0.5)
        start_time = time.monotonic()
        cluster.write_file(f"events/{event_id}.json", format_event_lines([0, event_id]))
        added_row_count += 2
        wait_until(lambda: count_sink_rows(cluster) >= 2 * FILE_COUNT + added_row_count - 1, timeout_seconds=25)
        delays_seconds.append(round(time.monotonic() - start_time, 1))
    print(f"delays in seconds: {delays_seconds}")
    expected = f"delays of at most {MAX_DELAY_SECONDS} s"
    return expected, expected if max(delays_seconds) <= MAX_DELAY_SECONDS else delays_seconds


run_check(check_delay, ClusterSize(worker_memory="2g"))
