"""ARRAY_AGG(DISTINCT x ORDER BY x) has duplicates if x is random.

--control omits ORDER BY.
"""

from query_support import IS_CONTROL, compare_rows, run_check
from support import declare_range


def check_rows(cluster):
    order = "" if IS_CONTROL else "ORDER BY RAND_INTEGER(2)"
    query = f"{declare_range('t', 1000)} SELECT CARDINALITY(ARRAY_AGG(DISTINCT RAND_INTEGER(2) {order})) FROM t"
    yield compare_rows("element count", cluster.run_sql(query), ["2"], "must be an argument")


run_check(check_rows)
