"""INSERT OVERWRITE fails for a partition that the query does not select, or only copies.

--control runs equivalent queries that select or write the partition column directly.
"""

import tempfile

from query_support import run_cases, run_sql


def run_overwrite(query):
    with tempfile.TemporaryDirectory() as directory:
        table = f"""CREATE TABLE t (id INT, amount INT, region VARCHAR) PARTITIONED BY (region)
            WITH ('connector' = 'delta', 'path' = '{directory}/t');
            CREATE VIEW thresholds (r, min_amount) AS VALUES ('b', 5);"""
        result = run_sql(table + "INSERT INTO t VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 1, 'b')")
        if isinstance(result, str):
            raise RuntimeError(result)
        result = run_sql(f"{table} INSERT OVERWRITE t {query}")
        return result if isinstance(result, str) else "success"


run_cases([
    ("SELECT id, amount, region || '-' || CAST(ROW_NUMBER() OVER (ORDER BY id) AS VARCHAR) FROM t WHERE amount > 5",
     "SELECT id, amount, region || '-' || CAST(id AS VARCHAR) FROM t WHERE amount > 5", "success"),
    ("SELECT t.* FROM t JOIN thresholds ON r = region WHERE amount > min_amount",
     "SELECT t.* FROM t JOIN thresholds ON r = region WHERE amount > 5", "success"),
], run_overwrite)
