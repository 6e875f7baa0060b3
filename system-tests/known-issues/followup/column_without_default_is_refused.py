"""Two INSERT statements into a view are refused for the DEFAULT of a renamed column that has none.

With --control, the base table has no serial column.
"""

from delivery_support import start_servers
from node_support import IS_CONTROL, run_check


def check_inserts(cluster):
    postgres = start_servers(cluster, f"""CREATE TABLE base (row_id {'int' if IS_CONTROL else 'serial'}, id int, fee_cents int);
        CREATE VIEW lines AS SELECT id, fee_cents AS fee FROM base""")
    result = cluster.run_sql(f"""CREATE TABLE t (id INT, fee INT) {postgres.format_options('lines')};
        INSERT INTO t (id) VALUES (1); INSERT INTO t (id, fee) VALUES (2, 2)""")
    return postgres.run_sql("SELECT count(*) FROM lines") == ["2"], "2 rows", result


run_check(check_inserts)
