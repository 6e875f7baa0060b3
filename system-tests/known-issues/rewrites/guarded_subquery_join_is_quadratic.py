"""A join on a cast becomes a cross join in an uncorrelated subquery behind OR, CASE or COALESCE.

--control removes the first operand of OR.
"""

from query_support import declare_numbers, run_cases

QUERY = declare_numbers(200_000) + """SELECT COUNT(*) FROM t
    WHERE g = 1 OR id IN (SELECT a.id FROM t a JOIN t b ON CAST(a.s AS BIGINT) = b.id)"""

run_cases([(QUERY, QUERY.replace("g = 1 OR ", ""), ["200000"])])
