"""ledgers-1: a user's materialized view fails after a rolling upgrade from e39a200f, during which that user has run a query.

A Trino client sends the query to an upgraded follower while the leader runs e39a200f. --control sends it to the leader.
"""

import http.client
import json
import os
import time
import urllib.parse
from unittest import mock

from harness.cluster import Cluster, describe_job
from harness.releases import get_previous_launcher, restart_nodes
from harness.scenario import HOST, Environment, HarnessError, poll_until, run_scenario, wait_until
from harness.tokens import TokenIssuer


def run_trino_query(port: int, token: str, sql: str) -> None:
    method, path, body = "POST", "/v1/statement", sql.encode()
    while True:
        connection = http.client.HTTPConnection(HOST, port, timeout=60)
        connection.request(method, path, body, {"X-Trino-User": "analyst", "Authorization": f"Bearer {token}"})
        response = json.load(connection.getresponse())
        connection.close()
        if "error" in response:
            raise HarnessError(f"{sql}: {response['error']}")
        if "nextUri" not in response:
            return
        uri = urllib.parse.urlsplit(response["nextUri"])
        method, path, body = "GET", f"{uri.path}?{uri.query}", b""


def check_view_is_maintained(environment: Environment, is_control: bool) -> tuple[bool, str, str]:
    issuer, launcher = TokenIssuer(environment), os.environ["KEELSON"]
    with mock.patch.dict(os.environ, KEELSON=get_previous_launcher()):
        cluster = Cluster(environment, master_count=3, master_options=issuer.master_options).wait_for_nodes()
    cluster.run_job("""CREATE SCHEMA sales; GRANT ALL PRIVILEGES ON SCHEMA sales TO USER 'analyst';
        CREATE TABLE sales.orders AS SELECT 1 AS amount""")
    token = issuer.create_token("analyst", issue_time_seconds=time.time())
    cluster.create_client(token).run_job("""SET 'parallelism.default' = '1';
        CREATE MATERIALIZED VIEW sales.total WITH ('freshness' = '1 s') AS SELECT SUM(amount) AS amount FROM sales.orders""")
    wait_until(lambda: cluster.call_leader("GET", "jobs?state=RUNNING")["jobs"], "the job that maintains the view")

    leader_id = cluster.get_leader()
    first_id, second_id = (master_id for master_id in cluster.master_ids if master_id != leader_id)
    restart_nodes(cluster, launcher, "w0", first_id)
    if cluster.get_leader() != leader_id:
        raise HarnessError(f"expected {leader_id} to stay the leader")
    run_trino_query(cluster.nodes[leader_id if is_control else first_id].rest_port, token, "SELECT amount FROM sales.total")
    restart_nodes(cluster, launcher, second_id, leader_id)

    cluster.run_job("INSERT INTO sales.orders VALUES (2)")
    list_errors = lambda: [describe_job(job) for job in cluster.call_leader("GET", "jobs?state=FAILED")["jobs"]]  # noqa: E731
    poll_until(lambda: list_errors() or cluster.query_rows("SELECT amount FROM sales.total") == [["3"]], 60, 0.5)
    errors, rows = list_errors(), cluster.query_rows("SELECT amount FROM sales.total")
    return not errors and rows == [["3"]], "the total 3 and no failed job", f"{rows}, {errors}"


run_scenario(check_view_is_maintained)
