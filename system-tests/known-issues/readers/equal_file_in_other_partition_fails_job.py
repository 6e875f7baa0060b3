"""Equal short files with one name in two text partitions, or with names like scans.mon.json, fail the stream job.

--control uses numbered partitions. --dotted-names uses scans.mon.json and scans.tue.json in one directory.
"""

import sys

from format_support import run_check
from stream_support import count_sink_rows, format_event_lines, start_copy_stream
from support import wait_until


def check_equal_files(cluster, is_control):
    names = ["depot=1/1.json", "depot=2/1.json"] if is_control else ["depot=HH/1.json", "depot=B/1.json"]
    if "--dotted-names" in sys.argv:
        names = ["scans.mon.json", "scans.tue.json"]
    cluster.write_file(f"events/{names[0]}", format_event_lines([1, 2]))
    job_id = start_copy_stream(cluster, 2)
    cluster.write_file(f"events/{names[1]}", format_event_lines([1, 2]))

    def get_outcome():
        return cluster.session.get(f"{cluster.jobs_url}/{job_id}", timeout=60).json()["state"], count_sink_rows(cluster)

    return ("RUNNING", 4), wait_until(get_outcome, lambda outcome: outcome[0] == "FAILED" or outcome[1] == 4, 150)


run_check(check_equal_files)
