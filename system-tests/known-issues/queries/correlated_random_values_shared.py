"""Outer rows with equal correlation values share the results of UUID and RAND in a subquery.

--control gives each outer row its own correlation value.
"""

from query_support import IS_CONTROL, compare_rows, run_check
from support import declare_range


def check_rows(cluster):
    depot = "id" if IS_CONTROL else "id % 2"
    declarations = f"""{declare_range('numbers', 1000)}
        CREATE VIEW orders AS SELECT id, {depot} AS depot FROM numbers;
        CREATE VIEW couriers AS SELECT id, id % 2 AS depot FROM numbers WHERE id < 10;"""
    yield compare_rows("distinct UUID values and rows", cluster.run_sql(f"""{declarations}
        SELECT COUNT(DISTINCT offer_id), COUNT(*)
        FROM orders o, LATERAL (SELECT UUID() AS offer_id FROM couriers c WHERE c.depot = o.depot % 2) offers"""), ["5000,5000"])
    yield compare_rows("distinct randomly assigned couriers", cluster.run_sql(f"""{declarations}
        SELECT COUNT(DISTINCT (SELECT c.id FROM couriers c WHERE c.depot = o.depot % 2 ORDER BY RAND() LIMIT 1)) FROM orders o"""), ["10"])


run_check(check_rows)
