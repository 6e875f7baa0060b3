"""A short monitored file that keeps its name in a move between numbered directories is read twice.

The move is a copy with the modification time, and a deletion 6 s later. --control uses directories without numbers.
"""

import shutil
import time

from format_support import run_check
from stream_support import count_sink_rows, format_event_lines, start_copy_stream


def check_moved_file(cluster, is_control):
    source_directory, target_directory = ("inbox", "archive") if is_control else ("2027-01-08", "2027-01-09")
    source_path = cluster.work_directory / cluster.write_file(f"events/{source_directory}/scans.json", format_event_lines(range(20)))
    start_copy_stream(cluster, 20)
    shutil.copy2(source_path, cluster.create_parent_directory(f"events/{target_directory}/scans.json"))
    time.sleep(6)
    source_path.unlink()
    time.sleep(6)
    return 20, count_sink_rows(cluster)


run_check(check_moved_file)
