"""Stream jobs over monitored JSON directories, for a `batch_cluster.Cluster`."""

import itertools
import uuid

import duckdb

from batch_cluster import TERMINAL_STATES, require_value, wait_until

FILE_NUMBERS = itertools.count()


def connect_database():
    return duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 2, "memory_limit": "1500MB"})


def write_event_file(cluster, table_name, query, extension="json"):
    """Atomically adds the rows of the DuckDB `query` to the directory of `table_name`."""
    (cluster.directory / table_name).mkdir(exist_ok=True)
    temporary_path = cluster.directory / f"{next(FILE_NUMBERS):05}.{extension}"
    connect_database().execute(f"COPY ({query}) TO '{temporary_path}'")
    temporary_path.rename(cluster.directory / table_name / temporary_path.name)


def declare_source(table_name, columns):
    return (f"CREATE TABLE {table_name} ({columns}) WITH ('connector' = 'filesystem', 'path' = '{table_name}', "
            "'format' = 'json', 'source.monitor-interval' = '200 ms');\n")


def declare_delta_table(table_name, columns=None):
    return f"CREATE TABLE {table_name} {f'({columns})' if columns else ''} WITH ('connector' = 'delta', 'path' = '{table_name}');\n"


def resume_job(cluster, job_id, script, options=None):
    body = {"requestId": str(uuid.uuid4()), "script": script, "baseDirectory": str(cluster.directory),
            "options": {key: str(value) for key, value in (options or {}).items()}, "resumeJobId": job_id}
    return cluster.send_request("POST", "/jobs", body)["jobId"]


def stop_job(cluster, job_id, operation="stop"):
    if cluster.get_status(job_id)["state"] not in TERMINAL_STATES:
        cluster.send_request("POST", f"/jobs/{job_id}/{operation}")
    return cluster.wait_for_job(job_id, 90)


def wait_for_stream(cluster, job_id, is_expected, timeout_seconds):
    """Returns the status once `is_expected` accepts its `stream` member, the job has ended or the timeout expires."""
    def is_settled():
        status = cluster.get_status(job_id)
        return status["state"] in TERMINAL_STATES or (status["stream"] and is_expected(status["stream"]))
    wait_until(is_settled, timeout_seconds, 0.2)
    return cluster.get_status(job_id)


def wait_for_events(cluster, job_id, event_count, timeout_seconds=120, checkpoint_count=4):
    """Waits until a checkpoint covers `event_count` events, and for `checkpoint_count` further checkpoints."""
    status = wait_for_stream(cluster, job_id, lambda stream: stream["eventCount"] >= event_count, timeout_seconds)
    if not has_processed(status, event_count):
        return status
    checkpoint_id = status["stream"]["checkpointId"] + checkpoint_count
    return wait_for_stream(cluster, job_id, lambda stream: stream["checkpointId"] >= checkpoint_id, timeout_seconds)


def has_processed(status, event_count):
    return status["state"] == "RUNNING" and bool(status["stream"]) and status["stream"]["eventCount"] >= event_count


def run_query(cluster, script):
    job_id = cluster.submit_job(script)
    status = cluster.wait_for_job(job_id, 120)
    require_value(status["state"] == "SUCCEEDED", f"the query succeeds, but it is {status['state']}: {status['error']}")
    return cluster.get_rows(job_id)


def describe_stream(cluster, status):
    stream = status["stream"] or {}
    heap_error_count = sum(cluster.get_log_path(worker).read_text().count("java.lang.OutOfMemoryError")
                           for worker in cluster.workers)
    exit_statuses = {worker.node_id: worker.process.returncode for worker in cluster.workers
                     if worker.process and not worker.is_running()}
    return (f"{status['state']}, eventCount={stream.get('eventCount')}, restartCount={stream.get('restartCount')}, "
            f"{heap_error_count} OutOfMemoryErrors, exited workers {exit_statuses}, error={str(status['error'])[:300]}, "
            f"waitCauses={str(status['waitCauses'])[:200]}")
