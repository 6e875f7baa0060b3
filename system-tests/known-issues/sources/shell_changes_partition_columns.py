"""After CREATE TABLE ... PARTITIONED BY ... AS into Parquet, the shell must keep the column types and order.

A refusal that asks for a column list is also correct. `--control` omits PARTITIONED BY.
"""

import fcntl
import os
import pty
import re
import select
import signal
import struct
import sys
import tempfile
import termios
import traceback
from pathlib import Path

from support import Cluster, ClusterSize, SetupError, assert_control, format_delta_options, format_file_options

PROMPT = "keelson> "
ESCAPE_SEQUENCE = re.compile(r"\x1b(\[[0-?]*[ -/]*[@-~]|[=>78])")
EXPECTED_ROW = "result,7,1500,23.0"


def build_statements(prefix):
    partitioning = "" if "--control" in sys.argv else "PARTITIONED BY (depot_id, vat_rate)"
    return [
        f"CREATE TABLE charges {partitioning} {format_file_options(prefix + '_charges', 'parquet')} AS "
        "SELECT * FROM (VALUES (7, 1500, 8.0), (7, 1500, 23.0)) v (depot_id, cents, vat_rate);",
        f"CREATE TABLE totals {format_delta_options(prefix + '_totals')} AS SELECT MAX(depot_id) AS depot_id, "
        "MAX(cents) AS cents, MAX(vat_rate) AS vat_rate FROM charges AS c (depot_id, cents, vat_rate);",
        "SELECT 'result', * FROM totals;",
    ]


def read_until_prompt(descriptor):
    output = ""
    while not output.endswith(PROMPT):
        if not select.select([descriptor], [], [], 90)[0]:
            raise SetupError(f"no prompt after 90 s: {output[-500:]!r}")
        output = ESCAPE_SEQUENCE.sub("", output + os.read(descriptor, 65536).decode(errors="replace"))
    return [line.strip() for line in output.splitlines()]


def run_in_shell(cluster, statements):
    """Returns the result rows and the errors of `statements`."""
    command = [cluster.launcher, "sql", "--output-format", "CSV", "--cluster", str(cluster.cluster_directory)]
    process_id, descriptor = pty.fork()
    if process_id == 0:
        os.chdir(cluster.work_directory)
        os.execve(command[0], command, os.environ | {"HOME": str(cluster.work_directory), "TERM": "xterm"})
    try:
        fcntl.ioctl(descriptor, termios.TIOCSWINSZ, struct.pack("4H", 50, 1000, 0, 0))
        lines = read_until_prompt(descriptor)
        for statement in statements:
            os.write(descriptor, f"{statement}\n".encode())
            lines += read_until_prompt(descriptor)
        return [line for line in lines if line.startswith(("result,", "error:"))]
    finally:
        os.kill(process_id, signal.SIGKILL)
        os.waitpid(process_id, 0)
        os.close(descriptor)


try:
    with tempfile.TemporaryDirectory(prefix="keelson-shell-") as directory:
        cluster = Cluster(Path(directory), ClusterSize())
        try:
            cluster.start_processes()
            assert_control("one script", [EXPECTED_ROW], cluster.query_rows("".join(build_statements("script"))))
            observed = run_in_shell(cluster, build_statements("shell"))
        finally:
            cluster.stop_processes()
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"expected: {[EXPECTED_ROW]}; observed: {observed}")
is_refused = any(re.search("'charges' not found|column list|its columns", line) for line in observed)
sys.exit(0 if observed == [EXPECTED_ROW] or is_refused else 1)
