"""An overwrite that copies filtered rows to other partitions with DATE_SUB is refused.

--control uses DATE_ADD with a negative argument.
"""

from answer_support import IS_CONTROL, compare_rows, run_check
from support import format_delta_options, require_success


def check_rows(cluster):
    declaration = f"CREATE TABLE t (id INT, day DATE) PARTITIONED BY (day) {format_delta_options('scans')};"
    require_success(cluster.run_sql(declaration + "INSERT INTO t VALUES (1, DATE '2027-01-11'), (2, DATE '2027-01-11'), (3, DATE '2027-01-12')"))
    new_day = "DATE_ADD(day, -7)" if IS_CONTROL else "DATE_SUB(day, 7)"
    result = cluster.run_sql(f"{declaration} INSERT OVERWRITE t SELECT id, {new_day} FROM t WHERE id > 1")
    yield compare_rows(cluster.run_sql(declaration + "SELECT COUNT(*) FROM t") if result.is_successful else result, ["5"])


run_check(check_rows)
