"""connectors-2: every open REST connection keeps a buffer of twice its largest response, until the leader's heap is exhausted.

Clients read one complete result page each, strictly one after another, and keep their connections open. With --control, each closes
its connection. MASTER_MEMORY sets the master's memory, by default 768m.
"""

import contextlib
import http.client
import os

from connector_support import RestClient
from service_support import IS_CONTROL, SetupError, run_check, support

CLIENT_COUNT = 300


def check_leader_survival(environment):
    cluster = environment.start_cluster(master_memory=os.environ.get("MASTER_MEMORY", "768m"))
    client = RestClient(cluster)
    job_id = client.submit_script(f"{support.declare_range('ids', 20000)} SELECT id, REPEAT(MD5(CAST(id AS VARCHAR)), 100) FROM ids")["jobId"]
    if (status := client.send_request(f"/jobs/{job_id}?waitMillis=30000"))["state"] != "SUCCEEDED":
        raise SetupError(f"the query has not succeeded: {status}")
    served_count = page_length = 0
    with contextlib.suppress(OSError, http.client.HTTPException):
        while served_count < CLIENT_COUNT:
            connection = http.client.HTTPConnection(client.url.removeprefix("http://"), timeout=30)
            environment.callback(connection.close)
            connection.request("GET", f"/api/v1/jobs/{job_id}/result", headers={"Authorization": client.session.headers["Authorization"]})
            response = connection.getresponse()
            page_length = len(response.read())
            if IS_CONTROL:
                connection.close()
            served_count += 1
    rows = cluster.query_rows("SELECT 1")
    has_heap_error = any("OutOfMemoryError" in path.read_text() for path in cluster.log_directory.glob("master-1*"))
    return rows == ["1"], "the master still answers", f"{rows} after {served_count} pages of {page_length} bytes; OutOfMemoryError: {has_heap_error}"


run_check(check_leader_survival)
