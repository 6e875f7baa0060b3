"""After one unknown outcome of a query, the shell answers a later equal query from that old job, despite a confirmed INSERT in between.

--control omits the restart of the master.
"""

from admin_support import Shell
from node_support import IS_CONTROL, SetupError, run_check, support, wait_until

QUERY = "SELECT SUM(cents) FROM charges WHERE cents < (SELECT COUNT(*) FROM numbers WHERE MD5(CAST(id AS VARCHAR)) <> '');"


def check_query(cluster):
    cluster.start_nodes("w1")
    with Shell(cluster) as shell:
        shell.run_statement(support.declare_range("numbers", 15_000_000))
        shell.run_statement(f"CREATE TABLE charges {support.format_delta_options('charges')} AS SELECT 100 AS cents;")
        shell.send_text(QUERY + "\n")
        wait_until(lambda: len(cluster.call_api("GET", "jobs")["jobs"]) == 3)
        if not IS_CONTROL:
            cluster.stop_nodes("m1")
        message = shell.read_until_prompt()[-1]
        print(message)
        if not IS_CONTROL:
            if "unknown" not in message:
                raise SetupError(f"the outcome of the query is not unknown: {message}")
            cluster.start_master("m1")
            cluster.wait_for_workers("w1")
        shell.run_statement("INSERT INTO charges VALUES (50);")
        total = shell.run_statement(QUERY)[-2]
    return total == "150", "the sum 150", f"the sum {total}"


run_check(check_query)
