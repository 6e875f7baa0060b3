"""A concatenation of monitored files repeats events, although its second file has over 1 KiB.

VARIANTS selects the cases. `--control` concatenates three fully read files of 100 lines, which fails with INPUT_CHANGED.
"""

import concurrent.futures
import gzip
import os
import time

from client_support import run_check, start_cluster
from support import assert_control, format_delta_options, require_success, wait_until

COUNTS = "COUNT(*), COUNT(DISTINCT id)"
VARIANTS = os.environ.get("VARIANTS", "stopped_unread_tail no_final_newline").split()


def format_events(start, count):
    return "".join(f'{{"id": {index}, "depot": "WAW"}}\n' for index in range(start, start + count)).encode()


def run_variant(cluster, variant):
    directory = cluster.work_directory / variant
    directory.mkdir()
    table_path = f"{variant}_output"
    first_count = {"one_line": 1, "short_first": 5}.get(variant, 100)
    extension = "json.gz" if variant == "gzip" else "json"
    paths = [directory / f"hour-{index}.{extension}" for index in range(3)]
    for index, path in enumerate(paths):
        content = format_events(1000 * index, 100 if index else first_count)
        content = content.rstrip() if variant == "no_final_newline" else content
        path.write_bytes(gzip.compress(content) if variant == "gzip" else content)
    script = f"""CREATE TABLE events (id INT) WITH ('connector' = 'filesystem', 'path' = '{variant}', 'format' = 'json',
        'source.monitor-interval' = '200 ms'); CREATE TABLE scans (id INT) {format_delta_options(table_path)};
        INSERT INTO scans SELECT id FROM events;"""
    (cluster.work_directory / f"{variant}.sql").write_text(
        "SET 'execution.checkpointing.interval' = '1 s'; SET 'parallelism.default' = '1';" + script)
    job_id = require_success(cluster.run_command("run", f"{variant}.sql", "--detach")).get_job_id()
    expected_rows = [f"{first_count + 200},{first_count + 200}"]
    assert_control("first commit", expected_rows, cluster.wait_for_delta_rows(table_path, expected_rows, COUNTS))
    if variant.startswith("stopped"):
        require_success(cluster.run_command("job", "stop", job_id))
    if variant.endswith("unread_tail"):
        with paths[0].open("ab") as file:
            file.write(format_events(500, 1))
    temporary_path = directory / "day.tmp"
    separator = b"\n" if variant in ("no_final_newline", "blank_line") else b""
    temporary_path.write_bytes(b"".join(path.read_bytes() + separator for path in paths))
    target_path = paths[0] if variant == "first_name" else directory / f"day.{extension}"
    if variant != "late":
        temporary_path.rename(target_path)
    for path in paths:
        if path != target_path:
            path.unlink()
    if variant == "late":
        time.sleep(4)
        temporary_path.rename(target_path)
    if variant.startswith("stopped"):
        job_id = require_success(cluster.run_command("run", f"{variant}.sql", "--detach", "--resume", job_id)).get_job_id()
    time.sleep(10)
    rows = wait_until(lambda: cluster.read_delta(table_path, COUNTS), lambda rows: rows != expected_rows, 3)
    status = cluster.get_status(job_id)
    print(variant, rows, status.state, status.error[:170], status.wait_causes, flush=True)
    row_count, event_count = map(int, rows[0].split(","))
    return row_count - event_count


def check_events_count_once(is_control):
    variants = ["plain"] if is_control else VARIANTS
    with start_cluster(slot_count=24, worker_memory="1500m") as cluster, concurrent.futures.ThreadPoolExecutor(5) as executor:
        duplicate_counts = dict(zip(variants, executor.map(lambda variant: run_variant(cluster, variant), variants)))
    return not any(duplicate_counts.values()), "no duplicate rows", duplicate_counts


run_check(check_events_count_once)
