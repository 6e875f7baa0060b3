"""A query that names its columns fails at a value in an unnamed CSV field, which it does not read.

--control leaves that value out.
"""

from format_support import HEADER_OPTION, declare_table, run_check


def check_named_columns(cluster, is_control):
    cluster.write_file("note/a.csv", "depot,cents,\n" + "HH,1,\n" * 99 + f"HH,1,{'' if is_control else 'checked'}\n")
    for index in range(100):
        has_index_field = index == 1 and not is_control
        cluster.write_file(f"index/{index:03}.csv", ",depot,cents\n0,HH,1\n" if has_index_field else "depot,cents\nHH,1\n")
    query = "SELECT depot, SUM(CAST(cents AS INT)) FROM t GROUP BY depot"
    return ([[["HH", "100"]]] * 2,
            [cluster.fetch_rows(declare_table(path, "csv", "", HEADER_OPTION), query)[:90] for path in ("note", "index")])


run_check(check_named_columns)
