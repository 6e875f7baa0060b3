"""After CREATE OR REPLACE TABLE ... AS removes a column that an earlier view reads, the shell refuses every statement.

--control omits the view.
"""

from client_support import Shell, format_delta_options, run_check, start_cluster


def check_session_continues(is_control):
    with start_cluster() as cluster, Shell(cluster) as shell:
        shell.run_statement(f"CREATE TABLE t {format_delta_options('t')} AS SELECT 10 AS cents;")
        if not is_control:
            shell.run_statement("CREATE VIEW v AS SELECT cents FROM t;")
        shell.run_statement(f"CREATE OR REPLACE TABLE t {format_delta_options('t')} AS SELECT 5 AS amount;")
        shell.run_statement("CREATE OR REPLACE VIEW v AS SELECT amount FROM t;")
        output = shell.run_statement("SELECT amount FROM t;")
        return "5" in output, "the row 5", output


run_check(check_session_continues)
