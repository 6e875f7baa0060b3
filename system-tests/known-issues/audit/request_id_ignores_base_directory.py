"""`keelson run --request-id ID` succeeds without any output if ID was used for the same script text in another directory.

Two depots run the same script, whose paths are relative, with the night's date as the request id. A request with another script or
other options is refused, but one with another base directory gets the first job. The control gives each run its own request id.
"""

import subprocess

from cluster_support import HOST, Cluster, format_delta_options, format_directory_options, read_delta_rows, run_scenario


def check_behavior(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    for depot, cents in (("north", 100), ("south", 200)):
        directory = environment.directory / depot
        directory.mkdir()
        (directory / "charges.json").write_text(f'{{"cents": {cents}}}\n')
        (directory / "billing.sql").write_text(f"""CREATE TABLE charges (cents BIGINT) {format_directory_options('charges.json')};
            CREATE TABLE invoices (cents BIGINT) {format_delta_options('invoices')}; INSERT INTO invoices SELECT SUM(cents) FROM charges;""")
        result = subprocess.run(
            [cluster.launcher, "run", "billing.sql", "--request-id", f"billing-2027-01-08{depot if is_control else ''}",
             "--server", f"http://{HOST}:{cluster.nodes['m0'].rest_port}", "--token-file", cluster.credentials / "node.token"],
            cwd=directory, capture_output=True, text=True, timeout=120)
    rows = read_delta_rows(directory / "invoices")
    is_refused = result.returncode == 2 and "Request id" in result.stderr
    return (rows == [{"cents": 200}] or is_refused, "the second run writes its invoice of 200 cents or is refused",
            f"exit status {result.returncode}, rows {rows}, output {(result.stdout + result.stderr)[-300:]}")


run_scenario(check_behavior)
