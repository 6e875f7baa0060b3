"""Runs INSERT OVERWRITE statements on a temporary cluster, checks the table's rows, and sets the exit status."""

import dataclasses
import sys
import tempfile
import traceback
from pathlib import Path

from support import Cluster, ClusterSize, format_delta_options, require_success


@dataclasses.dataclass(frozen=True)
class OverwriteCase:
    """`query` has the trigger. With `allows_refusal`, the error for an emptied partition also passes."""

    query: str
    control_query: str
    expected_rows: list[str]
    run_count: int = 1
    allows_refusal: bool = False


def check_case(cluster, path, stored_values, views, case):
    """Returns None if `case` passes, and otherwise the observed rows or error."""
    table = f"CREATE TABLE scans (id INT, amount INT, day INT) PARTITIONED BY (day) {format_delta_options(path)};"
    require_success(cluster.run_sql(f"{table} INSERT INTO scans VALUES {stored_values}"))
    query = case.control_query if "--control" in sys.argv else case.query
    for run_index in range(case.run_count):
        result = cluster.run_sql(f"{table} {views} INSERT OVERWRITE scans {query}")
        if case.allows_refusal and result.is_refusal("every row of partition"):
            return None
        if not result.is_successful:
            return f"run {run_index + 1} fails: " + result.stderr.rpartition("error:")[2].strip()[:150]
    rows = sorted(require_success(cluster.run_sql(f"{table} SELECT * FROM scans")).get_rows())
    return None if rows == sorted(case.expected_rows) else rows


def run_cases(stored_values, views, cases):
    failures = []
    try:
        with tempfile.TemporaryDirectory(prefix="keelson-overwrites-") as directory:
            cluster = Cluster(Path(directory), ClusterSize(slot_count=2))
            try:
                cluster.start_processes()
                for index, case in enumerate(cases):
                    observed = check_case(cluster, f"scans{index}", stored_values, views, case)
                    print(f"case {index}: {'PASS' if observed is None else observed}")
                    if observed is not None:
                        failures.append(f"expected: {sorted(case.expected_rows)}; observed: {observed}")
            finally:
                cluster.stop_processes()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    if failures:
        print(failures[0])
    sys.exit(1 if failures else 0)
