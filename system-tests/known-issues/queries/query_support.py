"""Runs a check on a temporary cluster. The exit status is 0 for correct behavior, 1 for the bug, and 2 for a harness error."""

import contextlib
import dataclasses
import inspect
import sys
import tempfile
import traceback
from pathlib import Path

from support import Cluster, ClusterSize, PostgreSQL, run_setup_command

IS_CONTROL = "--control" in sys.argv


@dataclasses.dataclass
class Outcome:
    label: str
    expected: object
    observed: object
    is_correct: bool


def compare_rows(label, result, expected_rows, refusal_pattern=None):
    """Accepts a `result` that has `expected_rows`, or an error that matches `refusal_pattern`."""
    is_refused = bool(refusal_pattern and result.is_refusal(refusal_pattern))
    expected = f"{expected_rows} or a refusal" if refusal_pattern else expected_rows
    return Outcome(label, expected, result.get_rows(), is_refused or result.get_rows() == expected_rows)


def declare_identity_function(cluster):
    """Compiles a JAR, and returns the statements that define the Java function `copy_value(BIGINT)`."""
    directory = cluster.work_directory
    (directory / "CopyValue.java").write_text(
        "public class CopyValue implements dev.keelson.api.function.ScalarFunction {"
        " public long evaluate(long value) { return value; } }")
    jdk_directory = Path(cluster.find_java_executable()).parent
    classpath = Path(cluster.launcher).resolve().parents[1] / "lib" / "*"
    run_setup_command([jdk_directory / "javac", "-cp", classpath, "CopyValue.java"], cwd=directory)
    run_setup_command([jdk_directory / "jar", "cf", "functions.jar", "CopyValue.class"], cwd=directory)
    return "ADD JAR 'functions.jar'; CREATE FUNCTION copy_value AS 'CopyValue';"


def run_check(check_function):
    """`check_function(cluster[, postgres])` yields one Outcome per assertion."""
    try:
        with tempfile.TemporaryDirectory(prefix="keelson-queries-") as directory, contextlib.ExitStack() as stack:
            servers = [Cluster(Path(directory), ClusterSize())]
            if "postgres" in inspect.signature(check_function).parameters:
                servers.append(PostgreSQL())
            for server in servers:
                stack.callback(server.stop_processes)
                server.start_processes()
            outcomes = list(check_function(*servers))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for outcome in outcomes:
        print("PASS" if outcome.is_correct else "FAIL", f"{outcome.label}: {outcome.observed!r}")
    failures = [outcome for outcome in outcomes if not outcome.is_correct]
    if failures:
        print(f"expected: {failures[0].expected}; observed: {failures[0].observed!r}")
    sys.exit(1 if failures else 0)
