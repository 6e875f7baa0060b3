"""A Kafka broker that advertises the address of another service makes the leader exit with OutOfMemoryError.

The control advertises the broker's own address.
"""

import contextlib
import socket
import threading
import time

from cluster_support import HOST, Cluster, KafkaBroker, run_scenario

OBSERVATION_SECONDS = 15


def serve_http_errors(server):
    while True:
        with server.accept()[0] as connection, contextlib.suppress(OSError):
            connection.recv(4096)
            connection.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")


def check_behavior(environment, is_control):
    server = socket.create_server((HOST, 0))
    threading.Thread(target=serve_http_errors, args=[server], daemon=True).start()
    properties = [] if is_control else [f"advertised.listeners=PLAINTEXT://{HOST}:{server.getsockname()[1]}"]
    kafka = KafkaBroker(environment, *properties)
    cluster = Cluster(environment).wait_for_nodes()
    script = f"CREATE TABLE events (id BIGINT) {kafka.format_options('events')}; INSERT INTO events VALUES (1)"
    threading.Thread(target=cluster.submit_job, args=[script], daemon=True).start()
    time.sleep(OBSERVATION_SECONDS)
    exited_ids = [node_id for node_id, node in cluster.nodes.items() if node.process.poll() is not None]
    return not exited_ids, "no node exits", f"exited nodes: {exited_ids}"


run_scenario(check_behavior)
