"""A percentile over a whole partition, or under EXCLUDE, selects from the rows in window order instead of value order.

--control computes the percentiles as plain aggregates.
"""

from query_support import run_cases

PREFIX = "WITH t (id, x, g) AS (VALUES (1, 10, 1), (2, 50, 1), (3, 20, 1), (4, 90, 1), (5, 70, 1), (6, 80, 1)) "
EXPECTED_BY_CALL = {
    "PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY x)": "60.0",
    "PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY x)": "50",
    "PERCENTILE(x, 0.5)": "60.0",
}

run_cases([(f"{PREFIX} SELECT id, {call} OVER (PARTITION BY g) FROM t",
            f"{PREFIX} SELECT id, (SELECT {call} FROM t) FROM t",
            [f"{row_id},{expected}" for row_id in range(1, 7)])
           for call, expected in EXPECTED_BY_CALL.items()])
