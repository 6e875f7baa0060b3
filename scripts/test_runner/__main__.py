"""Runs the linters and tests of a compiled checkout from one queue, longest first. Start it with ./keelson test."""

import argparse
import os
import re
import shutil
import signal
import sys
import time
from collections import Counter

from job_queue import JobResult, run_jobs
from jobs import ROOT, Job, Tier, list_jobs

DURATIONS_FILE = ROOT / "scripts/test_runner/durations.tsv"
LOG_DIRECTORY = ROOT / "target/test-logs"
# A job without a recorded duration starts before most others.
DEFAULT_DURATION_SECONDS = 60
MEMORY_BYTES_PER_CORE = 2 << 30
FAILURE_LINE_COUNT = 150
JUNIT_COUNT = re.compile(r"^\[ +(\d+) (tests successful|tests failed|containers failed|tests skipped|tests aborted) +]$", re.MULTILINE)
OUTCOMES = {"successful": "passed", "failed": "failed", "skipped": "skipped", "aborted": "skipped"}


def parse_arguments() -> argparse.Namespace:
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    default_core_count = min(len(os.sched_getaffinity(0)), memory_bytes // MEMORY_BYTES_PER_CORE)
    parser = argparse.ArgumentParser(prog="./keelson test", description=__doc__)
    parser.add_argument("selectors", nargs="*", help=f"a tier ({', '.join(Tier)}), a module, a class or CLASS#METHOD; default: all")
    parser.add_argument("--cores", type=float, default=default_core_count, help="the cores to fill; default: %(default)s")
    parser.add_argument("-D", dest="properties", action="append", default=[], metavar="KEY=VALUE", help="a system property of the tests")
    parser.add_argument("--record-durations", action="store_true", help="update durations.tsv, which orders the queue")
    return parser.parse_args()


def select_jobs(jobs: list[Job], selectors: list[str]) -> list[Job]:
    selected_jobs: dict[str, Job] = {}
    for selector in selectors or list(Tier):
        name, _, method_name = selector.partition("#")
        matching_jobs = [job for job in jobs if name in (job.tier, job.name, *job.name.split("/"))]
        if not matching_jobs:
            sys.exit(f"The selector '{selector}' matches no tier, module or test class.")
        for job in matching_jobs:
            selected_job = job.select_method(method_name) if method_name else job
            selected_jobs[selected_job.name] = selected_job
    return list(selected_jobs.values())


def read_durations() -> dict[str, int]:
    rows = (line.split("\t") for line in DURATIONS_FILE.read_text().splitlines())
    return {name: int(seconds) for name, seconds in rows}


def count_outcomes(result: JobResult, log: str) -> Counter[str]:
    """Counts a test class by JUnit's summary, and any other job as one test. The exit status decides whether it failed."""
    outcomes: Counter[str] = Counter()
    for count, description in JUNIT_COUNT.findall(log):
        outcomes[OUTCOMES[description.split()[1]]] += int(count)
    if result.exit_status != 0:
        outcomes["failed"] = max(1, outcomes["failed"])
    return outcomes or Counter(passed=1)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    all_jobs = list_jobs([f"-D{assignment}" for assignment in arguments.properties])
    if duplicate_names := [name for name, count in Counter(job.name for job in all_jobs).items() if count > 1]:
        sys.exit(f"Test classes of one module need distinct names: {', '.join(duplicate_names)}")
    jobs = select_jobs(all_jobs, arguments.selectors)
    durations = read_durations()
    jobs.sort(key=lambda job: -durations.get(job.name.partition("#")[0], DEFAULT_DURATION_SECONDS))
    shutil.rmtree(LOG_DIRECTORY, ignore_errors=True)

    start_time = time.monotonic()
    outcomes: Counter[str] = Counter()
    failures = []
    for index, result in enumerate(run_jobs(jobs, arguments.cores, LOG_DIRECTORY), 1):
        log = result.log_file.read_text(errors="replace")
        outcomes += count_outcomes(result, log)
        verdict = "passed" if result.exit_status == 0 else "FAILED"
        print(f"[{index}/{len(jobs)}] {verdict} {result.job.name} ({result.job.tier}, {result.duration_seconds:.0f} s)", flush=True)
        if result.exit_status == 0:
            durations[result.job.name] = round(result.duration_seconds)
        else:
            failures.append(result)
            print(*log[max(0, log.rfind("\nFailures (")) :].splitlines()[-FAILURE_LINE_COUNT:], sep="\n", flush=True)

    if arguments.record_durations:
        DURATIONS_FILE.write_text("".join(f"{job.name}\t{durations[job.name]}\n" for job in all_jobs if job.name in durations))
    for failure in failures:
        print(f"FAILED {failure.job.name} with exit status {failure.exit_status}; see {failure.log_file}")
    print(f"{len(jobs)} jobs took {time.monotonic() - start_time:.0f} s on {arguments.cores:g} cores.")
    print(f"{outcomes['passed']} passed, {outcomes['failed']} failed, {outcomes['skipped']} skipped")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
