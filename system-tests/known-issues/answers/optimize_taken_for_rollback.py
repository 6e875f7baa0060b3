"""Another engine's compaction and log cleanup fail an idle stream job, although the table has all rows.

--control omits the compaction.
"""

import time

import deltalake
import pyarrow

from answer_support import IS_CONTROL, run_check
from support import assert_control, declare_monitored_events, format_delta_options, wait_until


def check_rows(cluster):
    table_path = cluster.work_directory / "sink"
    deltalake.DeltaTable.create(table_path, pyarrow.schema([("id", pyarrow.int64())]),
                                configuration={"delta.logRetentionDuration": "interval 1 second"})
    cluster.write_events({"id": 1})
    job_id = cluster.start_stream(f"""{declare_monitored_events('id BIGINT')}
        CREATE TABLE sink (id BIGINT) {format_delta_options('sink')}; INSERT INTO sink SELECT id FROM events;""")
    assert_control("row count", ["1"], cluster.wait_for_delta_rows("sink", ["1"], "COUNT(*)"))
    deltalake.write_deltalake(table_path, pyarrow.table({"id": [2]}), mode="append")
    if not IS_CONTROL:
        deltalake.DeltaTable(table_path).optimize.compact()
    deltalake.write_deltalake(table_path, pyarrow.table({"id": [3]}), mode="append")
    deltalake.DeltaTable(table_path).create_checkpoint()
    time.sleep(2)
    deltalake.DeltaTable(table_path).cleanup_metadata()
    cluster.write_events({"id": 4})
    rows = wait_until(lambda: cluster.read_delta("sink", "COUNT(*)"), lambda value: value == ["4"] or cluster.get_status(job_id).is_terminal)
    print(f"expected the row count ['4']; actual {rows} and {cluster.get_status(job_id)}")
    yield rows == ["4"]


run_check(check_rows)
