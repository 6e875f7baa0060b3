"""connectors-8: one PostgreSQL connection that goes silent during a commit stalls a stream job, although new connections work.

The proxy acts as a pooler whose host loses power and is replaced at once: PostgreSQL ends the session, and the client gets neither a
response nor a reset. This happens once, at the commit's test for an empty table. With --control, it happens at the INSERT.
WAIT_SECONDS sets how long the job has to recover, by default 180 s, which is three times the usual socket timeout.
"""

import contextlib
import os
import socket
import threading

from service_support import IS_CONTROL, LOOPBACK_ADDRESS, SetupError, run_check, support, wait_until

WAIT_SECONDS = int(os.environ.get("WAIT_SECONDS", 180))
SILENCED_STATEMENT = b'INSERT INTO "public"."totals"' if IS_CONTROL else b'SELECT FROM "public"."totals" LIMIT 1'


class SilencingProxy:
    def __init__(self, target_port):
        self.target_port = target_port
        self.listener = socket.create_server((LOOPBACK_ADDRESS, 0))
        self.port = self.listener.getsockname()[1]
        self.is_armed, self.silenced_connections = False, []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.create_connection((LOOPBACK_ADDRESS, self.target_port))
            for endpoints in ((client, server), (server, client)):
                threading.Thread(target=self.forward_bytes, args=endpoints, daemon=True).start()

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if self.is_armed and SILENCED_STATEMENT in data:
                    self.is_armed = False
                    self.silenced_connections.append(source)
                    break
                destination.sendall(data)
        if destination not in self.silenced_connections:
            with contextlib.suppress(OSError):
                destination.shutdown(socket.SHUT_RDWR)


def check_stream_recovery(environment):
    postgres, cluster = environment.start_postgres(), environment.start_cluster(worker_count=2)
    postgres.run_sql("CREATE TABLE totals (depot int PRIMARY KEY, cents bigint)")
    proxy = SilencingProxy(postgres.port)
    options = postgres.format_options("totals").replace(f":{postgres.port}/", f":{proxy.port}/")
    cluster.write_events({"depot": 1, "cents": 10})
    job_id = cluster.start_stream(f"""{support.declare_monitored_events('depot INT, cents BIGINT')}
        CREATE TABLE totals (depot INT, cents BIGINT, PRIMARY KEY (depot) NOT ENFORCED) {options};
        INSERT INTO totals SELECT depot, SUM(cents) FROM events GROUP BY depot""")
    support.assert_control("rows before the fault", ["1,10"], postgres.wait_for_rows("TABLE totals", ["1,10"]))
    proxy.is_armed = True
    cluster.write_events({"depot": 1, "cents": 5})
    if not wait_until(lambda: proxy.silenced_connections):
        raise SetupError(f"no statement matches {SILENCED_STATEMENT}")
    rows = wait_until(lambda: postgres.run_sql("TABLE totals"), lambda rows: rows == ["1,15"], WAIT_SECONDS)
    lock_count = postgres.run_sql("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")[0]
    return rows == ["1,15"], f"['1,15'] within {WAIT_SECONDS} s", f"{rows}, with {lock_count} advisory locks; {cluster.get_status(job_id)}"


run_check(check_stream_recovery)
