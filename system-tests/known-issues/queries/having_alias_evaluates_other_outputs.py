"""If HAVING reads the alias of a Java function's result, other outputs are evaluated for the groups that HAVING removes.

--control repeats the expression in HAVING instead of the alias.
"""

from query_support import IS_CONTROL, compare_rows, declare_identity_function, run_check


def check_rows(cluster):
    weight = "copy_value(SUM(grams))" if IS_CONTROL else "weight"
    yield compare_rows("HAVING", cluster.run_sql(f"""{declare_identity_function(cluster)}
        CREATE VIEW scans (depot, grams, cents) AS VALUES (1, 0, 10), (2, 4, 20);
        SELECT depot, copy_value(SUM(grams)) AS weight, SUM(cents) / copy_value(SUM(grams)) AS unit_price
        FROM scans GROUP BY depot HAVING {weight} > 0"""), ["2,4,5"])


run_check(check_rows)
