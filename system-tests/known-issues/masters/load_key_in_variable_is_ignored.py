"""A load commits twice if the SET of its load key is in a variable that EXECUTE IMMEDIATE runs."""

from harness.cluster import Cluster
from harness.scenario import Environment, run_scenario

SETTING = "SET 'batch.load-key' = 'day-1'"


def check_behavior(environment: Environment, is_control: bool) -> tuple[bool, str, str]:
    cluster = Cluster(environment).wait_for_nodes()
    cluster.run_job("CREATE SCHEMA s; CREATE TABLE s.scans (id BIGINT)")
    statement = SETTING.replace("'", "''") if is_control else "${setting}"
    script = f"EXECUTE IMMEDIATE '{statement}'; INSERT INTO s.scans VALUES (1)"
    options = {} if is_control else {"setting": SETTING}
    states = [cluster.wait_for_job(cluster.submit_job(script, options=options))["state"] for _ in range(2)]
    row_count = len(cluster.query_rows("SELECT id FROM s.scans"))
    return row_count == 1, "1 row after two submissions", f"{row_count} rows after {states}"


run_scenario(check_behavior)
