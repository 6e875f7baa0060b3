"""A PostgreSQL server on a loopback port."""

import contextlib
import os
import shutil
import signal

from harness.scenario import HOST, wait_until
from harness.tables import format_options


class PostgresServer:
    def __init__(self, environment, directory_name="postgres"):
        self.environment, self.port = environment, environment.allocate_port()
        self.directory = environment.directory / directory_name
        self.directory.mkdir()
        self.process_options = {"user": "nobody"} if os.geteuid() == 0 else {}
        if self.process_options:
            shutil.chown(self.directory, "nobody")
        environment.run_command("initdb", "-D", self.directory / "data", "-U", "test", "-A", "trust", "-E", "UTF8", "--no-locale",
                                "--no-sync", **self.process_options)
        self.start_server()

    def start_server(self):
        self.process = self.environment.start_process("postgres", [
            "postgres", "-D", self.directory / "data", "-h", HOST, "-p", self.port, "-c", "unix_socket_directories=", "-c", "fsync=off"],
            signal.SIGQUIT, **self.process_options)
        wait_until(self.is_ready, f"PostgreSQL on port {self.port}")

    def stop_server(self, stop_signal=signal.SIGINT):
        self.process.send_signal(stop_signal)
        self.process.wait()

    def is_ready(self):
        import psycopg

        with contextlib.suppress(psycopg.OperationalError):
            return self.run_sql("SELECT 1")

    def open_connection(self):
        import psycopg

        return psycopg.connect(host=HOST, port=self.port, user="test", dbname="postgres", autocommit=True, connect_timeout=5)

    def run_sql(self, statement):
        with self.open_connection() as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []

    def format_options(self, table_name, port=None):
        return format_options({"connector": "jdbc", "url": f"jdbc:postgresql://{HOST}:{port or self.port}/postgres",
                               "table-name": table_name, "username": "test"})
