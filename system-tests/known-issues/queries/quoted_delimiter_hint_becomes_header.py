"""The quoted form of a CSV file's `sep=;` line becomes the header, and the real header becomes a row.

--control writes the line without quotes.
"""

from query_support import IS_CONTROL, compare_rows, run_check
from support import format_options


def check_rows(cluster):
    hint = "sep=;" if IS_CONTROL else '"sep=;"'
    (cluster.work_directory / "export.csv").write_text(f"{hint}\nid;cents\n1;20\n")
    options = format_options({"connector": "filesystem", "path": "export.csv", "format": "csv", "csv.header": "true"})
    yield compare_rows("rows", cluster.run_sql(f"CREATE TABLE t {options}; SELECT * FROM t"), ["1,20"], "csv[.]")


run_check(check_rows)
