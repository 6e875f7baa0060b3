#!/usr/bin/env python3
"""Times a stream job that totals the backlog of a monitored directory on a new local cluster, and checks its totals."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
import uuid
from pathlib import Path

from corrections import call_api, run_script

COLUMNS = """scan_id BIGINT, shipment_id BIGINT, depot_id INT, customer_id BIGINT, scan_time TIMESTAMP(3),
    scan_type VARCHAR, weight_grams INT, barcode VARCHAR, fee_cents BIGINT"""
TOTALS = """SELECT depot_id, CAST(scan_time AS DATE) AS billing_date, COUNT(*) AS n, SUM(fee_cents) AS cents
    FROM scans GROUP BY depot_id, CAST(scan_time AS DATE)"""
CHECKSUM = "SELECT COUNT(*), SUM(n), SUM(cents * depot_id) FROM {}"
EVENTS_PER_FILE = 250_000


def define_scans(directory, options=""):
    return f"""CREATE TABLE scans ({COLUMNS}) WITH (
        'connector' = 'filesystem', 'format' = 'json', 'path' = '{directory}/scans'{options});"""


def write_scans(directory, event_count):
    """Writes events of about 190 bytes. Depots have Zipf-like frequencies."""
    (directory / "scans").mkdir()
    for start in range(0, event_count, EVENTS_PER_FILE):
        run_script(f"""{define_scans(directory / str(start))}
            CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '{min(EVENTS_PER_FILE, event_count - start)}');
            INSERT INTO scans SELECT i, i / 8, CAST(POWER(2000, MOD(h, 10007) / 10007e0) AS INT), MOD(h, 100003),
              TIMESTAMP '2027-01-04 00:00:00.120' + CAST(i / 100 AS INT) * INTERVAL '1' SECOND,
              CASE WHEN MOD(h, 3) = 0 THEN 'ARRIVE' ELSE 'DELIVER' END, CAST(MOD(h, 30011) AS INT),
              'GV' || CAST(h * 1000003 AS VARCHAR), MOD(h, 499)
            FROM (SELECT id + {start} AS i, MOD((id + {start}) * 2654435761, 4294967291) AS h FROM numbers)""")
        for index, path in enumerate((directory / str(start) / "scans").glob("[!_.]*")):
            path.rename(directory / "scans" / f"{start:012}-{index}.json")


def measure_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def time_job(directory, arguments, worker_process_id, expected):
    """Returns the seconds and the worker's CPU seconds from the submission until a checkpoint has all events."""
    sink = f"""CREATE TABLE totals (depot_id INT, billing_date DATE, n BIGINT, cents BIGINT,
        PRIMARY KEY (depot_id, billing_date) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = '{directory}/{uuid.uuid4()}');"""
    source = define_scans(directory, ", 'source.monitor-interval' = '1 s'")
    script = f"SET 'execution.checkpointing.interval' = '{arguments.interval}'; {source} {sink} INSERT INTO totals {TOTALS}"
    start_seconds, start_cpu_seconds = time.monotonic(), measure_cpu_seconds(worker_process_id)
    job_path = "jobs/" + call_api("jobs", {"requestId": str(uuid.uuid4()), "script": script})["jobId"]
    while ((job := call_api(job_path + "?waitMillis=10"))["stream"] or {}).get("eventCount", 0) < arguments.events:
        if job["state"] not in ("QUEUED", "RUNNING"):
            raise RuntimeError(job["error"])
    timing = time.monotonic() - start_seconds, measure_cpu_seconds(worker_process_id) - start_cpu_seconds
    call_api(job_path + "/stop", {"requestId": str(uuid.uuid4())})
    while call_api(job_path + "?waitMillis=1000")["state"] not in ("STOPPED", "FAILED"):
        pass
    if (actual := run_script(sink + CHECKSUM.format("totals"))) != expected:
        raise RuntimeError(f"The totals have checksum {actual}; expected {expected}")
    return timing


def measure_jobs(directory, arguments, worker_process_id):
    write_scans(directory, arguments.events)
    expected = run_script(define_scans(directory) + CHECKSUM.format(f"({TOTALS})"))
    timings = []
    for _ in range(arguments.warmups + arguments.runs):
        timings.append(time_job(directory, arguments, worker_process_id, expected))
        print("{:.2f} s, CPU {:.2f} s".format(*timings[-1]), flush=True)
    medians = map(statistics.median, zip(*timings[arguments.warmups :], strict=True))
    print("Median after the warm-up: {:.2f} s, CPU {:.2f} s".format(*medians))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keelson", default=Path(__file__).parents[1] / "keelson", help="the launcher of the build to time")
    parser.add_argument("--events", type=int, default=24_000_000)
    parser.add_argument("--interval", default="1 s", help="the checkpoint interval; half of it is the resolution of the times")
    parser.add_argument("--warmups", type=int, default=2)
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster_directory = Path(directory, "cluster")

        def run_cluster_command(*words):
            return subprocess.check_output([arguments.keelson, "cluster", *words, "--cluster", cluster_directory])

        run_cluster_command("start", "--masters", "1", "--workers", "1", "--racks", "1", "--slots", "4")
        try:
            status = json.loads(run_cluster_command("status", "--json"))
            os.environ["KEELSON_SERVER"] = status["servers"][0]
            os.environ["KEELSON_TOKEN"] = (cluster_directory / "credentials/submitter.token").read_text().strip()
            measure_jobs(Path(directory), arguments, status["nodes"][-1]["pid"])
        finally:
            run_cluster_command("stop")


if __name__ == "__main__":
    main()
