"""An overwrite that selects partitions by a join succeeds, and keeps a partition whose rows it has all filtered out.

--control adds a row that passes the filter to that partition.
"""

from query_support import IS_CONTROL, compare_rows, run_check
from support import format_delta_options, require_success

QUERIES = {
    "literal": "SELECT id, email, day, 'EU' FROM t WHERE region = 'EU' AND day IN (SELECT day FROM days) AND email <> 'erased'",
    "distinct": "WITH clean AS (SELECT DISTINCT * FROM t WHERE email <> 'erased') SELECT * FROM clean WHERE day IN (SELECT day FROM days)",
    "except": "SELECT * FROM (SELECT * FROM t EXCEPT SELECT * FROM t WHERE email = 'erased') WHERE day IN (SELECT day FROM days)",
    "unnest": """SELECT id, address, day, region FROM t CROSS JOIN UNNEST(SPLIT(email, ',')) AS parts (address)
        WHERE address <> 'erased' AND day IN (SELECT day FROM days)""",
    "null_safe_key": "SELECT id, email, days.day, region FROM t JOIN days ON t.day IS NOT DISTINCT FROM days.day WHERE email <> 'erased'",
    "text_key": """SELECT id, email, texts.day, region FROM t JOIN (SELECT CAST(day AS VARCHAR) AS day FROM days) texts
        ON t.day = texts.day WHERE email <> 'erased'""",
}


def check_rows(cluster):
    rows = "(1, 'erased', '2027-01-01', 'EU'), (2, 'erased', '2027-01-02', 'EU'), (3, 'kept', '2027-01-02', 'EU')"
    if IS_CONTROL:
        rows += ", (4, 'kept', '2027-01-01', 'EU')"
    for label, query in QUERIES.items():
        declarations = f"""
            CREATE TABLE t (id INT, email VARCHAR, day DATE, region VARCHAR) PARTITIONED BY (day, region) {format_delta_options(label)};
            CREATE VIEW days (day) AS VALUES (DATE '2027-01-01'), (DATE '2027-01-02');"""
        require_success(cluster.run_sql(f"{declarations} INSERT INTO t VALUES {rows}"))
        result = cluster.run_sql(f"{declarations} INSERT OVERWRITE t {query}")
        if result.is_successful:
            result = cluster.run_sql(f"{declarations} SELECT id, email FROM t WHERE email = 'erased'")
        yield compare_rows(label, result, [], None if IS_CONTROL else "filters out every row")


run_check(check_rows)
