"""Four forms of INSERT with a column list store NULL instead of the PostgreSQL DEFAULT 7.

With --control, each table gets one plain INSERT INTO without a declared key.
"""

from delivery_support import start_servers
from node_support import IS_CONTROL, run_check

PLAIN_INSERT = "INSERT INTO t (id) VALUES (1);"
MIXED_INSERTS = PLAIN_INSERT + "INSERT INTO t (id, fee) VALUES (2, 2)"
CASES = [
    ("overwritten", ", PRIMARY KEY (id) NOT ENFORCED", "INSERT OVERWRITE t (id) VALUES (1)"),
    ("key_default", ", PRIMARY KEY (id, fee) NOT ENFORCED", PLAIN_INSERT),
    ("domain_default", "", MIXED_INSERTS),
    ("base_view", "", MIXED_INSERTS),
]


def check_defaults(cluster):
    postgres = start_servers(cluster, """CREATE TABLE overwritten (id int PRIMARY KEY, fee int DEFAULT 7);
        CREATE TABLE key_default (id int, fee int DEFAULT 7, UNIQUE NULLS NOT DISTINCT (id, fee));
        CREATE DOMAIN cents AS int DEFAULT 7; CREATE TABLE domain_default (id int, fee cents);
        CREATE TABLE base (id int, fee int DEFAULT 7); CREATE VIEW base_view AS TABLE base""")
    wrong_values = {}
    for table_name, key_clause, statements in CASES:
        if IS_CONTROL:
            key_clause, statements = "", PLAIN_INSERT
        result = cluster.run_sql(f"CREATE TABLE t (id INT, fee INT{key_clause}) {postgres.format_options(table_name)}; {statements}")
        values = postgres.run_sql(f"SELECT fee FROM {table_name} WHERE id = 1")
        if values != ["7"] and not result.is_refusal("DEFAULT"):
            wrong_values[table_name] = f"{result}, {values}"
    return not wrong_values, "fee = 7 or a refusal for every table", wrong_values or "no wrong value"


run_check(check_defaults)
