"""Setup and polling functions for jobs with a PostgreSQL sink."""

from node_support import SetupError, support, wait_until


def start_servers(cluster, schema_script):
    """Starts PostgreSQL, the masters and one worker, runs `schema_script`, and returns the PostgreSQL server."""
    postgres = cluster.start_postgres()
    postgres.run_sql(schema_script)
    cluster.start_nodes("w1")
    return postgres


def create_stream_script(statements):
    """Prepends the stream settings and the monitored table `events (id INT)` to `statements`."""
    return support.STREAM_SETTINGS + support.declare_monitored_events("id INT") + statements


def wait_for_value(cluster, postgres, job_id, query, expected_value):
    """Returns whether `query` gives `expected_value`, once it does, the job has finished or the timeout has expired."""
    wait_until(lambda: postgres.run_sql(query) == [str(expected_value)] or cluster.is_finished(job_id), timeout_seconds=30)
    return postgres.run_sql(query) == [str(expected_value)]


def require_value(cluster, postgres, job_id, query, expected_value):
    if not wait_for_value(cluster, postgres, job_id, query, expected_value):
        raise SetupError(f"{query} does not give {expected_value}: {cluster.describe_job(job_id)}")


def require_rejection(cluster, job_id, timeout_seconds=40):
    wait_until(lambda: cluster.is_finished(job_id), timeout_seconds=timeout_seconds)
    if not cluster.describe_job(job_id).startswith("FAILED ROW_REJECTED"):
        raise SetupError(f"job {job_id} is {cluster.describe_job(job_id)}; expected FAILED with ROW_REJECTED")
