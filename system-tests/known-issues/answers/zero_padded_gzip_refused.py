"""A gzip file with trailing zero bytes, which gzip(1) accepts, is reported as corrupt.

--control omits the padding.
"""

import gzip

from answer_support import IS_CONTROL, compare_rows, declare_files, run_check, write_files


def check_rows(cluster):
    write_files(cluster, {"events/a.json.gz": gzip.compress(b'{"id":1}\n') + bytes(0 if IS_CONTROL else 512)})
    yield compare_rows(cluster.run_sql(declare_files("events", "json", "id INT") + "SELECT id FROM t"), ["1"])


run_check(check_rows)
