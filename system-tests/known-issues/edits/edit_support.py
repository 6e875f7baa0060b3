"""Runs a stream job up to an event count, and computes its expected rows with a batch job."""

import time

from node_support import SetupError, TERMINAL_STATES, support
from upgrade_support import read_rows, submit_stream

SETTINGS = "SET 'execution.checkpointing.interval' = '500 ms'; SET 'parallelism.default' = '1';\n"


def wait_for_job(cluster, job_id, is_expected=lambda job: False, timeout_seconds=90):
    deadline = time.monotonic() + timeout_seconds
    while (job := cluster.get_job(job_id))["state"] not in TERMINAL_STATES and not is_expected(job):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout after {timeout_seconds} s: {cluster.describe_job(job_id)} {job.get('stream')}")
        time.sleep(0.15)
    return job


def get_event_count(job):
    return (job.get("stream") or {}).get("eventCount") or 0


def stop_after_events(cluster, job_id, event_count):
    wait_for_job(cluster, job_id, lambda job: get_event_count(job) >= event_count)
    cluster.call_api("POST", f"jobs/{job_id}/stop")
    if wait_for_job(cluster, job_id)["state"] != "STOPPED":
        raise SetupError(cluster.describe_job(job_id))


def run_batch(cluster, script):
    response = cluster.post_job(script)
    if "jobId" not in response:
        raise SetupError(f"the batch job was refused: {response}")
    if wait_for_job(cluster, response["jobId"])["state"] != "SUCCEEDED":
        raise SetupError(cluster.describe_job(response["jobId"]))
    return response["jobId"]


def query_rows(cluster, script):
    page = cluster.call_api("GET", f"jobs/{run_batch(cluster, script)}/result")
    return sorted(tuple(map(str, row)) for row in page["rows"])


def read_text_rows(cluster, path):
    return sorted(tuple(map(str, row.values())) for row in cluster.read_delta(path))


def declare_totals(path="totals"):
    return f"CREATE TABLE totals (k BIGINT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED) {support.format_delta_options(path)};"


def run_stream(cluster, script, event_count):
    """Submits `script`, stops it after `event_count` events, and returns the job id."""
    job_id = submit_stream(cluster, script)
    stop_after_events(cluster, job_id, event_count)
    return job_id


def resume_stream(cluster, script, job_id, event_count, path="totals", options=None):
    """Returns the rows of the sink at `path` after `event_count` events, or the message of a refusal or a failure."""
    response = cluster.post_job(script, job_id, options)
    if "jobId" not in response:
        return "refused: " + response["message"]
    try:
        stop_after_events(cluster, response["jobId"], event_count)
    except SetupError as error:
        return f"failed: {error}"
    return read_rows(cluster, path)
