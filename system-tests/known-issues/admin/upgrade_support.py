"""Runs stream jobs through an upgrade from KEELSON_272D (the launcher of 272d3c3b) to KEELSON."""

import os

from node_support import SetupError, wait_until


def start_release(cluster, launcher_variable, slot_count=8):
    """Restarts all nodes, the master first, with the launcher in the environment variable `launcher_variable`."""
    for node_id in sorted(cluster.processes):
        cluster.stop_nodes(node_id)
    cluster.launcher = os.environ[launcher_variable]
    cluster.start_nodes("w1", slot_count=slot_count)


def submit_stream(cluster, script, resumed_job_id=None, options=None):
    response = cluster.post_job(script, resumed_job_id, options)
    if "jobId" not in response:
        raise SetupError(f"the submission was refused: {response}")
    return response["jobId"]


def read_rows(cluster, path):
    return sorted((tuple(row.values()) for row in cluster.read_delta(path)), key=str)


def wait_for_rows(cluster, job_id, path, expected_rows, timeout_seconds=30):
    """Returns the table's rows once they equal `expected_rows`, the job has finished or the timeout has expired."""
    wait_until(lambda: read_rows(cluster, path) == expected_rows or cluster.is_finished(job_id), timeout_seconds=timeout_seconds)
    return read_rows(cluster, path)
