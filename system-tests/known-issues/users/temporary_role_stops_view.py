"""tokens-1: a materialized view stops when its creator loses a role that the creator got after the creation, and that it never needed.

--control leaves that role out.
"""

import time

from harness.cluster import Cluster, describe_job
from harness.scenario import poll_until, run_scenario
from harness.tokens import TokenIssuer


def check_view_is_maintained(environment, is_control):
    issuer = TokenIssuer(environment)
    cluster = Cluster(environment, master_options=issuer.master_options).wait_for_nodes()
    cluster.run_job("""CREATE SCHEMA payroll; GRANT SELECT ON SCHEMA payroll TO ROLE accountants;
        CREATE SCHEMA sandbox; GRANT ALL PRIVILEGES ON SCHEMA sandbox TO USER 'analyst';
        CREATE TABLE payroll.payments (note VARCHAR) WITH ('source.monitor-interval' = '200 ms');
        INSERT INTO payroll.payments VALUES ('earlier')""")

    def create_client(*role_names):
        time.sleep(1.5)
        return cluster.create_client(issuer.create_token("analyst", "accountants", *role_names, issue_time_seconds=time.time()))

    def insert_payment(expected_count):
        cluster.run_job("INSERT INTO payroll.payments (note) VALUES ('later')")
        return poll_until(lambda: int(cluster.query_rows("SELECT * FROM sandbox.totals")[0][0]) == expected_count, 20, 0.5)

    create_client().run_job("""SET 'parallelism.default' = '1';
        CREATE MATERIALIZED VIEW sandbox.totals WITH ('freshness' = '1 s') AS SELECT COUNT(*) AS row_count FROM payroll.payments""")
    insert_payment(2)
    create_client(*([] if is_control else ["keelson-developer"])).call_leader("GET", "session")
    cluster.run_job("REFRESH MATERIALIZED VIEW sandbox.totals")
    insert_payment(3)
    create_client().call_leader("GET", "session")
    time.sleep(3)
    is_maintained = insert_payment(4)
    jobs = cluster.call_leader("GET", "jobs?search=totals&state=FAILED")["jobs"]
    return is_maintained, "a row count of 4", [cluster.query_rows("SELECT * FROM sandbox.totals"), *(describe_job(cluster.get_job(job["id"])) for job in jobs)]


run_scenario(check_view_is_maintained)
