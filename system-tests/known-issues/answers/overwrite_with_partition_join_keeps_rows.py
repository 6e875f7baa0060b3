"""An overwrite that selects partitions by a subquery succeeds, and keeps a partition whose rows it has filtered out.

--control omits the condition on the partition column.
"""

from answer_support import IS_CONTROL, compare_rows, run_check
from support import format_delta_options, require_success


def check_rows(cluster):
    declaration = f"CREATE TABLE t (id INT, day DATE) PARTITIONED BY (day) {format_delta_options('scans')};"
    require_success(cluster.run_sql(declaration + "INSERT INTO t VALUES (1, DATE '2027-01-11'), (2, DATE '2027-01-11'), (3, DATE '2027-01-12')"))
    condition = "TRUE" if IS_CONTROL else "day IN (SELECT day FROM erasures)"
    result = cluster.run_sql(f"""{declaration}
        CREATE VIEW erasures AS SELECT * FROM (VALUES (1, DATE '2027-01-11'), (3, DATE '2027-01-12')) e(id, day);
        INSERT OVERWRITE t SELECT * FROM t WHERE {condition} AND id NOT IN (SELECT id FROM erasures)""")
    if result.is_successful:
        result = cluster.run_sql(declaration + "SELECT id FROM t ORDER BY id")
    yield compare_rows(result, ["2"], "filters out every row of partition day=2027-01-12")


run_check(check_rows)
