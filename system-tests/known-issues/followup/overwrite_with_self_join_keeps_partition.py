"""INSERT OVERWRITE succeeds and keeps the stored row of a partition that its summary has filtered out.

--control omits the second scan of the table, so the job fails as documented.
"""

import tempfile

from query_support import run_cases, run_sql

EXPECTED = "a refusal, or no row of day 2"
SUMMARY = "SELECT MAX(id) AS id, SUM(amount) AS amount, day FROM t WHERE amount > 0 GROUP BY day"


def run_overwrite(query):
    with tempfile.TemporaryDirectory() as directory:
        table = f"""CREATE TABLE t (id INT, amount BIGINT, day INT) PARTITIONED BY (day)
            WITH ('connector' = 'delta', 'path' = '{directory}/t');
            CREATE VIEW rates (k, rate, d) AS VALUES (1, 2, 1), (3, 2, 3);"""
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
    (f"SELECT s.id, t.amount, s.day FROM ({SUMMARY}) s JOIN t ON t.id = s.id", SUMMARY, EXPECTED),
    (f"SELECT id, amount * (SELECT amount FROM t WHERE id = 1), day FROM ({SUMMARY})", SUMMARY, EXPECTED),
], run_overwrite)
