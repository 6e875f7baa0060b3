"""A correlated subquery fails for a row that FILTER, or a CASE condition with a Java function, excludes.

--control omits the row with the divisor 0.
"""

from query_support import IS_CONTROL, compare_rows, declare_identity_function, run_check

SUBQUERY = "(SELECT COUNT(*) FROM tiers WHERE min_price < cents / quantity)"


def check_rows(cluster):
    declarations = f"""{declare_identity_function(cluster)}
        CREATE VIEW orders (cents, quantity) AS VALUES (10, 2){'' if IS_CONTROL else ', (10, 0)'};
        CREATE VIEW tiers (min_price) AS VALUES (1), (9);"""
    for aggregate in (f"SUM({SUBQUERY}) FILTER (WHERE quantity > 0)", f"SUM(CASE WHEN copy_value(quantity) > 0 THEN {SUBQUERY} END)"):
        yield compare_rows(aggregate, cluster.run_sql(f"{declarations} SELECT {aggregate} FROM orders"), ["1"])


run_check(check_rows)
