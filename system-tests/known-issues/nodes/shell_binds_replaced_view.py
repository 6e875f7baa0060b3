"""After a replaced table has invalidated a view, CREATE OR REPLACE VIEW does not repair the views that read that view.

--control keeps both columns of the table.
"""

from admin_support import Shell
from node_support import IS_CONTROL, run_check, support


def check_view(cluster):
    cluster.start_nodes("w1")
    options = support.format_delta_options("charges")
    with Shell(cluster) as shell:
        shell.run_statement(f"CREATE TABLE charges {options} AS SELECT 1 AS cents, 2 AS depot;")
        shell.run_statement("CREATE VIEW inner_view AS SELECT cents, depot FROM charges;")
        shell.run_statement("CREATE VIEW outer_view AS SELECT cents FROM inner_view;")
        shell.run_statement(f"CREATE OR REPLACE TABLE charges {options} AS SELECT 5 AS cents{', 2 AS depot' if IS_CONTROL else ''};")
        shell.run_statement("CREATE OR REPLACE VIEW inner_view AS SELECT cents FROM charges;")
        result = shell.run_statement("SELECT * FROM outer_view;")[0]
    return result == "5", "5", result


run_check(check_view)
