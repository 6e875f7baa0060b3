"""Starts a stream job that copies the monitored directory `events` to the Delta table `sink`."""

from format_support import declare_table
from support import SetupError, format_delta_options, wait_until


def format_event_lines(event_ids):
    return "".join(f'{{"id":{event_id}}}\n' for event_id in event_ids)


def count_sink_rows(cluster):
    rows = cluster.fetch_rows(f"CREATE TABLE sink {format_delta_options('sink')}", "SELECT COUNT(*) FROM sink")
    return 0 if isinstance(rows, str) else int(rows[0][0])


def start_copy_stream(cluster, initial_row_count, file_format="json", options=None):
    """Returns the job id once the sink has `initial_row_count` rows."""
    table = declare_table("events", file_format, "id BIGINT", {"source.monitor-interval": "200 ms"} | (options or {}))
    job_id = cluster.start_stream(
        f"{table}; CREATE TABLE sink (id BIGINT) {format_delta_options('sink')}; INSERT INTO sink SELECT id FROM t;")
    row_count = wait_until(lambda: count_sink_rows(cluster), lambda count: count == initial_row_count, 100)
    if row_count != initial_row_count:
        raise SetupError(f"the sink has {row_count} rows; expected {initial_row_count}")
    return job_id
