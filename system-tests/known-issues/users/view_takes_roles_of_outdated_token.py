"""ledgers-2: a materialized view that is created with a token without an iat has the roles of an earlier token that had one.

The view of a former operator keeps reading after a REVOKE. With TRIGGER=gained-role, a view that needs a new role is never maintained.
--control gives the later token an iat.
"""

import os
import time

from harness.cluster import Cluster
from harness.scenario import Environment, poll_until, run_scenario, wait_until
from harness.tables import STREAM_SETTINGS
from harness.tokens import TokenIssuer


def check_view_has_current_roles(environment: Environment, is_control: bool) -> tuple[bool, str, str]:
    issuer, has_gained_role = TokenIssuer(environment), os.environ.get("TRIGGER") == "gained-role"
    cluster = Cluster(environment, master_options=issuer.master_options).wait_for_nodes()
    cluster.run_job("""CREATE SCHEMA payroll; GRANT SELECT ON SCHEMA payroll TO ROLE accountants;
        CREATE SCHEMA sandbox; GRANT ALL PRIVILEGES ON SCHEMA sandbox TO USER 'analyst';
        CREATE TABLE payroll.payments AS SELECT 1 AS amount; CREATE TABLE sandbox.copies (id INT PRIMARY KEY NOT ENFORCED, row_count BIGINT);
        CREATE TABLE sandbox.events WITH ('source.monitor-interval' = '200 ms') AS SELECT 1 AS id""")
    earlier_roles = [] if has_gained_role else ["keelson-operator"]
    earlier_client = cluster.create_client(issuer.create_token("analyst", *earlier_roles, issue_time_seconds=time.time() - 10))
    cluster.stop_job(earlier_client.submit_job(f"{STREAM_SETTINGS} INSERT INTO sandbox.copies SELECT id, COUNT(*) FROM sandbox.events GROUP BY id"))

    later_client = cluster.create_client(issuer.create_token("analyst", "accountants", issue_time_seconds=time.time() if is_control else None))
    later_client.run_job("""SET 'parallelism.default' = '1';
        CREATE MATERIALIZED VIEW sandbox.total WITH ('freshness' = '1 s') AS SELECT SUM(amount) AS amount FROM payroll.payments""")
    if not has_gained_role:
        wait_until(lambda: cluster.call_leader("GET", "jobs?state=RUNNING")["jobs"], "the job that maintains the view")
        cluster.run_job("REVOKE SELECT ON SCHEMA payroll FROM ROLE accountants")
        poll_until(lambda: cluster.call_leader("GET", "jobs?state=FAILED")["jobs"], 10)
    cluster.run_job("INSERT INTO payroll.payments VALUES (2)")
    has_new_row = poll_until(lambda: later_client.query_rows("SELECT amount FROM sandbox.total") == [["3"]], 20, 0.5)
    return has_new_row == has_gained_role, f"the total {3 if has_gained_role else 1}", f"the total {3 if has_new_row else 1}"


run_scenario(check_view_has_current_roles)
