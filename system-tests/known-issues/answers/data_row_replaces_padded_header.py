"""A record that contains the column names replaces a header that has empty cells, and the rows before it are lost.

--control has no value that equals a column name.
"""

from answer_support import IS_CONTROL, compare_rows, declare_files, run_check, write_files


def check_rows(cluster):
    value = "other" if IS_CONTROL else "type"
    write_files(cluster, {"spreadsheet/a.csv": f"type,\nname,\nsize,\n{value},comment\nweight,\n",
                          "pandas/a.csv": f",type\n0,name\n1,size\n2,{value}\n3,weight\n"})
    for path in ("spreadsheet", "pandas"):
        declaration = declare_files(path, "csv", "type VARCHAR", {"csv.header": "true"})
        yield compare_rows(cluster.run_sql(declaration + "SELECT COUNT(type) FROM t"), ["4"])


run_check(check_rows)
