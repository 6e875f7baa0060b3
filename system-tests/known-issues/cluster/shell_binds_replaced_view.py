"""Replacing an invalid view by a query of a later view does not repair the views that read it.

--control reads the table directly.
"""

from client_support import Shell, format_delta_options, run_check, start_cluster


def check_outer_view(is_control):
    with start_cluster() as cluster, Shell(cluster) as shell:
        shell.run_statement(f"CREATE TABLE t {format_delta_options('t')} AS SELECT 1 AS cents, 2 AS depot;")
        shell.run_statement("CREATE VIEW inner_view AS SELECT cents, depot FROM t;")
        shell.run_statement("CREATE VIEW outer_view AS SELECT cents FROM inner_view;")
        shell.run_statement(f"CREATE OR REPLACE TABLE t {format_delta_options('t')} AS SELECT 54321 AS cents;")
        shell.run_statement("CREATE VIEW later_view AS SELECT cents FROM t;")
        source_name = "t" if is_control else "later_view"
        shell.run_statement(f"CREATE OR REPLACE VIEW inner_view AS SELECT cents FROM {source_name};")
        output = shell.run_statement("SELECT * FROM outer_view;")
        return "54321" in output, "the row 54321", output


run_check(check_outer_view)
