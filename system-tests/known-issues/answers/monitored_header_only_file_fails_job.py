"""If each file starts with the same header record, one file without further records fails the stream job.

--control gives each file another header record.
"""

from answer_support import IS_CONTROL, run_check
from support import assert_control, declare_monitored_events, format_delta_options, wait_until


def check_rows(cluster):
    cluster.write_events({"schema_version": 1})
    job_id = cluster.start_stream(f"""{declare_monitored_events('id BIGINT')}
        CREATE TABLE sink (id BIGINT) {format_delta_options('sink')}; INSERT INTO sink SELECT id FROM events;""")
    assert_control("row count", ["1"], cluster.wait_for_delta_rows("sink", ["1"], "COUNT(*)"))
    cluster.write_events({"schema_version": 2 if IS_CONTROL else 1}, {"id": 1})
    rows = wait_until(lambda: cluster.read_delta("sink", "COUNT(*)"),
                      lambda value: value != ["1"] or cluster.get_status(job_id).is_terminal, timeout_seconds=170)
    status = cluster.get_status(job_id)
    print(f"expected the row count ['3'] and RUNNING; actual {rows} and {status.state} {status.error}")
    yield rows == ["3"] and status.state == "RUNNING"


run_check(check_rows)
