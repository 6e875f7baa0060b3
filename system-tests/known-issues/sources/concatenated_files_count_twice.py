"""Concatenating monitored files that were already read must not silently repeat their events.

A failure with INPUT_CHANGED is also correct. `--control` copies and deletes only the first file.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from support import Cluster, ClusterSize, assert_control, declare_monitored_events, format_delta_options, wait_until

COUNTS = "COUNT(*), COUNT(DISTINCT id)"
EXPECTED_ROWS = ["300,300"]

try:
    with tempfile.TemporaryDirectory(prefix="keelson-concatenation-") as directory:
        cluster = Cluster(Path(directory), ClusterSize())
        try:
            cluster.start_processes()
            paths = [cluster.write_events(*({"id": start + index, "depot": "WAW"} for index in range(100)))
                     for start in (0, 100, 200)]
            job_id = cluster.start_stream(
                f"{declare_monitored_events('id INT')} CREATE TABLE scans (id INT) {format_delta_options('scans')};"
                "INSERT INTO scans SELECT id FROM events;")
            assert_control("first commit", EXPECTED_ROWS, cluster.wait_for_delta_rows("scans", EXPECTED_ROWS, COUNTS))
            merged_paths = paths[:1] if "--control" in sys.argv else paths
            temporary_path = paths[0].with_name("day.tmp")
            temporary_path.write_bytes(b"".join(path.read_bytes() for path in merged_paths))
            temporary_path.rename(temporary_path.with_suffix(".json"))
            for path in merged_paths:
                path.unlink()
            observed = wait_until(lambda: cluster.read_delta("scans", COUNTS), lambda rows: rows != EXPECTED_ROWS, 70)
            status = cluster.get_status(job_id)
        finally:
            cluster.stop_processes()
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"expected: {EXPECTED_ROWS}; observed: {observed}, job {status.state} {status.error}")
sys.exit(0 if observed == EXPECTED_ROWS and (not status.is_terminal or status.has_cause("INPUT_CHANGED")) else 1)
