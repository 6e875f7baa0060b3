"""EXISTS and IN in WHERE draw RAND once per inner row, and not per outer row.

Each outer row passes with probability 0.5, so the count is 1,500 with a standard deviation of 27.
--control uses the equivalent scalar subquery.
"""

from query_support import declare_numbers, run_cases

PREFIX = declare_numbers(3000) + "SELECT COUNT(*) BETWEEN 1200 AND 1800 FROM t o WHERE "
BODY = "FROM t i WHERE i.id = o.g AND RAND() < 0.5"
CONTROL_QUERY = f"{PREFIX} (SELECT COUNT(*) {BODY}) > 0"

run_cases([(f"{PREFIX} EXISTS (SELECT 1 {BODY})", CONTROL_QUERY, ["true"]),
           (f"{PREFIX} g IN (SELECT i.g {BODY})", CONTROL_QUERY, ["true"])])
