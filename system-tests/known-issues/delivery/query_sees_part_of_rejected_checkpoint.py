"""A stream job fails with ROW_REJECTED between its two sinks, and a query of both sees only one with the checkpoint.

The result depends on a race in the leader, so the script runs JOB_COUNT jobs. With --control, no row is rejected, and
each job is stopped.
"""

import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
import requests

from delivery_support import create_stream_script, require_rejection, require_value, start_servers
from node_support import IS_CONTROL, print_step, require_success, run_check

JOB_COUNT = 24


def is_refused(cluster, script):
    token = (cluster.credentials / "node.token").read_text().strip()
    response = requests.post(cluster.get_url("m1") + "/api/v1/jobs", headers={"Authorization": f"Bearer {token}"},
                             json={"requestId": str(uuid.uuid4()), "script": script}, timeout=60)
    return "Cannot read several tables" in response.text


def check_isolation(cluster):
    postgres = start_servers(cluster, "CREATE DATABASE ledger")
    cluster.write_events([{"id": 1}])

    def run_trial(index):
        """Returns the row counts of both tables, or "refused"."""
        postgres.run_sql(f"CREATE TABLE debits{index} (id int)")
        with psycopg.connect(hostaddr="127.0.0.1", port=postgres.port, user="test", dbname="ledger") as connection:
            connection.execute(f"CREATE TABLE credits{index} (id int CHECK (id <> {0 if IS_CONTROL else 1}))")
        credit_options = postgres.format_options(f"credits{index}").replace("/postgres'", "/ledger'")
        declarations = f"""CREATE TABLE debits (id INT) {postgres.format_options(f'debits{index}')};
            CREATE TABLE credits (id INT) {credit_options};"""
        job_id = cluster.post_job(create_stream_script(
            declarations + "INSERT INTO debits SELECT id FROM events; INSERT INTO credits SELECT id FROM events"))["jobId"]
        require_value(cluster, postgres, job_id, f"SELECT count(*) FROM debits{index}", 1)
        if IS_CONTROL:
            cluster.stop_job(job_id)
        else:
            require_rejection(cluster, job_id)
        query = declarations + "SELECT (SELECT COUNT(*) FROM debits), (SELECT COUNT(*) FROM credits)"
        outcome = "refused" if is_refused(cluster, query) else require_success(cluster.run_sql(query)).stdout.strip()
        print_step(index, outcome)
        return outcome

    with ThreadPoolExecutor(3) as executor:
        outcomes = list(executor.map(run_trial, range(JOB_COUNT)))
    return "1,0" not in outcomes, "only '1,1' or 'refused'", {outcome: outcomes.count(outcome) for outcome in set(outcomes)}


run_check(check_isolation)
