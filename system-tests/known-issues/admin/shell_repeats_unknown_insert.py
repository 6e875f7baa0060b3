"""The shell commits an INSERT twice if the user declares a view before entering it again, as the shell advises.

TRIGGER=view (default) defines a view in between, TRIGGER=set sets an option, and TRIGGER=line has the INSERT as the second
statement of its line at first. --control enters the INSERT again at once.
"""

import os

from admin_support import Shell
from node_support import IS_CONTROL, SetupError, run_check, support, wait_until

TRIGGER = "none" if IS_CONTROL else os.environ.get("TRIGGER", "view")
INSERT = "INSERT INTO charges SELECT COUNT(*) FROM numbers WHERE MD5(CAST(id AS VARCHAR)) <> '';"


def check_retry(cluster):
    cluster.start_nodes("w1")
    with Shell(cluster) as shell:
        shell.run_statement(support.declare_range("numbers", 15_000_000))
        declaration = f"CREATE TABLE charges (cents BIGINT) {support.format_delta_options('charges')};"
        if TRIGGER == "line":
            shell.send_text(f"{declaration} {INSERT}\n")
        else:
            shell.run_statement(declaration)
            shell.send_text(INSERT + "\n")
        jobs = wait_until(lambda: cluster.call_api("GET", "jobs")["jobs"], lambda values: len(values) == 3)
        cluster.stop_nodes("m1")
        message = shell.read_until_prompt()[-1]
        print(message)
        if "enter the same statement again" not in message:
            raise SetupError(f"the outcome of the INSERT is not unknown: {message}")
        cluster.start_master("m1")
        cluster.wait_for_workers("w1")
        if TRIGGER == "view":
            shell.run_statement("CREATE VIEW charge_count AS SELECT COUNT(*) AS row_count FROM charges;")
        elif TRIGGER == "set":
            shell.run_statement("SET 'job.weight' = '2';")
        shell.run_statement(INSERT)
        wait_until(lambda: all(cluster.is_finished(job["id"]) for job in jobs), timeout_seconds=90)
    row_count = len(cluster.read_delta("charges"))
    return row_count == 1, "1 row", f"{row_count} rows"


run_check(check_retry)
