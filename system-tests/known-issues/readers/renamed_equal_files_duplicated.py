"""One of two equal short monitored files is read again if it is renamed by a hard link and a deletion 1 s later.

A copy with the modification time has the same result. --control gives the two files different text.
"""

import os
import time

from format_support import run_check
from stream_support import count_sink_rows, format_event_lines, start_copy_stream


def check_renamed_file(cluster, is_control):
    cluster.write_file("events/1.json", format_event_lines([1, 2]))
    path = cluster.work_directory / cluster.write_file("events/2.json", format_event_lines([3, 4] if is_control else [1, 2]))
    start_copy_stream(cluster, 4)
    os.link(path, path.with_name("done-2.json"))
    time.sleep(1)
    path.unlink()
    time.sleep(6)
    return 4, count_sink_rows(cluster)


run_check(check_renamed_file)
