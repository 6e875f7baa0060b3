"""A file of an inferred CSV table whose first line is not the header is read as rows of NULLs.

--control gives that file the header.
"""

from answer_support import IS_CONTROL, compare_rows, declare_files, run_check, write_files


def check_rows(cluster):
    for path, first_lines in (("without_header", ""), ("with_title", "Report,January\nid,amount\n")):
        write_files(cluster, {f"{path}/{index:03}.csv": f"id,amount\n{index},10\n" for index in range(100)})
        write_files(cluster, {f"{path}/050a.csv": ("id,amount\n" if IS_CONTROL else first_lines) + "500,7\n501,8\n"})
        script = declare_files(path, "csv", options={"csv.header": "true"}) + "SELECT COUNT(*), SUM(CAST(amount AS INT)) FROM t"
        yield compare_rows(cluster.run_sql(script), ["102,1015"], "050a.csv")


run_check(check_rows)
