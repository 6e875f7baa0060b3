"""A second CSV header line is returned as a row, and a plain header with two unnamed fields is refused.

--control sets csv.skip-lines.
"""

from node_support import IS_CONTROL, run_check, support

# Each case has the declared columns, the text, and the number of lines before the header. It has two rows.
CASES = [
    ("", ",cents,city\ndepot,sum,first\nHH,10,Hamburg\nB,20,Berlin\n", 1),
    ("(depot VARCHAR)", "Depot,Report\ndepot,2027-01-01T00:00\nHH,5\nB,6\n", 1),
    ("", "name,,city,\nAnn,x,Rome,y\nBob,x,Oslo,z\n", 0),
]


def check_headers(cluster):
    cluster.start_nodes("w1")
    failures = []
    for index, (columns, text, skipped_line_count) in enumerate(CASES):
        path = cluster.directory / f"{index}.csv"
        path.write_text(text)
        options = {"connector": "filesystem", "path": str(path), "format": "csv", "csv.header": "true"}
        if IS_CONTROL:
            options["csv.skip-lines"] = str(skipped_line_count)
        result = cluster.run_sql(f"CREATE TABLE t {columns} {support.format_options(options)}; SELECT * FROM t")
        if result.is_successful and len(result.stdout.splitlines()) != 2:
            failures.append(f"case {index}: {result.stdout.splitlines()}")
        elif not result.is_successful and not (skipped_line_count and result.is_refusal("skip-lines")):
            failures.append(f"case {index}: {result}")
    return not failures, "2 rows, or a request for csv.skip-lines in cases 0 and 1", failures


run_check(check_headers)
