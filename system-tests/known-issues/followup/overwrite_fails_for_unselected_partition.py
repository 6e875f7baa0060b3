"""INSERT OVERWRITE of day 3 fails for day 1, which a join on the partition column skips.

--control adds the redundant condition `day = 3`.
"""

import tempfile

from query_support import run_cases, run_sql


def run_overwrite(query):
    with tempfile.TemporaryDirectory() as directory:
        table = f"""CREATE TABLE t (id INT, amount BIGINT, day INT) PARTITIONED BY (day)
            WITH ('connector' = 'delta', 'path' = '{directory}/t');
            CREATE VIEW staged (k, cents, d) AS VALUES (1, 7, 1), (1, 40, 3);"""
        result = run_sql(table + "INSERT INTO t VALUES (1, 10, 1), (3, 30, 3), (5, 40, 3)")
        if isinstance(result, str):
            raise RuntimeError(result)
        result = run_sql(f"{table} INSERT OVERWRITE t {query}")
        return result if isinstance(result, str) else run_sql(table + "SELECT amount, day FROM t")


QUERIES = [
    "SELECT k + last_id, cents, d FROM staged JOIN (SELECT day, MAX(id) AS last_id FROM t GROUP BY day) ON d = day WHERE last_id > 4",
    "SELECT id, amount, day FROM t JOIN (SELECT day AS d, AVG(amount) AS mean FROM t WHERE day = 3 GROUP BY day) ON d = day WHERE amount > mean",
]

run_cases([(query, query + " AND day = 3", ["10,1", "40,3"]) for query in QUERIES], run_overwrite)
