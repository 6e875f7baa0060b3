"""After CREATE TABLE ... AS into CSV, the shell reads the table's numbers as text.

--control runs the same statements as one script.
"""

from admin_support import Shell
from node_support import IS_CONTROL, require_success, run_check, support

OPTIONS = support.format_options({"connector": "filesystem", "path": "report", "format": "csv", "csv.header": "true"})
CREATION = f"CREATE TABLE report {OPTIONS} AS SELECT 10 AS cents UNION ALL SELECT 9;"
QUERY = "SELECT MAX(cents) FROM report;"


def check_types(cluster):
    cluster.start_nodes("w1")
    if IS_CONTROL:
        maximum = require_success(cluster.run_sql(CREATION + QUERY)).stdout.strip()
    else:
        with Shell(cluster) as shell:
            shell.run_statement(CREATION)
            maximum = shell.run_statement(QUERY)[0]
    return maximum == "10" or maximum.startswith("error"), "10 or an error", maximum


run_check(check_types)
