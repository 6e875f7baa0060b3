"""An overwrite fails for a partition that a condition on the partition column excludes.

--control excludes the partition with a comparison of the column and a literal.
"""

from query_support import IS_CONTROL, compare_rows, run_check
from support import format_delta_options, require_success

CONDITIONS = [
    "YEAR(day) = 2027",
    "DATE_TRUNC('month', day) = DATE '2027-01-01'",
    "day >= TIMESTAMP '2027-01-01 00:00:00'",
    "day NOT IN (DATE '2026-12-30', DATE '2026-12-31')",
    "NOT EXISTS (SELECT 1 FROM (VALUES (DATE '2026-12-31')) closed (day) WHERE closed.day = t.day)",
]


def check_rows(cluster):
    for index, condition in enumerate(["day >= DATE '2027-01-01'"] if IS_CONTROL else CONDITIONS):
        declaration = f"CREATE TABLE t (id INT, day DATE) PARTITIONED BY (day) {format_delta_options(f'scans{index}')};"
        require_success(cluster.run_sql(f"{declaration} INSERT INTO t VALUES (1, '2026-12-31'), (2, '2027-01-02'), (3, '2027-01-02')"))
        result = cluster.run_sql(f"{declaration} INSERT OVERWRITE t SELECT * FROM t WHERE id <> 3 AND {condition}")
        if result.is_successful:
            result = cluster.run_sql(f"{declaration} SELECT id FROM t ORDER BY id")
        yield compare_rows(condition, result, ["1", "2"])


run_check(check_rows)
