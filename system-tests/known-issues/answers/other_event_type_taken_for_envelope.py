"""A JSON Lines file with only another event type is refused if a nested key equals a column name.

--control writes the same records to one file.
"""

from answer_support import IS_CONTROL, compare_rows, declare_files, run_check, write_files


def check_rows(cluster):
    scans = '{"type":"scan","id":1,"cents":5}\n'
    heartbeats = '{"type":"heartbeat","host":{"id":"h1"}}\n{"type":"heartbeat","host":{"id":"h2"}}\n'
    write_files(cluster, {"events/a.json": scans + heartbeats} if IS_CONTROL else {"events/a.json": scans, "events/b.json": heartbeats})
    yield compare_rows(cluster.run_sql(declare_files("events", "json", "id INT, cents INT") + "SELECT SUM(cents) FROM t"), ["5"])


run_check(check_rows)
