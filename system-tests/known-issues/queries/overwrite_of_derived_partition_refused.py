"""An overwrite that copies filtered rows to a partition that a function computes is refused.

--control names the target partition with a literal.
"""

from query_support import IS_CONTROL, compare_rows, run_check
from support import format_delta_options, require_success

TARGET_DAYS = {"LAST_DAY(day)": "2027-01-31", "DATE_TRUNC('month', day)": "2027-01-01", "NEXT_DAY(day, 'Mon')": "2027-02-01"}


def check_rows(cluster):
    for expression, target_day in TARGET_DAYS.items():
        declaration = f"CREATE TABLE t (id INT, day DATE) PARTITIONED BY (day) {format_delta_options(target_day)};"
        require_success(cluster.run_sql(f"{declaration} INSERT INTO t VALUES (1, '2027-01-29'), (2, '2027-01-29')"))
        new_day = f"DATE '{target_day}'" if IS_CONTROL else expression
        result = cluster.run_sql(f"{declaration} INSERT OVERWRITE t SELECT id, {new_day} FROM t WHERE day = DATE '2027-01-29' AND id > 1")
        if result.is_successful:
            result = cluster.run_sql(f"{declaration} SELECT id FROM t WHERE day = DATE '{target_day}'")
        yield compare_rows(expression, result, ["2"])


run_check(check_rows)
