"""A correlated subquery with RAND and a division has two values in one row if a condition guards it.

--control removes the guarding condition.
"""

from query_support import declare_numbers, run_cases

DRAW = "(SELECT RAND() / (o.id % 1 + 1))"
RANGE_QUERY = declare_numbers(3000) + f"SELECT COUNT(*) FROM t o WHERE g < 0 OR {DRAW} BETWEEN 0.6 AND 0.4"
FILTER_QUERY = declare_numbers(3000) + f"""SELECT COUNT((SELECT MAX(i.g) FROM t i WHERE i.id = o.g))
    FILTER (WHERE g >= 0 AND {DRAW} < 0.5) BETWEEN 1200 AND 1800 FROM t o"""

run_cases([(RANGE_QUERY, RANGE_QUERY.replace("g < 0 OR ", ""), ["0"]),
           (FILTER_QUERY, FILTER_QUERY.replace("g >= 0 AND ", ""), ["true"])])
