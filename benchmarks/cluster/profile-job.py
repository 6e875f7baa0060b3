#!/usr/bin/env python3
"""Prints, for each phase of a batch job, when the worker hosts finished, how they used their cores, and how the last ones differed.

DIRECTORY has a subdirectory per worker host, with the output of sample-host.py in samples.csv, and the DEBUG log of each worker in a *.log file.
"""

import argparse
import bisect
import collections
import csv
import json
import re
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean, median

STEP_MILLIS = 20
CORE_COLUMNS = ("user", "kernel", "disk_wait", "idle", "steal")
IDLE_CAUSES = {"running": "idle: a task is blocked", "fetching": "idle: shuffle input", "unassigned": "idle: no task"}


@dataclass(frozen=True)
class Attempt:
    """One line of AttemptTimeline. A step that was not reached has the time at which the attempt ended."""

    stage: int
    task: int
    assigned: int
    ready: int
    started: int
    ended: int
    has_succeeded: bool
    row_count: int


@dataclass(frozen=True)
class Host:
    name: str
    workers: list[list[Attempt]]
    samples: dict[str, list[int]]
    first_results: list[Attempt] = field(default_factory=list)

    def list_results(self, stages: set[int]) -> list[Attempt]:
        return [attempt for attempt in self.first_results if attempt.stage in stages]

    def interpolate_counter(self, column: str, time: float) -> float:
        times, values = self.samples["time"], self.samples[column]
        index = min(max(bisect.bisect(times, time), 1), len(times) - 1)
        fraction = min(1.0, (time - times[index - 1]) / (times[index] - times[index - 1]))
        return values[index - 1] + fraction * (values[index] - values[index - 1])

    def measure_increase(self, column: str, start: float, end: float) -> float:
        return self.interpolate_counter(column, end) - self.interpolate_counter(column, start)


def read_attempts(path: Path, job_id: str) -> list[Attempt]:
    attempts = []
    for line in path.read_text().splitlines():
        fields = dict(re.findall(r"(\w+)=(\S+)", line.partition("AttemptTimeline: ")[2]))
        if fields.get("job") == job_id and fields["kind"] == "COMPUTE":
            ended = int(fields["ended"])
            started = int(fields["started"]) or ended
            attempts.append(Attempt(int(fields["stage"]), int(fields["task"]), int(fields["assigned"]), int(fields["ready"]) or started,
                                    started, ended, fields["succeeded"] == "true", int(fields["rows"])))
    return attempts


def read_host(directory: Path, job_id: str) -> Host:
    with (directory / "samples.csv").open() as samples_file:
        rows = list(csv.DictReader(samples_file))
    return Host(directory.name, [read_attempts(path, job_id) for path in sorted(directory.glob("*.log"))],
                {column: [int(row[column]) for row in rows] for column in rows[0]})


def assign_first_results(hosts: list[Host]) -> None:
    """Gives each task's first result to its host. A recomputation does not count as a part of its phase."""
    results = [(attempt, host) for host in hosts for worker in host.workers for attempt in worker if attempt.has_succeeded]
    finished_tasks: set[tuple[int, int]] = set()
    for attempt, host in sorted(results, key=lambda result: result[0].ended):
        if (attempt.stage, attempt.task) not in finished_tasks:
            finished_tasks.add((attempt.stage, attempt.task))
            host.first_results.append(attempt)


def get_worker_state(attempts: list[Attempt], time: int) -> str:
    assigned_attempts = [attempt for attempt in attempts if attempt.assigned <= time < attempt.ended]
    if any(attempt.started <= time for attempt in assigned_attempts):
        return "running"
    return "fetching" if assigned_attempts else "unassigned"


def divide_core_time(host: Host, start: int, end: int) -> dict[str, float]:
    """Divides the core time by use. Idle time belongs first to the workers without a running task, at one core per worker."""
    millis = {column: host.measure_increase(column, start, end) for column in (*CORE_COLUMNS, "process_user")}
    uses = {"computing": millis["process_user"], "kernel and other processes": millis["user"] + millis["kernel"] - millis["process_user"],
            "disk": millis["disk_wait"], "stolen": millis["steal"], **dict.fromkeys(IDLE_CAUSES.values(), 0.0)}
    workers = [[attempt for attempt in worker if attempt.ended > start and attempt.assigned < end] for worker in host.workers]
    boundaries = [start, *(time for time in host.samples["time"] if start < time < end), end]
    for first, last in zip(boundaries, boundaries[1:]):
        times = range(first, last, STEP_MILLIS)
        state_counts = collections.Counter(get_worker_state(worker, time) for worker in workers for time in times)
        idle_millis = host.measure_increase("idle", first, last)
        free_count = state_counts["fetching"] + state_counts["unassigned"]
        free_millis = min(idle_millis, free_count * (last - first) / len(times))
        for state in ("fetching", "unassigned"):
            uses[IDLE_CAUSES[state]] += free_millis * state_counts[state] / max(1, free_count)
        uses[IDLE_CAUSES["running"]] += idle_millis - free_millis
    return uses


def describe_core_use(hosts: list[Host], start: int, end: int) -> str:
    divisions = [divide_core_time(host, start, end) for host in hosts]
    totals = {use: sum(division[use] for division in divisions) for use in divisions[0]}
    shares = [f"{use} {100 * millis / sum(totals.values()):.0f}%" for use, millis in totals.items()]
    rates = [f"{column} {mean(host.measure_increase(column, start, end) for host in hosts) / (end - start) / 1000:.1f} MB/s per host"
             for column in ("received_bytes", "sent_bytes", "disk_read_bytes", "disk_written_bytes")]
    return ", ".join(shares + rates)


def describe_hosts(hosts: list[Host], stages: set[int], start: int, end: int) -> str:
    """Returns medians over the hosts."""
    attempt_lists = [host.list_results(stages) for host in hosts]
    last_attempts = [max(attempts, key=lambda attempt: attempt.ended) for attempts in attempt_lists]
    figures = {
        "tasks": median(map(len, attempt_lists)),
        "million shuffled rows": median(sum(attempt.row_count for attempt in attempts) for attempts in attempt_lists) / 1e6,
        "CPU probe ms": median(host.samples["probe_micros"][0] for host in hosts) / 1000,
        "worker CPU s": median(host.measure_increase("process_user", start, end) for host in hosts) / 1000,
        "stolen s": median(host.measure_increase("steal", start, end) for host in hosts) / 1000,
        "last task: assigned at s": median(attempt.assigned - start for attempt in last_attempts) / 1000,
        "input wait s": median(attempt.ready - attempt.assigned for attempt in last_attempts) / 1000,
        "run s": median(attempt.ended - attempt.started for attempt in last_attempts) / 1000,
    }
    return ", ".join(f"{name} {value:.2f}" for name, value in figures.items())


def print_phase(hosts: list[Host], stages: set[int], submit_time: int, start: int) -> int:
    """Prints the phase that follows the time `start`, and returns its end."""
    finishes = sorted(((max(attempt.ended for attempt in attempts), host) for host in hosts if (attempts := host.list_results(stages))),
                      key=lambda finish: finish[0])
    tail_index = (len(finishes) * 9 - 1) // 10
    half, ninety_percent, end = (finishes[index][0] for index in ((len(finishes) - 1) // 2, tail_index, -1))
    print(f"Stages {sorted(stages)} on {len(finishes)} hosts: start, 50%, 90%, last at",
          *(f"{(time - submit_time) / 1000:.1f}" for time in (start, half, ninety_percent, end)), "s")
    if ninety_percent > start:
        print("  Until 90%:", describe_core_use(hosts, start, ninety_percent))
    ordered_hosts = [host for _, host in finishes]
    for label, group in (("All", ordered_hosts), ("Last 10%", ordered_hosts[tail_index:]), (ordered_hosts[-1].name, ordered_hosts[-1:])):
        print(f"  {label}:", describe_hosts(group, stages, start, end))
    return max(start, end)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("status", type=Path, help="the finished job's status from the REST API")
    parser.add_argument("phases", nargs="+", help="the stage ids of each phase, in the order of execution, such as 0,1,2 3,4")
    arguments = parser.parse_args()
    job = json.loads(arguments.status.read_text())
    hosts = [read_host(directory, job["id"]) for directory in sorted(arguments.directory.iterdir())]
    assign_first_results(hosts)
    submit_time = job["submitTimeMillis"]
    start = min(attempt.assigned for host in hosts for worker in host.workers for attempt in worker)
    for phase in arguments.phases:
        start = print_phase(hosts, set(map(int, phase.split(","))), submit_time, start)
    print(f"The job ended at {(job['endTimeMillis'] - submit_time) / 1000:.1f} s:", describe_core_use(hosts, submit_time, job["endTimeMillis"]))


if __name__ == "__main__":
    main()
