"""Runs SQL scripts with the launcher in $KEELSON, compares their results, and sets the exit status."""

import atexit
import functools
import os
import shutil
import subprocess
import sys
import tempfile
import traceback

IS_CONTROL = "--control" in sys.argv
TIMEOUT_SECONDS = 30


def declare_numbers(row_count):
    """Returns the declaration of a view `t` with `row_count` rows."""
    return (f"CREATE TABLE r WITH ('connector' = 'range', 'end' = '{row_count}');"
            "CREATE VIEW t AS SELECT id, id % 3 AS g, CAST(id AS VARCHAR) AS s FROM r;")


@functools.cache
def start_cluster():
    """Returns the directory in $CLUSTER_DIRECTORY, or else that of a new cluster, which stops at exit."""
    if "CLUSTER_DIRECTORY" in os.environ:
        return os.environ["CLUSTER_DIRECTORY"]
    directory = tempfile.mkdtemp(prefix="keelson-queries-")
    command = [os.environ["KEELSON"], "cluster"]
    atexit.register(shutil.rmtree, directory)
    atexit.register(subprocess.run, [*command, "stop", "--cluster", directory], capture_output=True)
    subprocess.run([*command, "start", "--cluster", directory, "--masters", "1", "--workers", "1", "--memory", "1g"],
                   capture_output=True, check=True)
    return directory


def run_sql(script):
    """Returns the sorted CSV rows of `script`, or a string for an error or a timeout."""
    command = [os.environ["KEELSON"], "sql", "--cluster", start_cluster(), "--output-format", "CSV", "-c", script]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            output, errors = process.communicate(timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.terminate()
            process.communicate()
            return f"no result after {TIMEOUT_SECONDS} s"
    if process.returncode not in (0, 1, 2):
        raise RuntimeError(f"exit status {process.returncode}: {errors}")
    return sorted(output.splitlines()) if process.returncode == 0 else " ".join(errors.split())


def run_cases(cases, run_query=run_sql):
    """Each of `cases` is a tuple of a query, its control query and the expected result of both."""
    failures = []
    try:
        for query, control_query, expected in cases:
            selected_query = control_query if IS_CONTROL else query
            observed = run_query(selected_query)
            print("PASS" if observed == expected else "FAIL", " ".join(selected_query.split()), "->", observed)
            if observed != expected:
                failures.append((expected, observed))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    if failures:
        print(f"expected: {failures[0][0]}; observed: {failures[0][1]} ({len(failures)} of {len(cases)} cases fail)")
    sys.exit(1 if failures else 0)
