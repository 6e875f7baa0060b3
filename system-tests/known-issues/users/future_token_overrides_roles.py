"""tokens-3: after one token whose iat is a day ahead, the user's new stream jobs have that token's roles instead of their own.

--control gives that token the current time.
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
    cluster.run_job("CREATE TABLE sandbox.drafts (note VARCHAR) WITH ('source.monitor-interval' = '200 ms')")
    cluster.run_job("CREATE TABLE sandbox.draft_counts (note VARCHAR PRIMARY KEY NOT ENFORCED, row_count BIGINT)")
    client = cluster.create_client(issuer.create_token("analyst", issue_time_seconds=time.time()))
    job_id = client.submit_job(f"{STREAM_SETTINGS} INSERT INTO sandbox.draft_counts SELECT note, COUNT(*) FROM sandbox.drafts GROUP BY note")
    time.sleep(1.5)
    skew_seconds = 0 if is_control else 86400
    token = issuer.create_token("analyst", lifetime_seconds=skew_seconds + 3600, issue_time_seconds=time.time() + skew_seconds)
    cluster.create_client(token).send_request("m0", "GET", "/api/v1/session")
    client.stop_job(job_id)
    time.sleep(1.5)
    member = cluster.create_client(issuer.create_token("analyst", "accountants", issue_time_seconds=time.time()))
    job = member.wait_for_job(member.submit_job(f"{STREAM_SETTINGS} INSERT INTO sandbox.notes SELECT note, COUNT(*) FROM payroll.payments GROUP BY note"), 8)
    return job["state"] != "FAILED", "a running job", describe_job(job)


run_scenario(check_job_continues)
