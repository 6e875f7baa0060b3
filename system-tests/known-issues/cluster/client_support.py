"""Shared harness of the client scripts: a local cluster, REST calls, a pseudo-terminal for the shell, and JAR builds."""

import sys

sys.dont_write_bytecode = True

import contextlib
import fcntl
import json
import os
import pty
import re
import select
import signal
import socket
import struct
import subprocess
import tempfile
import termios
import threading
import time
import traceback
import uuid
import zipfile
from pathlib import Path

import requests

from support import (Cluster, ClusterSize, CommandResult, Kafka, PostgreSQL, SetupError, assert_control,
                     declare_monitored_events, declare_range, format_delta_options, format_file_options,
                     is_clear_error, require_success, wait_until)


class ClientCluster(Cluster):
    """A Cluster that takes extra arguments for `cluster start`, and has REST access."""

    def __init__(self, work_directory, size, start_arguments):
        super().__init__(work_directory, size)
        self.start_arguments = start_arguments
        self.server_urls = []
        self.node_ids = set()

    def start_processes(self):
        size = self.size
        require_success(self.run_command(
            "cluster", "start", "--masters", size.master_count, "--master-memory", size.master_memory,
            "--workers", size.worker_count, "--memory", size.worker_memory, "--slots", size.slot_count,
            *self.start_arguments, timeout_seconds=120))
        self.server_urls = json.loads(require_success(self.run_command("cluster", "status", "--json")).stdout)["servers"]
        self.node_ids = set(self.find_node_processes())

    def list_dead_nodes(self):
        return sorted(self.node_ids - set(self.find_node_processes()))

    def read_log(self, node_id):
        return (self.log_directory / f"{node_id}.log").read_text(errors="replace")

    def describe_dead_nodes(self):
        """Returns the id and the last line about memory in the log of each node whose process has exited."""
        return [f"{node_id}: {(re.findall(r'.*OutOfMemory.*', self.read_log(node_id)) or ['no log line'])[-1][-160:]}"
                for node_id in self.list_dead_nodes()]

    def read_token(self, role):
        return (self.cluster_directory / "credentials" / f"{role}.token").read_text().strip()

    def send_request(self, path, body=None, role="submitter", server_url=None, timeout_seconds=120):
        """Sends a GET if `body` is None, and otherwise a POST."""
        with requests.Session() as session:
            session.trust_env = False
            return session.request(
                "GET" if body is None else "POST", f"{server_url or self.server_urls[0]}/api/v1{path}", json=body,
                headers={"Authorization": f"Bearer {self.read_token(role)}"}, timeout=timeout_seconds)

    def post_script(self, script, request_id=None, **options):
        return self.send_request("/jobs", {"requestId": request_id or str(uuid.uuid4()), "script": script,
                                           "baseDirectory": str(self.work_directory)}, **options)

    def build_command(self, *arguments):
        """Adds the submitter token if `arguments` has --server, and otherwise --cluster."""
        connection = (["--token-file", self.cluster_directory / "credentials" / "submitter.token"]
                      if "--server" in arguments else ["--cluster", self.cluster_directory])
        return [self.launcher, *map(str, [*arguments, *connection])]

    def get_library_classpath(self):
        """Returns the classpath of the installation that the nodes run."""
        open_paths = (path.resolve() for path in Path(f"/proc/{self.find_node_processes()['master-1']}/fd").iterdir())
        return str(next(path for path in open_paths if path.match("keelson-*.jar")).parent / "*")

    def build_jar(self, jar_name, sources_by_path, resources_by_path=None):
        """Compiles `sources_by_path`, and writes the classes and `resources_by_path` to a JAR in `work_directory`."""
        build_directory = Path(tempfile.mkdtemp(dir=self.work_directory))
        for relative_path, source in sources_by_path.items():
            (build_directory / relative_path).parent.mkdir(parents=True, exist_ok=True)
            (build_directory / relative_path).write_text(source)
        compiler = Path(self.find_java_executable()).with_name("javac")
        result = subprocess.run([compiler, "-proc:none", "-cp", self.get_library_classpath(), *sources_by_path],
                                cwd=build_directory, capture_output=True, text=True)
        if result.returncode != 0:
            raise SetupError(f"javac: exit status {result.returncode}: {result.stderr}")
        with zipfile.ZipFile(self.work_directory / jar_name, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as jar:
            for path in build_directory.rglob("*.class"):
                jar.write(path, path.relative_to(build_directory))
            for relative_path, content in (resources_by_path or {}).items():
                jar.writestr(relative_path, content)


@contextlib.contextmanager
def start_cluster(*start_arguments, **size_fields):
    with tempfile.TemporaryDirectory(prefix="keelson-") as directory:
        cluster = ClientCluster(Path(directory).resolve(), ClusterSize(**size_fields), start_arguments)
        try:
            cluster.start_processes()
            yield cluster
        finally:
            cluster.stop_processes()


class Shell:
    """`keelson sql` on a pseudo-terminal. Its HOME is the work directory of the cluster."""

    PROMPT = "keelson> "
    ESCAPE_SEQUENCE = re.compile(r"\x1b(\[[0-?]*[ -/]*[@-~]|[=>78])")

    def __init__(self, cluster, *arguments, terminal_type="xterm"):
        command = cluster.build_command("sql", "--output-format", "CSV", *arguments)
        self.process_id, self.descriptor = pty.fork()
        if self.process_id == 0:
            os.chdir(cluster.work_directory)
            signal.signal(signal.SIGINT, signal.SIG_DFL)
            os.execve(command[0], command, os.environ | {"HOME": str(cluster.work_directory), "TERM": terminal_type})
        fcntl.ioctl(self.descriptor, termios.TIOCSWINSZ, struct.pack("4H", 50, 1000, 0, 0))
        self.read_until_prompt()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        os.kill(self.process_id, signal.SIGKILL)
        os.waitpid(self.process_id, 0)
        os.close(self.descriptor)

    def send_text(self, text):
        os.write(self.descriptor, text.encode())

    def read_until_prompt(self, timeout_seconds=90):
        output, deadline = "", time.monotonic() + timeout_seconds
        while not output.endswith(self.PROMPT):
            if time.monotonic() > deadline:
                raise SetupError(f"no prompt after {timeout_seconds} s: {output[-500:]!r}")
            if select.select([self.descriptor], [], [], 0.2)[0]:
                output = self.ESCAPE_SEQUENCE.sub("", output + os.read(self.descriptor, 65536).decode(errors="replace"))
        return [line.strip() for line in output.removesuffix(self.PROMPT).splitlines() if line.strip()]

    def run_statement(self, statement):
        """Enters the one-line `statement`, and returns the output lines without the echo."""
        self.send_text(statement + "\n")
        return [line for line in self.read_until_prompt() if line != statement]


class ResponseProxy:
    """A loopback TCP proxy of one REST port. It holds responses while `is_forwarding` is clear, and closes a connection
    instead of forwarding a chunk of a response if `should_cut()` returns True."""

    def __init__(self, server_url, should_cut=lambda: False):
        self.target_address = ("127.0.0.1", int(server_url.rpartition(":")[2]))
        self.should_cut = should_cut
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"{server_url.rpartition(':')[0]}:{self.listener.getsockname()[1]}"
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(self.target_address)
            except OSError:
                client.close()
                continue
            for arguments in ((client, server, False), (server, client, True)):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, is_response):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 20):
                if is_response:
                    self.is_forwarding.wait()
                    if self.should_cut():
                        break
                destination.sendall(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        source.close()


def wait_for_unread_bytes(server_url):
    """Returns when an established socket of the server at `server_url` has bytes in its receive queue."""
    port = int(server_url.rpartition(":")[2])
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        for path in Path("/proc/net").glob("tcp*"):
            for fields in map(str.split, path.read_text().splitlines()[1:]):
                if fields[1].endswith(f":{port:04X}") and fields[3] == "01" and int(fields[4].split(":")[1], 16):
                    return
        time.sleep(0.01)
    raise SetupError(f"no client connected to port {port} within 20 s")


def run_check(check_function):
    """Calls `check_function(is_control)`, which returns (is_correct, expected, actual), and exits with 0, 1 or 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct, expected, actual = check_function("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"ERROR: expected a working harness; actual {type(error).__name__}: {error}")
        sys.exit(2)
    print(" ".join(f"{'PASS' if is_correct else 'FAIL'}: expected: {expected}; actual {actual}".split()))
    sys.exit(0 if is_correct else 1)
