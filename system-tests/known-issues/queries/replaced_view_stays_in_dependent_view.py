"""After CREATE OR REPLACE VIEW, a view that reads the replaced view keeps its earlier definition.

--control defines the dependent view after the replacement.
"""

from query_support import IS_CONTROL, compare_rows, run_check


def check_rows(cluster):
    statements = ["CREATE VIEW charges AS SELECT 100 * rate AS cents FROM rates;", "CREATE OR REPLACE VIEW rates AS SELECT 2 AS rate;"]
    script = f"CREATE VIEW rates AS SELECT 1 AS rate; {' '.join(reversed(statements) if IS_CONTROL else statements)} SELECT * FROM charges"
    yield compare_rows("dependent view", cluster.run_sql(script), ["200"], "view")


run_check(check_rows)
