"""An outer join whose key is a correlated subquery with a cast becomes a cross join.

--control reads the integer column instead of casting the text.
"""

from query_support import declare_numbers, run_cases

QUERY = declare_numbers(200_000) + """SELECT COUNT(x.id) FROM t l LEFT JOIN t x
    ON x.id = (SELECT MAX(CAST(i.s AS BIGINT)) FROM t i WHERE i.id = l.id)"""

run_cases([(QUERY, QUERY.replace("CAST(i.s AS BIGINT)", "i.id"), ["200000"])])
