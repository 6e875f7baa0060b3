"""retest-9: INSERT OVERWRITE keeps a row that an anti join has removed before an outer join with its table.

--control puts the anti join last, so the job fails as documented.
"""

import tempfile

from query_support import run_cases, run_sql

EXPECTED = "a refusal, or no row of day 2"
SELECT = "SELECT k, amount, d FROM parcels"
LOOKUP, ERASURES = "LEFT JOIN t ON id = k", "LEFT JOIN (VALUES 2, 9) erasures (e) ON e = k"


def run_overwrite(query):
    with tempfile.TemporaryDirectory() as directory:
        table = f"""CREATE TABLE t (id INT, amount BIGINT, day INT) PARTITIONED BY (day)
            WITH ('connector' = 'delta', 'path' = '{directory}/t');
            CREATE VIEW parcels (k, d) AS VALUES (1, 1), (2, 2), (3, 3);"""
        result = run_sql(table + "INSERT INTO t VALUES (1, 10, 1), (2, -5, 2), (3, 30, 3)")
        if isinstance(result, str):
            raise RuntimeError(result)
        result = run_sql(f"{table} INSERT OVERWRITE t {query}")
        if isinstance(result, str):
            if "every row of partition day=2" not in result:
                raise RuntimeError(result)
            return EXPECTED
        rows = run_sql(table + "SELECT * FROM t")
        if isinstance(rows, str):
            raise RuntimeError(rows)
        return f"success with the rows {rows}" if "2,-5,2" in rows else EXPECTED


run_cases([
    (f"{SELECT} {ERASURES} {LOOKUP} WHERE e IS NULL", f"{SELECT} {LOOKUP} {ERASURES} WHERE e IS NULL", EXPECTED),
], run_overwrite)
