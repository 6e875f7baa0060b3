"""The shell cannot read a CSV table that it has just created, although its only column is VARCHAR, as a read infers.

TRIGGER=view replaces a table that a view reads, and declares it again as the shell advises. --control writes Parquet.
"""

import os

from admin_support import Shell
from node_support import IS_CONTROL, run_check, support


def check_table(cluster):
    cluster.start_nodes("w1")
    file_format = "parquet" if IS_CONTROL else "csv"
    header_option = {} if IS_CONTROL else {"csv.header": "true"}
    options = support.format_options({"connector": "filesystem", "path": "report", "format": file_format} | header_option)
    query = "SELECT * FROM (VALUES ('Oslo'), ('Kiel')) t(depot)"
    with Shell(cluster) as shell:
        if os.environ.get("TRIGGER") == "view":
            shell.run_statement(f"CREATE TABLE report (depot VARCHAR) {support.format_file_options('draft', file_format)} AS SELECT 'Riga';")
            shell.run_statement("CREATE VIEW maximum AS SELECT MAX(depot) AS depot FROM report;")
            lines = shell.run_statement(f"CREATE OR REPLACE TABLE report {options} AS {query};")
            if "declare it" in " ".join(lines):
                shell.run_statement(f"CREATE TABLE report (depot VARCHAR) {options};")
            result = shell.run_statement("SELECT * FROM maximum;")[0]
        else:
            shell.run_statement(f"CREATE TABLE report {options} AS {query};")
            result = shell.run_statement("SELECT MAX(depot) FROM report;")[0]
    return result == "Oslo", "Oslo", result


run_check(check_table)
