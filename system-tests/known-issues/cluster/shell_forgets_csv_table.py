"""The shell cannot read a CSV table that CREATE TABLE ... AS has just created without a column list.

--control creates a Parquet table.
"""

from client_support import Shell, run_check, start_cluster


def check_table_is_readable(is_control):
    table_format = "parquet" if is_control else "csv"
    with start_cluster() as cluster, Shell(cluster) as shell:
        options = f"WITH ('connector' = 'filesystem', 'path' = 'report', 'format' = '{table_format}')"
        shell.run_statement(f"CREATE TABLE report {options} AS SELECT 'Oslo' AS depot;")
        output = shell.run_statement("SELECT MAX(depot) FROM report;")
        return "Oslo" in output, "the row Oslo", output


run_check(check_table_is_readable)
