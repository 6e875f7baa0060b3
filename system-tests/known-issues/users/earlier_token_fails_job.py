"""tokens-2: the provider's clock is 55 s ahead, and a token from before the user got a role fails the job of a later token.

--control has no clock skew.
"""

import time

from harness.cluster import Cluster, describe_job
from harness.scenario import run_scenario
from harness.tables import STREAM_SETTINGS
from harness.tokens import TokenIssuer


def check_job_continues(environment, is_control):
    issuer = TokenIssuer(environment)
    cluster = Cluster(environment, master_options=issuer.master_options).wait_for_nodes()
    cluster.run_job("""CREATE SCHEMA payroll; GRANT SELECT ON SCHEMA payroll TO ROLE accountants;
        CREATE SCHEMA sandbox; GRANT ALL PRIVILEGES ON SCHEMA sandbox TO USER 'analyst';
        CREATE TABLE payroll.payments (note VARCHAR) WITH ('source.monitor-interval' = '200 ms');
        CREATE TABLE sandbox.notes (note VARCHAR PRIMARY KEY NOT ENFORCED, row_count BIGINT); INSERT INTO payroll.payments VALUES ('earlier')""")
    provider_time_seconds = time.time() + (0 if is_control else 55)
    earlier_client = cluster.create_client(issuer.create_token("analyst", issue_time_seconds=provider_time_seconds - 5))
    later_client = cluster.create_client(issuer.create_token("analyst", "accountants", issue_time_seconds=provider_time_seconds))
    job_id = later_client.submit_job(f"{STREAM_SETTINGS} INSERT INTO sandbox.notes SELECT note, COUNT(*) FROM payroll.payments GROUP BY note")
    earlier_client.call_leader("GET", "session")
    job = later_client.wait_for_job(job_id, 8)
    return job["state"] != "FAILED", "a running job", describe_job(job)


run_scenario(check_job_continues)
