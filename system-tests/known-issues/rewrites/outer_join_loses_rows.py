"""A LEFT JOIN loses left rows if ON has a correlated subquery with RAND and a cast or a division.

--control replaces RAND() by a constant.
"""

from query_support import declare_numbers, run_cases

QUERY = declare_numbers(300) + """SELECT COUNT(*) FROM t l LEFT JOIN t x
    ON x.id = l.g AND (SELECT CAST(RAND() * MAX(i.id) AS BIGINT) FROM t i WHERE i.g = l.g) < 150"""

run_cases([(QUERY, QUERY.replace("RAND()", "0.75"), ["300"])])
