"""A flat CASE with six subquery conditions whose operands can fail is refused for its depth.

--control uses operands that cannot fail.
"""

from query_support import IS_CONTROL, compare_rows, run_check
from support import declare_range


def check_rows(cluster):
    declarations = f"{declare_range('numbers', 6)} CREATE VIEW t AS SELECT id, CAST(id AS VARCHAR) AS code FROM numbers;"
    operand = "t.id" if IS_CONTROL else "CAST(code AS INT)"
    for operator in ("IN", "<= ALL"):
        branches = " ".join(f"WHEN {operand} {operator} (SELECT id FROM numbers WHERE id = {index}) THEN {index}" for index in range(6))
        yield compare_rows(operator, cluster.run_sql(f"{declarations} SELECT SUM(CASE {branches} END) FROM t"), ["15"])


run_check(check_rows)
