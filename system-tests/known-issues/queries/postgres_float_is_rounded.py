"""A PostgreSQL `float` (double precision) column that is declared FLOAT (REAL) is rounded without an error.

--control declares the column DOUBLE.
"""

from query_support import IS_CONTROL, Outcome, run_check


def check_rows(cluster, postgres):
    postgres.run_sql("CREATE TABLE prices (id int, price float); INSERT INTO prices VALUES (1, 19.99), (2, 1234567.9), (3, 5)")
    columns, options = f"(id INT, price {'DOUBLE' if IS_CONTROL else 'FLOAT'})", postgres.format_options("prices")
    result = cluster.run_sql(f"CREATE TABLE prices {columns} {options}; INSERT OVERWRITE prices SELECT * FROM prices WHERE id < 3")
    expected_rows = ["19.99", "1234567.9"]
    is_clear_outcome = result.is_successful or (not IS_CONTROL and result.is_refusal("cannot hold"))
    rows = postgres.run_sql("SELECT price FROM prices WHERE id < 3 ORDER BY id") if is_clear_outcome else str(result)
    yield Outcome("prices after the rewrite", expected_rows, rows, rows == expected_rows)


run_check(check_rows)
