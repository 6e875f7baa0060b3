"""Starts each Keelson node with `keelson master` or `keelson worker`, as docs/deployment.md does.

KEELSON and KEELSON_PREVIOUS name the launchers. KEELSON_TEST_PORTS=FIRST-LAST restricts the ports.
KEEP_DIRECTORY=1 keeps the temporary directory with the logs.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

import requests

import support
from support import TERMINAL_STATES, CommandResult, SetupError, require_success, wait_until

IS_CONTROL = "--control" in sys.argv
allocated_ports = set()


def find_free_ports(port_count):
    first_port, _, last_port = os.environ.get("KEELSON_TEST_PORTS", "20000-30000").partition("-")
    ports = []
    while len(ports) < port_count:
        port = random.randint(int(first_port), int(last_port))
        with contextlib.suppress(OSError), socket.create_server((support.LOOPBACK_ADDRESS, port)):
            if port not in allocated_ports:
                allocated_ports.add(port)
                ports.append(port)
    return ports


support.find_free_ports = find_free_ports


def print_step(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


class NodeCluster:
    def __init__(self, directory, master_count=1):
        self.directory = directory
        self.launcher = support.find_launcher()
        self.storage = directory / "storage"
        self.credentials = directory / "credentials"
        self.master_ids = [f"m{number}" for number in range(1, master_count + 1)]
        self.master_options = []
        self.ports = {}
        self.processes = {}
        self.servers = []
        self.event_file_count = 0
        (directory / "logs").mkdir(parents=True)
        (directory / "events").mkdir()

    def get_ports(self, node_id):
        """Returns the node port and the HTTP port."""
        if node_id not in self.ports:
            self.ports[node_id] = find_free_ports(2)
        return self.ports[node_id]

    def format_member(self, master_id):
        return f"{master_id}=127.0.0.1:{self.get_ports(master_id)[0]}"

    def get_url(self, node_id):
        return f"http://127.0.0.1:{self.get_ports(node_id)[1]}"

    def create_credentials(self):
        support.run_setup_command([self.launcher, "credentials", self.credentials])

    def start_node(self, role, node_id, arguments, storage=None, command_prefix=(), environment=None, master_ids=None):
        if not self.credentials.exists():
            self.create_credentials()
        command = [*command_prefix, self.launcher, role, "--id", node_id, "--directory", self.directory / node_id,
                   "--credentials", self.credentials, "--storage", storage or self.storage,
                   "--masters", ",".join(map(self.format_member, master_ids or self.master_ids)),
                   "--listen", f"127.0.0.1:{self.get_ports(node_id)[0]}", *arguments]
        with (self.directory / "logs" / f"{node_id}.log").open("a") as log_file:
            self.processes[node_id] = subprocess.Popen(
                list(map(str, command)), stdout=log_file, stderr=log_file, stdin=subprocess.DEVNULL,
                env=os.environ | (environment or {}), start_new_session=True)

    def start_master(self, node_id, *arguments, **options):
        self.start_node("master", node_id, ["--rest-listen", f"127.0.0.1:{self.get_ports(node_id)[1]}",
                                            "--memory", "640m", *self.master_options, *arguments], **options)

    def start_worker(self, node_id, slot_count=4, memory="640m", **options):
        self.start_node("worker", node_id, ["--slots", slot_count, "--memory", memory], **options)

    def stop_nodes(self, *node_ids, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(node_id) for node_id in node_ids or list(self.processes)]
        for process in processes:
            if process.poll() is None:
                os.killpg(process.pid, signal_number)
        for process in processes:
            process.wait(60)

    def kill_nodes(self, *node_ids):
        self.stop_nodes(*node_ids, signal_number=signal.SIGKILL)

    def recover_from_survivor(self, survivor_id):
        """Erases the other masters' disks, and follows "The disks of a majority are gone" of docs/operations.md."""
        self.kill_nodes(*filter(self.is_running, self.master_ids))
        for master_id in set(self.master_ids) - {survivor_id}:
            shutil.rmtree(self.directory / master_id)
            shutil.copytree(self.directory / survivor_id / "raft", self.directory / master_id / "raft")
        for master_id in self.master_ids:
            self.start_master(master_id)

    def is_running(self, node_id):
        return node_id in self.processes and self.processes[node_id].poll() is None

    def read_log(self, node_id):
        return (self.directory / "logs" / f"{node_id}.log").read_text()

    def start_kafka(self):
        return self.start_server(support.Kafka(self.directory, shutil.which("java")))

    def start_postgres(self):
        return self.start_server(support.PostgreSQL())

    def start_server(self, server):
        self.servers.append(server)
        server.start_processes()
        return server

    def call_api(self, method, path, body=None, timeout_seconds=40):
        """Returns the JSON response of the leader, or None if no master leads within `timeout_seconds`."""
        headers = {"Authorization": "Bearer " + (self.credentials / "node.token").read_text().strip()}
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            for master_id in filter(self.is_running, self.master_ids):
                with contextlib.suppress(requests.RequestException):
                    response = requests.request(method, f"{self.get_url(master_id)}/api/v1/{path}", json=body,
                                                headers=headers, timeout=timeout_seconds, allow_redirects=False)
                    if response.status_code not in (307, 421, 503, 504):
                        return response.json()
            time.sleep(0.2)
        return None

    def get_node_states(self):
        cluster = self.call_api("GET", "cluster", timeout_seconds=2) or {}
        return {node["id"]: "LEADER" if node["leader"] else node["state"] for node in cluster.get("nodes", [])}

    def get_leader_id(self):
        return next(node["id"] for node in self.call_api("GET", "cluster")["nodes"] if node["leader"])

    def is_ready(self, master_id):
        with contextlib.suppress(requests.RequestException):
            return requests.get(self.get_url(master_id) + "/ready", timeout=2).ok
        return False

    def has_workers(self, *worker_ids):
        states = self.get_node_states()
        return all(states.get(worker_id) == "ALIVE" for worker_id in worker_ids)

    def wait_for_workers(self, *worker_ids):
        if not wait_until(lambda: self.has_workers(*worker_ids), timeout_seconds=60):
            raise SetupError(f"workers {worker_ids} are not ALIVE after 60 s: {self.get_node_states()}")

    def start_nodes(self, *worker_ids, **worker_options):
        for master_id in self.master_ids:
            self.start_master(master_id)
        for worker_id in worker_ids:
            self.start_worker(worker_id, **worker_options)
        self.wait_for_workers(*worker_ids)

    def run_command(self, *arguments, timeout_seconds=90):
        command = [self.launcher, *map(str, arguments), "--server", ",".join(map(self.get_url, self.master_ids)),
                   "--token-file", self.credentials / "node.token"]
        try:
            result = subprocess.run(command, cwd=self.directory, text=True, capture_output=True,
                                    stdin=subprocess.DEVNULL, timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            return CommandResult(None, "", f"no response after {timeout_seconds} s")
        return CommandResult(result.returncode, result.stdout, result.stderr)

    def run_sql(self, script, **options):
        return self.run_command("sql", "--output-format", "CSV", "-c", script, **options)

    def submit_job(self, script, *arguments):
        (self.directory / "job.sql").write_text(script)
        return self.run_command("run", "job.sql", "--detach", *arguments)

    def start_job(self, script, *arguments):
        return require_success(self.submit_job(script, *arguments)).get_job_id()

    def post_job(self, script, resumed_job_id=None, options=None):
        return self.call_api("POST", "jobs", {"requestId": str(uuid.uuid4()), "script": script, "options": options or {},
                                              "baseDirectory": str(self.directory), "resumeJobId": resumed_job_id})

    def get_job(self, job_id):
        return self.call_api("GET", f"jobs/{job_id}") or {"state": "UNKNOWN"}

    def is_finished(self, job_id):
        return self.get_job(job_id).get("state") in TERMINAL_STATES

    def describe_job(self, job_id):
        job = self.get_job(job_id)
        error = job.get("error") or {}
        return f"{job.get('state', job)} {error.get('code', '')} {error.get('message', '')} {job.get('waitCauses') or ''}".strip()

    def stop_job(self, job_id):
        self.run_command("job", "stop", job_id)  # Its exit status is 1 if the job has already failed.
        if not wait_until(lambda: self.is_finished(job_id), timeout_seconds=45):
            raise SetupError(f"job {job_id} is not finished 45 s after `job stop`: {self.describe_job(job_id)}")

    def write_events(self, events):
        """Atomically adds a JSON Lines file to the monitored directory `events`."""
        self.event_file_count += 1
        temporary_path = self.directory / "events.tmp"
        temporary_path.write_text("".join(json.dumps(event) + "\n" for event in events))
        return temporary_path.rename(self.directory / "events" / f"{self.event_file_count:05}.json")

    def read_delta(self, relative_path):
        """Returns the rows of a Delta table as dictionaries, read without Keelson."""
        import deltalake
        import pyarrow.parquet

        path = self.directory / relative_path
        if not any(path.glob("_delta_log/*.json")):
            return []
        return [row for uri in deltalake.DeltaTable(path).file_uris()
                for row in pyarrow.parquet.ParquetFile(uri).read().to_pylist()]


class LocalCluster(NodeCluster):
    """The same interface for a cluster that `keelson cluster start` manages in DIRECTORY/cluster."""

    def run_cluster_command(self, *arguments, cluster_path=None):
        command = [self.launcher, "cluster", *arguments, "--cluster", cluster_path or self.directory / "cluster"]
        result = subprocess.run(list(map(str, command)), cwd=self.directory, text=True, capture_output=True, timeout=200)
        return CommandResult(result.returncode, result.stdout, result.stderr)

    def create_cluster(self, worker_count=1, cluster_path=None):
        require_success(self.run_cluster_command(
            "start", "--masters", len(self.master_ids), "--master-memory", "640m", "--workers", worker_count,
            "--memory", "640m", "--slots", 4, cluster_path=cluster_path))
        self.credentials, self.storage = self.directory / "cluster/credentials", self.directory / "cluster/storage"
        nodes = json.loads((self.directory / "cluster/cluster.json").read_text())["nodes"]
        self.ports = {node["id"]: (node["port"], node["restPort"]) for node in nodes if node["role"] == "master"}
        self.master_ids = list(self.ports)

    def is_running(self, node_id):
        return True

    def kill_nodes(self):
        self.run_cluster_command("stop")


class BillingStream:
    """A stream job that sums the events of a monitored directory by depot into the Delta table `totals`."""

    SCRIPT = f"""SET 'execution.checkpointing.interval' = '1 s'; SET 'parallelism.default' = '1';
        {support.declare_monitored_events('depot BIGINT, cents BIGINT')}
        CREATE TABLE totals (depot BIGINT, cents BIGINT, PRIMARY KEY (depot) NOT ENFORCED)
        {support.format_delta_options('totals')};
        INSERT INTO totals SELECT depot, SUM(cents) FROM events GROUP BY depot;"""

    def __init__(self, cluster, depot_count=20_000):
        self.cluster = cluster
        self.depot_count = depot_count
        self.expected_cents = 0

    def write_events(self):
        # The reader defers a file with the text of an earlier one, so each file has its own file_index.
        file_index = self.cluster.event_file_count
        self.cluster.write_events(
            {"file_index": file_index, "depot": depot, "cents": 1} for depot in range(self.depot_count))
        self.expected_cents += self.depot_count

    def read_cents(self):
        return sum(row["cents"] for row in self.cluster.read_delta("totals"))

    def wait_for_events(self, job_id, timeout_seconds=60):
        """Returns whether the table has all events, once it does, the job has finished or the timeout has expired."""
        wait_until(lambda: self.read_cents() == self.expected_cents or self.cluster.is_finished(job_id),
                   timeout_seconds=timeout_seconds)
        return self.read_cents() == self.expected_cents

    def commit_events(self, job_id):
        self.write_events()
        if not self.wait_for_events(job_id):
            raise SetupError(f"totals has {self.read_cents()} cents; expected {self.expected_cents}: "
                             + self.cluster.describe_job(job_id))


def run_check(check, master_count=1, cluster_class=NodeCluster):
    """Runs `check(cluster)`, which returns (is_correct, expected, actual), and exits with 0, 1 or 2."""
    directory = Path(tempfile.mkdtemp(prefix="keelson-operator-")).resolve()
    cluster = cluster_class(directory, master_count)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct, expected, actual = check(cluster)
        last_line, exit_status = f"expected: {expected}; observed: {actual}", 0 if is_correct else 1
    except Exception as error:
        traceback.print_exc()
        last_line, exit_status = f"harness error: {error}", 2
    finally:
        cluster.kill_nodes()
        for server in cluster.servers:
            server.stop_processes()
        if os.environ.get("KEEP_DIRECTORY"):
            print("directory:", directory)
        else:
            shutil.rmtree(directory, ignore_errors=True)
    print(" ".join(last_line.replace(str(directory), "DIR").split()), flush=True)
    os._exit(exit_status)
