"""The shell cannot read a partitioned Parquet table that CREATE TABLE ... AS has created with only a primary key in parentheses.

--control omits the primary key.
"""

from client_support import Shell, run_check, start_cluster


def check_table_is_readable(is_control):
    constraint = "" if is_control else "(PRIMARY KEY (depot) NOT ENFORCED)"
    with start_cluster() as cluster, Shell(cluster) as shell:
        options = "PARTITIONED BY (depot) WITH ('connector' = 'filesystem', 'path' = 'report', 'format' = 'parquet')"
        shell.run_statement(f"CREATE TABLE report {constraint} {options} AS SELECT 'Oslo' AS depot, 1 AS cents;")
        output = shell.run_statement("SELECT MAX(depot) FROM report;")
        return "Oslo" in output, "the row Oslo", output


run_check(check_table_is_readable)
