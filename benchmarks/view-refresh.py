#!/usr/bin/env python3
"""Times REFRESH MATERIALIZED VIEW on a running cluster, by the size of the input and of its change.

KEELSON_SERVER is the leader's URL and KEELSON_TOKEN a token.
"""

import argparse
import time

from corrections import run_script

QUERIES_BY_VIEW = {
    "depots": "SELECT depot, COUNT(*) AS n, SUM(fee_cents) AS cents FROM scans GROUP BY depot",
    "customers": "SELECT customer, COUNT(*) AS n, SUM(fee_cents) AS cents FROM scans GROUP BY customer",
}
SCHEMA_NAME = "view_refresh_benchmark"


def time_script(script):
    start_seconds = time.monotonic()
    run_script(f"USE {SCHEMA_NAME}; {script}")
    return round(time.monotonic() - start_seconds, 2)


def insert_scans(row_count, customer_count):
    """Customers are uniform, so even a small change touches all files of a view."""
    time_script(f"""
        CREATE TEMPORARY TABLE numbers WITH ('connector' = 'range', 'end' = '{row_count}');
        INSERT INTO scans SELECT RAND_INTEGER(300), RAND_INTEGER({customer_count}), RAND_INTEGER(5000) FROM numbers""")


def check_view(name):
    checksum = "USE {}; SELECT COUNT(*), SUM(n * n), SUM(cents) FROM {}"
    actual, expected = (run_script(checksum.format(SCHEMA_NAME, rows)) for rows in (name, f"({QUERIES_BY_VIEW[name]})"))
    if actual != expected:
        raise RuntimeError(f"View {name} has checksum {actual}; expected {expected}")


def measure_input(row_count, change_row_counts, run_count):
    run_script(f"DROP SCHEMA IF EXISTS {SCHEMA_NAME} CASCADE; CREATE SCHEMA {SCHEMA_NAME}")
    time_script("CREATE TABLE scans (depot INT, customer BIGINT, fee_cents BIGINT)")
    insert_scans(row_count, row_count // 10)
    for name, query in QUERIES_BY_VIEW.items():
        print(row_count, "rows, fill:", name, time_script(f"CREATE MATERIALIZED VIEW {name} AS {query}"), flush=True)
    for change_row_count in change_row_counts:
        seconds_by_view = {name: [] for name in QUERIES_BY_VIEW}
        for _ in range(run_count):
            insert_scans(change_row_count, row_count // 10)
            for name, seconds in seconds_by_view.items():
                seconds.append(time_script(f"REFRESH MATERIALIZED VIEW {name}"))
        print(row_count, f"rows, {change_row_count} new:", seconds_by_view, flush=True)
    for name in QUERIES_BY_VIEW:
        check_view(name)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000_000, 100_000_000])
    parser.add_argument("--changes", type=int, nargs="+", default=[100, 10_000, 1_000_000])
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    for row_count in arguments.rows:
        measure_input(row_count, arguments.changes, arguments.runs)


if __name__ == "__main__":
    main()
