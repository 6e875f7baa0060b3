"""An INSERT whose column list omits a PostgreSQL column with a DEFAULT stores NULL in it.

--control also omits the column from the table's declaration.
"""

from query_support import IS_CONTROL, Outcome, run_check
from support import require_success


def check_rows(cluster, postgres):
    postgres.run_sql("CREATE TABLE invoices (id int, state text DEFAULT 'open')")
    columns = "id INT" if IS_CONTROL else "id INT, state VARCHAR"
    require_success(cluster.run_sql(f"CREATE TABLE invoices ({columns}) {postgres.format_options('invoices')}; INSERT INTO invoices (id) VALUES (1)"))
    rows = postgres.run_sql("SELECT id, state FROM invoices")
    yield Outcome("inserted row", ["1,open"], rows, rows == ["1,open"])


run_check(check_rows)
