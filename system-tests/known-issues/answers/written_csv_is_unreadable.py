"""A CSV table cannot be read with the declaration that wrote it.

--control writes no NULL, and no number with three fractional digits.
"""

from answer_support import IS_CONTROL, compare_rows, declare_files, run_check
from support import require_success


def check_rows(cluster):
    cases = [
        (declare_files("strings", "csv", "v VARCHAR"), "('a'), ('b')" if IS_CONTROL else "('a'), (NULL)", "2,a"),
        (declare_files("numbers", "csv", "v DOUBLE", {"csv.field-delimiter": ";"}),
         "(0.5e0), (1.25e0)" if IS_CONTROL else "(0.5e0), (1.125e0)", "2,0.5"),
    ]
    for declaration, values, expected_row in cases:
        require_success(cluster.run_sql(f"{declaration} INSERT INTO t VALUES {values}"))
        yield compare_rows(cluster.run_sql(f"{declaration} SELECT COUNT(*), MIN(v) FROM t"), [expected_row])


run_check(check_rows)
