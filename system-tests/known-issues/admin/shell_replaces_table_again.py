"""After CREATE OR REPLACE TABLE, a second INSERT of the shell replaces the table again if the shell has missed the first one's success.

--control omits the restart of the master.
"""

from admin_support import Shell
from node_support import IS_CONTROL, run_check, support, wait_until


def check_inserts(cluster):
    cluster.start_nodes("w1")
    with Shell(cluster) as shell:
        shell.run_statement(support.declare_range("numbers", 15_000_000))
        shell.run_statement(f"CREATE OR REPLACE TABLE charges (cents BIGINT) {support.format_delta_options('charges')};")
        shell.send_text("INSERT INTO charges SELECT COUNT(*) FROM numbers WHERE MD5(CAST(id AS VARCHAR)) <> '' GROUP BY id % 100;\n")
        jobs = wait_until(lambda: cluster.call_api("GET", "jobs")["jobs"], lambda values: len(values) == 3)
        if not IS_CONTROL:
            cluster.stop_nodes("m1")
        print(shell.read_until_prompt()[-1])
        if not IS_CONTROL:
            cluster.start_master("m1")
        wait_until(lambda: all(cluster.is_finished(job["id"]) for job in jobs), timeout_seconds=90)
        support.assert_control("rows of the first INSERT", "100", shell.run_statement("SELECT COUNT(*) FROM charges;")[0])
        shell.run_statement("INSERT INTO charges VALUES (7);")
    row_count = len(cluster.read_delta("charges"))
    return row_count == 101, "101 rows", f"{row_count} rows"


run_check(check_inserts)
