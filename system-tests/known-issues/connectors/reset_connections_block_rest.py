"""connectors-1: every request whose client resets its connection before the response permanently uses one of the 2,000 REST connections.

Clients abandon 2,100 status polls of a running job, 50 at a time, with a TCP reset, as HAProxy does after a timeout. --control closes with FIN.
"""

import contextlib
import socket
import struct
import time

from connector_support import list_server_urls, read_token
from service_support import IS_CONTROL, LOOPBACK_ADDRESS, run_check, support

ROUND_COUNT, CONNECTIONS_PER_ROUND = 42, 50
# Longer than the server's request timeout of 60 s and its idle timeout of 30 s.
RECOVERY_SECONDS = 75


def check_rest_availability(environment):
    cluster = environment.start_cluster(master_count=3)
    cluster.write_events({"id": 1})
    job_id = cluster.start_stream(f"""{support.declare_monitored_events('id BIGINT')}
        CREATE TABLE copies (id BIGINT) {support.format_delta_options('copies')}; INSERT INTO copies SELECT id FROM events""")
    leader_url = list_server_urls(cluster)[int(cluster.get_leader()[0].removeprefix("master-")) - 1]
    request = f"GET /api/v1/jobs/{job_id}?waitMillis=250 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {read_token(cluster, 'viewer')}\r\n\r\n"
    for _ in range(ROUND_COUNT):
        with contextlib.ExitStack() as connections:
            for _ in range(CONNECTIONS_PER_ROUND):
                connection = connections.enter_context(socket.create_connection((LOOPBACK_ADDRESS, int(leader_url.rpartition(":")[2]))))
                if not IS_CONTROL:
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                with contextlib.suppress(ConnectionError):
                    connection.sendall(request.encode())
            time.sleep(0.1)
        time.sleep(0.25)
    time.sleep(RECOVERY_SECONDS)
    result = cluster.run_command("job", "stop", job_id)
    return result.is_successful, f"job stop succeeds {RECOVERY_SECONDS} s after the last client has disconnected", result


run_check(check_rest_availability)
