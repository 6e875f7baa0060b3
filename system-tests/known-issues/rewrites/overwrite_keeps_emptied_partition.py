"""INSERT OVERWRITE succeeds and keeps the stored row of a partition whose rows it has filtered out.

--control runs similar queries, for which the job fails as documented.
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
    (SUMMARY.replace("SUM(amount)", "SUM(amount) * (SELECT MAX(rate) FROM rates)"), SUMMARY, EXPECTED),
    (f"SELECT id, amount * rate, day FROM ({SUMMARY}) LEFT JOIN rates ON k = id",
     f"SELECT id, amount, day FROM ({SUMMARY}) LEFT JOIN rates ON k = id", EXPECTED),
    ("SELECT id, amount, d FROM rates JOIN t ON k = id AND d IS NOT DISTINCT FROM day",
     "SELECT id, amount, d FROM rates JOIN t ON k = id AND d = day", EXPECTED),
], run_overwrite)
