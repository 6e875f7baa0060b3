"""Runs file operations on monitored directories, with one stream job per scenario, and compares the sinks' row counts.

Usage: directory_scenarios.py [--control] [SCENARIO ...]. A scenario function returns the number of rows that it has produced.
"""

import gzip
import json
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import Cluster, EventDirectory, describe_job, format_delta_options, read_delta_rows, run_scenario, wait_until

# Exceeds the 60 s timeout of a possible move.
SETTLE_SECONDS = 70
LINE = '{"id":1}\n'


def format_lines(first_id, row_count):
    return "".join(json.dumps({"id": first_id + index}) + "\n" for index in range(row_count))


def write_file(path, text):
    path.parent.mkdir(exist_ok=True, parents=True)
    temporary_path = path.with_name(path.name + ".tmp")
    temporary_path.write_bytes(gzip.compress(text.encode()) if path.suffix == ".gz" else text.encode())
    temporary_path.rename(path)


def append_text(path, text):
    with path.open("a") as output_file:
        output_file.write(text)


def move_with_pause_after_first_line(directory, is_control):
    """A copy of a long file pauses for 5 s after one line, or two in the control run. The original is then deleted."""
    line_count = 2 if is_control else 1
    write_file(directory / "scans-1.json", format_lines(1000, 500))
    time.sleep(4)
    write_file(directory / "scans-2.json", format_lines(1000, line_count))
    time.sleep(5)
    append_text(directory / "scans-2.json", format_lines(1000 + line_count, 500 - line_count))
    time.sleep(1)
    (directory / "scans-1.json").unlink()
    return 500


def repeat_export_after_header(directory, is_control):
    """A repeated export writes its header record, and the same 500 rows 5 s later. The control run omits the delay."""
    write_file(directory / "export-1.json", LINE + format_lines(1000, 500))
    time.sleep(4)
    write_file(directory / "export-2.json", LINE)
    time.sleep(0 if is_control else 5)
    append_text(directory / "export-2.json", format_lines(1000, 500))
    return 501


def reuse_date_of_deleted_file(directory, is_control):
    """A header-only file is deleted. Another depot's file has that header, 200 events and, except in the control run, its date."""
    write_file(directory / "north-2027-01-08.json", LINE)
    time.sleep(4)
    (directory / "north-2027-01-08.json").unlink()
    time.sleep(6)
    write_file(directory / f"south-2027-01-0{9 if is_control else 8}.json", LINE + format_lines(1000, 200))
    return 202


def recreate_header_only_log(directory, is_control):
    """A log without events, or with one in the control run, is removed. The next log at its path starts with the same header."""
    row_count = int(is_control)
    write_file(directory / "scans.json", LINE + format_lines(500, row_count))
    time.sleep(4)
    (directory / "scans.json").unlink()
    time.sleep(4)
    write_file(directory / "scans.json", LINE)
    time.sleep(5)
    append_text(directory / "scans.json", format_lines(1000, 200))
    return 202 + row_count


def recreate_log_with_events(directory, is_control):
    """A file without events, or with one in the control run, is removed. The next file at its path has its header and 200 events."""
    row_count = int(is_control)
    write_file(directory / "scans.json", LINE + format_lines(500, row_count))
    time.sleep(4)
    (directory / "scans.json").unlink()
    time.sleep(6)
    write_file(directory / "scans.json", LINE + format_lines(1000, 200))
    return 202 + row_count


def move_growing_file(directory, is_control):
    """A short file is copied, both files get the same lines, and the original is deleted. In the control run, it exceeds 1 KiB."""
    row_count = 200 if is_control else 20
    write_file(directory / "scans-1.json", format_lines(1000, row_count))
    time.sleep(4)
    shutil.copy(directory / "scans-1.json", directory / "scans-2.json")
    time.sleep(5)
    text = format_lines(2000, 500)
    for number in (1, 2):
        append_text(directory / f"scans-{number}.json", text)
    time.sleep(2)
    (directory / "scans-1.json").unlink()
    return row_count + 500


def delete_prefixed_file(directory, is_control):
    """Two depots report the same line, and one file is deleted after 8 s. The control run keeps it."""
    write_file(directory / "east.json", LINE)
    time.sleep(4)
    write_file(directory / "north-east.json", LINE)
    time.sleep(8)
    if not is_control:
        (directory / "north-east.json").unlink()
    return 2


def delete_prefixed_file_with_events(directory, is_control):
    """A file has the header record of a file without events and 200 events, and is deleted after 1 s. The control run keeps it."""
    write_file(directory / "east.json", LINE)
    time.sleep(4)
    write_file(directory / "north-east.json", LINE + format_lines(1000, 200))
    time.sleep(1)
    if not is_control:
        (directory / "north-east.json").unlink()
    return 202


def delete_prefixed_file_with_long_header(directory, is_control):
    """As delete_prefixed_file_with_events, with a header record of over 1 KiB and a deletion after 20 s."""
    header = json.dumps({"id": 0, "schema": "x" * (10 if is_control else 1100)}) + "\n"
    write_file(directory / "east.json", header)
    time.sleep(4)
    write_file(directory / "north-east.json", header + format_lines(1000, 200))
    time.sleep(20)
    (directory / "north-east.json").unlink()
    return 202


def lose_numbered_file(directory, is_control):
    """Five files have one text. Another depot's scans.json, or scans-9.json in the control run, is deleted as the last appears."""
    path = directory / "depot=A" / ("scans-9.json" if is_control else "scans.json")
    write_file(path, LINE)
    for number in range(1, 5):
        time.sleep(65 if number == 4 else 4)
        write_file(directory / f"depot=B/scans-{number}.json", LINE)
    time.sleep(1)
    path.unlink()
    return 5


def lose_numbered_file_with_read(directory, is_control):
    return lose_numbered_file(directory, is_control)


SCENARIOS = [
    lose_numbered_file,
    lose_numbered_file_with_read,
    move_with_pause_after_first_line,
    repeat_export_after_header,
    reuse_date_of_deleted_file,
    recreate_header_only_log,
    recreate_log_with_events,
    move_growing_file,
    delete_prefixed_file,
    delete_prefixed_file_with_events,
    delete_prefixed_file_with_long_header,
]


def check_behavior(environment, is_control):
    scenarios = [scenario for scenario in SCENARIOS if scenario.__name__ in sys.argv] or SCENARIOS
    cluster = Cluster(environment, slot_count=40, worker_memory="1500m").wait_for_nodes()

    def check_scenario(scenario):
        name = scenario.__name__
        events, sink_path = EventDirectory(environment, name), environment.directory / f"{name}-sink"
        options = events.options[:-1] + (", 'source.on-repeated-text' = 'read')" if name.endswith("with_read") else ")")
        write_file(events.directory / "first.json", '{"id":-1}\n')
        job_id = cluster.submit_job(f"""SET 'parallelism.default' = '1'; CREATE TABLE events (id BIGINT) {options};
            CREATE TABLE sink (id BIGINT) {format_delta_options(sink_path)}; INSERT INTO sink SELECT id FROM events""")
        wait_until(lambda: read_delta_rows(sink_path), "the first commit", interval_seconds=1)
        expected_count = scenario(events.directory, is_control)
        time.sleep(SETTLE_SECONDS)
        job, row_count = cluster.get_job(job_id), len(read_delta_rows(sink_path)) - 1
        result = f"{name}: {row_count} of {expected_count} rows, {describe_job(job)}"
        is_correct = row_count == expected_count and job["state"] == "RUNNING"
        print("PASS" if is_correct else "FAIL", result.replace(str(events.directory), ""), flush=True)
        return None if is_correct else result

    with ThreadPoolExecutor(len(scenarios)) as executor:
        failures = [result for result in executor.map(check_scenario, scenarios) if result]
    return not failures, "running jobs with every row once", failures or "no difference"


run_scenario(check_behavior)
