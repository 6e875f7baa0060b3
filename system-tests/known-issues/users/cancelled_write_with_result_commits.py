"""A Trino client's cancellation of a committed write that returns rows gets status 204. TRIGGER=dead-letters uses a query's dead letters."""

import http.client
import json
import os
import urllib.parse

from harness.cluster import Cluster
from harness.scenario import HOST, Environment, run_scenario, wait_until
from harness.tables import format_delta_options, format_directory_options, read_delta_rows


def check_behavior(environment: Environment, is_control: bool) -> tuple[bool, str, str]:
    cluster = Cluster(environment).wait_for_nodes()
    table_path, input_path = environment.directory / "target", environment.directory / "input.json"
    input_path.write_text('{"id": "malformed"}\n')
    cluster.run_job(f"""CREATE SCHEMA s; CREATE TABLE s.target {format_delta_options(table_path)};
        CREATE TABLE s.input (id BIGINT) {format_directory_options(input_path)}""")
    headers = {"X-Trino-User": "tester", "X-Trino-Extra-Credential": f"token={cluster.token}"}
    sql = "INSERT INTO s.target SELECT 1 AS id"
    if not is_control and os.environ.get("TRIGGER") == "dead-letters":
        sql, headers["X-Trino-Session"] = "SELECT id FROM s.input", "batch_dead_letter_table=s.target"
    elif not is_control:
        sql = "EXPLAIN ANALYZE " + sql

    def send_request(method: str, path: str, body: str | None = None) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection(HOST, cluster.nodes["m0"].rest_port, timeout=60)
        connection.request(method, path, body, headers)
        return connection.getresponse()

    path = urllib.parse.urlsplit(json.load(send_request("POST", "/v1/statement", sql))["nextUri"]).path
    # The GET starts the job. The client cancels without reading its response.
    send_request("GET", path)
    wait_until(lambda: [job["state"] for job in cluster.call_leader("GET", "jobs")["jobs"]] == ["SUCCEEDED"] * 2, "the statement's job")
    status, row_count = send_request("DELETE", path).status, len(read_delta_rows(table_path))
    return (status, row_count) == (409, 1), "status 409 and 1 committed row", f"status {status} and {row_count} committed row"


run_scenario(check_behavior)
