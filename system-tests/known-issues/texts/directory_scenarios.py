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


def expire_two_partitions(directory, is_control):
    """Two producers number equal files and retain their last four. The control run gives them distinct numbers."""
    for step in range(12):
        for depot, number in (("A", step), ("B", step - 2)):
            offset = 100 if is_control and depot == "B" else 0
            if number >= 0:
                write_file(directory / f"depot={depot}/{number + offset}.json", LINE)
            if number >= 4:
                (directory / f"depot={depot}/{number + offset - 4}.json").unlink()
        time.sleep(3)
    return 22


def expire_two_partitions_with_read(directory, is_control):
    return expire_two_partitions(directory, is_control)


def expire_one_equal_file(directory, is_control):
    """Retention deletes 1.json 10 s after the equal 3.json was written. In the control run, the texts differ."""
    for number, row_id in ((1, 1), (2, 2), (3, 3 if is_control else 1)):
        write_file(directory / f"{number}.json", format_lines(row_id, 1))
        time.sleep(5)
    time.sleep(5)
    (directory / "1.json").unlink()
    return 3


def move_through_staging(directory, is_control):
    """A file of 50 distinct rows is moved out, compressed and moved back with a prefix. The control run omits the delay."""
    text = format_lines(1000, 50)
    write_file(directory / "scans-7.json", text)
    time.sleep(6)
    (directory / "scans-7.json").unlink()
    time.sleep(0 if is_control else 4)
    write_file(directory / "archive/done-scans-7.json.gz", text)
    return 50


def delete_temporary_copy(directory, is_control):
    """A copy of a completely read file exists for 5 s. The control run makes no copy."""
    write_file(directory / "scans-7.json", format_lines(1000, 500))
    time.sleep(5)
    if not is_control:
        shutil.copy(directory / "scans-7.json", directory / "backup-scans-7.json")
        time.sleep(5)
        (directory / "backup-scans-7.json").unlink()
    return 500


def recreate_with_more_lines(directory, is_control):
    """A short file is deleted and returns at its path with more lines. In the control run, it exceeds 1 KiB."""
    row_count = 500 if is_control else 20
    write_file(directory / "scans.json", format_lines(1000, row_count))
    time.sleep(6)
    (directory / "scans.json").unlink()
    time.sleep(4)
    write_file(directory / "scans.json", format_lines(1000, row_count + 5))
    return row_count + 5


def move_with_long_header(directory, is_control):
    """Distinct files of one length share a header record of over 1 KiB. In the control run, their lengths differ."""
    header = json.dumps({"id": 0, "schema": "x" * 1100}) + "\n"
    row_counts = {number: 20 + (number if is_control else 0) for number in (1, 2, 3)}
    for number, row_count in row_counts.items():
        write_file(directory / f"{number}.json", header + format_lines(1000 * number, row_count))
    time.sleep(6)
    for number in row_counts:
        shutil.copy(directory / f"{number}.json", directory / f"done-{number}.json")
    time.sleep(1)
    for number in row_counts:
        (directory / f"{number}.json").unlink()
    return sum(row_counts.values()) + 3


def rotate_with_compression(directory, is_control):
    """Log4j's rotation of a log with a header record. One period has no events, except in the control run."""
    total_count = 0
    for number, row_count in enumerate((3, 3, 3 if is_control else 0, 3), 1):
        text = LINE + format_lines(1000 * number, row_count)
        write_file(directory / "scans.json", text)
        total_count += row_count + 1
        time.sleep(5)
        write_file(directory / f"scans-{number}.json.gz", text)
        (directory / "scans.json").unlink()
    return total_count


def archive_equal_files(directory, is_control):
    """Copies move equal short files to names with a prefix. In the control run, the texts differ."""
    for number in (1, 2, 3):
        write_file(directory / f"{number}.json", format_lines(number if is_control else 1, 1))
        time.sleep(4)
    for number in (1, 2, 3):
        shutil.copy(directory / f"{number}.json", directory / f"done-{number}.json")
        (directory / f"{number}.json").unlink()
        time.sleep(2)
    return 3


def compress_equal_files(directory, is_control):
    for number in range(8):
        write_file(directory / f"{number}.json", LINE)
        if number >= 3:
            write_file(directory / f"{number - 3}.json.gz", LINE)
            (directory / f"{number - 3}.json").unlink()
        time.sleep(3)
    return 8


def rotate_equal_files(directory, is_control):
    for step in range(7):
        for number in range(min(step, 4), 0, -1):
            (directory / ("scans.json" + (f".{number - 1}" if number > 1 else ""))).rename(directory / f"scans.json.{number}")
        write_file(directory / "scans.json", LINE)
        time.sleep(4)
    return 7


def expire_header_only_file(directory, is_control):
    """Files get a header record first and events later. Retention deletes one without events; the control run keeps it."""
    write_file(directory / "scans-1.json", LINE)
    time.sleep(5)
    write_file(directory / "scans-2.json", LINE)
    time.sleep(5)
    with (directory / "scans-2.json").open("a") as output_file:
        output_file.write(format_lines(1000, 200))
    time.sleep(5)
    if not is_control:
        (directory / "scans-1.json").unlink()
    return 202


def rotate_empty_periods(directory, is_control):
    """Log4j's rotation of a log with a header record. Two periods have no events, except in the control run."""
    total_count = 0
    for number, row_count in enumerate((3, 3, 3, 3, 3) if is_control else (3, 3, 0, 0, 3), 1):
        text = LINE + format_lines(1000 * number, row_count)
        write_file(directory / "scans.json", text)
        total_count += row_count + 1
        time.sleep(4)
        write_file(directory / f"scans-{number}.json.gz", text)
        (directory / "scans.json").unlink()
        time.sleep(1)
    return total_count


def move_with_same_name(directory, is_control):
    """A short file is moved out and copied back into another partition. The control run omits the delay."""
    text = format_lines(1000, 50)
    write_file(directory / "state=new/scans-7.json", text)
    time.sleep(6)
    (directory / "state=new/scans-7.json").unlink()
    time.sleep(0 if is_control else 4)
    write_file(directory / "state=done/scans-7.json", text)
    return 50


def lose_one_partition_file(directory, is_control):
    """Five files have one text. Retention deletes depot=A/1.json 5 s after depot=B/1.json, or 9.json in the control run, appears."""
    for number in range(1, 5):
        write_file(directory / f"depot=A/{number}.json", LINE)
        time.sleep(3)
    write_file(directory / f"depot=B/{9 if is_control else 1}.json", LINE)
    time.sleep(5)
    (directory / "depot=A/1.json").unlink()
    return 5


def lose_one_partition_file_with_read(directory, is_control):
    return lose_one_partition_file(directory, is_control)


def replace_waiting_header_file(directory, is_control):
    """A header-only file gets events and its final name between two listings. The control run keeps its name."""
    write_file(directory / "north.json", LINE + format_lines(1000, 5))
    time.sleep(4)
    write_file(directory / "south-open.json", LINE)
    time.sleep(4)
    with (directory / "south-open.json").open("a") as output_file:
        output_file.write(format_lines(2000, 5))
    if not is_control:
        (directory / "south-open.json").rename(directory / "south.json")
    return 12


def delete_unused_header_file(directory, is_control):
    """A producer deletes a file that has got no events after its header record. The control run keeps it."""
    write_file(directory / "scans-1.json", LINE + format_lines(1000, 200))
    time.sleep(4)
    write_file(directory / "scans-2.json", LINE)
    time.sleep(10)
    if not is_control:
        (directory / "scans-2.json").unlink()
    return 202


def rotate_log(directory, row_counts, uses_copy=False):
    """Writes a header record and one of row_counts events per period. Between periods, the log is empty for 0.5 s."""
    path = directory / "scans.json"
    for step, row_count in enumerate(row_counts):
        for number in range(step - 1, 0, -1):
            (directory / f"scans.json.{number}").rename(directory / f"scans.json.{number + 1}")
        if step:
            (shutil.copy if uses_copy else shutil.move)(path, directory / "scans.json.1")
        path.write_text("")
        time.sleep(0.5)
        path.write_text(LINE + format_lines(1000 * (step + 1), row_count))
        time.sleep(4)
    time.sleep(60)
    return sum(row_counts) + len(row_counts)


def rename_header_only_log(directory, is_control):
    return rotate_log(directory, (2, 2 if is_control else 0, 2))


def copy_header_only_log(directory, is_control):
    return rotate_log(directory, (200, 2 if is_control else 0, 200), uses_copy=True)


def copy_several_header_only_logs(directory, is_control):
    return rotate_log(directory, [count or 2 * is_control for count in (200, 200, 200, 0, 200, 0, 200, 0, 0, 200)], uses_copy=True)


def rename_several_header_only_logs(directory, is_control):
    return rotate_log(directory, [count or 2 * is_control for count in (0, 0, 0, 0, 2, 0, 2)])


SCENARIOS = [rename_header_only_log, copy_header_only_log, copy_several_header_only_logs, rename_several_header_only_logs,
             rotate_empty_periods, move_with_same_name, lose_one_partition_file, lose_one_partition_file_with_read,
             replace_waiting_header_file, delete_unused_header_file,
             expire_two_partitions, expire_two_partitions_with_read, expire_one_equal_file, move_through_staging, delete_temporary_copy,
             recreate_with_more_lines, move_with_long_header, rotate_with_compression, archive_equal_files, compress_equal_files,
             rotate_equal_files, expire_header_only_file]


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
