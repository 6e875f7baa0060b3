"""Runs a check on a temporary cluster. The exit status is 0 for correct behavior, 1 for the bug, and 2 for a harness error."""

import sys
import tempfile
import traceback
from pathlib import Path

from support import Cluster, ClusterSize, format_options

IS_CONTROL = "--control" in sys.argv


def write_files(cluster, contents_by_path):
    for relative_path, content in contents_by_path.items():
        path = cluster.work_directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content if isinstance(content, bytes) else content.encode())


def declare_files(path, file_format, columns="", options=None):
    """Declares the table `t`. Its schema is inferred if `columns` is empty."""
    all_options = {"connector": "filesystem", "path": path, "format": file_format} | (options or {})
    return f"CREATE TABLE t {f'({columns})' if columns else ''} {format_options(all_options)};"


def compare_rows(result, expected_rows, refusal_pattern=None):
    """Returns whether `result` has `expected_rows`, or an error that matches `refusal_pattern`."""
    is_correct = result.get_rows() == expected_rows or bool(refusal_pattern and result.is_refusal(refusal_pattern))
    print(f"{'PASS' if is_correct else 'FAIL'}: expected {expected_rows}; actual {result.get_rows()}")
    return is_correct


def run_check(check_function):
    """`check_function(cluster)` yields one boolean per assertion."""
    try:
        with tempfile.TemporaryDirectory(prefix="keelson-answers-") as directory:
            cluster = Cluster(Path(directory), ClusterSize())
            try:
                cluster.start_processes()
                outcomes = list(check_function(cluster))
            finally:
                cluster.stop_processes()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if all(outcomes) else 1)
