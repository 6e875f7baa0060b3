"""stream.resume.reload-tables = unchanged reads the checkpoint's copy of a Delta table instead of the table.

One flipped bit in that copy therefore fails every resume, although the table is intact and unchanged.
With --control, the copy is not modified.
"""

from node_support import IS_CONTROL, require_success, run_check, support
from stream_fixture import StreamFixture, create_charges, format_totals_script

SCRIPT = format_totals_script("SELECT depot, SUM(cents * rate) FROM totals JOIN depots ON depot = id GROUP BY depot").replace(
    support.format_file_options("depots.json", "json"), support.format_delta_options("depots"))


def check_resume(cluster):
    cluster.start_nodes("w1")
    stream = StreamFixture(cluster, "stream")
    require_success(cluster.run_sql(
        f"CREATE TABLE depots (id INT, rate INT, fee INT) {support.format_delta_options('stream/depots')};"
        "INSERT INTO depots VALUES (1, 2, 100)"))
    stream.submit_script(SCRIPT)
    stream.commit_events(create_charges(10))
    stream.stop_job()
    for path in [] if IS_CONTROL else cluster.storage.rglob("*.scan"):
        content = bytearray(path.read_bytes())
        content[-1] ^= 1
        path.write_bytes(content)
    stream.submit_script(SCRIPT, {"stream.resume.reload-tables": "unchanged"})
    stream.commit_events(create_charges(5))
    expected, actual = ([(1, 30)], "RUNNING"), (stream.read_rows(), stream.describe_job())
    return actual == expected, expected, actual


run_check(check_resume)
