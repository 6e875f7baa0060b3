"""Runs jobs as processes, in the given order, on a bounded number of cores."""

import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from jobs import CORE_COUNTS, Job

JOB_TIMEOUT_SECONDS = 30 * 60
SHUTDOWN_TIMEOUT_SECONDS = 60
COMMON_ENVIRONMENT = {"AWS_EC2_METADATA_DISABLED": "true", "LC_ALL": "C.UTF-8"}


@dataclass(frozen=True)
class JobResult:
    job: Job
    exit_status: int
    duration_seconds: float
    log_file: Path


class RunningJob:
    def __init__(self, job: Job, log_directory: Path) -> None:
        self.job = job
        self.start_time = time.monotonic()
        self.log_file = log_directory / f"{job.name}.log"
        self.log_file.parent.mkdir(parents=True, exist_ok=True)
        with self.log_file.open("wb") as log:
            self.process = subprocess.Popen(
                job.command,
                cwd=job.working_directory,
                env={**os.environ, **COMMON_ENVIRONMENT, **job.environment},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
                process_group=0,
            )

    def poll_result(self) -> JobResult | None:
        duration_seconds = time.monotonic() - self.start_time
        if duration_seconds > JOB_TIMEOUT_SECONDS:
            # A JVM writes a thread dump to its log at SIGQUIT.
            self.process.send_signal(signal.SIGQUIT)
            time.sleep(1)
            self.stop_process()
        exit_status = self.process.poll()
        return None if exit_status is None else JobResult(self.job, exit_status, duration_seconds, self.log_file)

    def stop_process(self) -> None:
        """Sends SIGTERM first, so that shutdown hooks stop the job's servers."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGTERM)
            with suppress(subprocess.TimeoutExpired):
                self.process.wait(SHUTDOWN_TIMEOUT_SECONDS)
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()


def run_jobs(jobs: list[Job], core_count: float, log_directory: Path) -> Iterator[JobResult]:
    """Yields each job's result when it ends. A job that needs more than core_count cores runs alone."""
    queued_jobs = list(jobs)
    running_jobs: list[RunningJob] = []
    try:
        while queued_jobs or running_jobs:
            reserved_core_count = sum(CORE_COUNTS[running.job.tier] for running in running_jobs)
            # One start per iteration spreads the JVMs' start-up, which needs several cores each.
            if queued_jobs and (not running_jobs or reserved_core_count + CORE_COUNTS[queued_jobs[0].tier] <= core_count):
                running_jobs.append(RunningJob(queued_jobs.pop(0), log_directory))
            time.sleep(0.1)
            for running in list(running_jobs):
                if result := running.poll_result():
                    running_jobs.remove(running)
                    yield result
    finally:
        for running in running_jobs:
            running.stop_process()
