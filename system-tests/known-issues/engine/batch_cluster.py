"""A Keelson cluster of separate processes, with faults, for the scripts in this directory.

`run_script` restarts the script in new network and mount namespaces (`unshare`), so all ports are free and the nftables
rules and mounts disappear with the script. Each node has its own group id, by which nftables identifies its packets.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

import requests

TERMINAL_STATES = ("SUCCEEDED", "FAILED", "CANCELLED", "STOPPED")
FIRST_MASTER_PORT, FIRST_REST_PORT, FIRST_DATA_PORT, FIRST_METRICS_PORT = 2800, 2810, 2900, 3200
FIRST_GROUP_ID = 50000


class HarnessError(Exception):
    """A prerequisite of the test failed."""


def wait_until(get_value, timeout_seconds, interval_seconds=0.1):
    """Polls `get_value` until it returns a true value or `timeout_seconds` expire. Returns the last value."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return value


def require_value(value, description):
    if not value:
        raise HarnessError(f"precondition failed: {description}")
    return value


class Node:
    def __init__(self, node_id, role, port, directory, rack=None):
        self.node_id, self.role, self.port, self.directory, self.rack = node_id, role, port, directory, rack
        self.group_id = FIRST_GROUP_ID + port
        self.process = None

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number):
        if self.is_running():
            self.process.send_signal(signal_number)

    def kill_process(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            self.process = None

    def erase_directory(self):
        for path in self.directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()


class Cluster:
    """With `hides_directories`, a worker cannot open the files of other workers, as on separate machines."""

    def __init__(self, directory, worker_count, master_count=3, rack_count=4, slot_count=1, worker_memory="256m",
                 master_options=(), hides_directories=True, disk_sizes=None, launcher=None, worker_niceness=0):
        self.launcher = launcher or os.environ.get("KEELSON") or shutil.which("keelson")
        self.directory = Path(directory)
        self.slot_count, self.worker_memory, self.master_options = slot_count, worker_memory, list(master_options)
        self.hides_directories, self.worker_niceness = hides_directories, worker_niceness
        self.disk_sizes = disk_sizes or {}
        self.storage_directory = self.directory / "storage"
        self.masters = [Node(f"m{index}", "master", FIRST_MASTER_PORT + index, self.directory / "nodes" / f"m{index}")
                        for index in range(master_count)]
        self.workers = [Node(f"w{index}", "worker", FIRST_DATA_PORT + index, self.directory / "nodes" / f"w{index}",
                             f"r{index % rack_count}") for index in range(worker_count)]
        self.leader_index = 0
        self.token = None

    def __enter__(self):
        try:
            self.start_processes()
        except BaseException:
            self.stop_processes()
            raise
        return self

    def __exit__(self, *_):
        self.stop_processes()

    def start_processes(self):
        for name in ("logs", "storage", "private"):
            (self.directory / name).mkdir(parents=True)
        subprocess.run([self.launcher, "credentials", self.directory / "credentials"], check=True, capture_output=True)
        self.token = (self.directory / "credentials" / "node.token").read_text().strip()
        for node in self.masters + self.workers:
            node.directory.mkdir(parents=True)
            if node.node_id in self.disk_sizes:
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.disk_sizes[node.node_id]}", "tmpfs",
                                node.directory], check=True)
            self.start_node(node)
        require_value(wait_until(lambda: self.count_workers("ALIVE") == len(self.workers), 240, 0.5),
                      f"{len(self.workers)} workers are ALIVE")

    def stop_processes(self):
        for node in self.masters + self.workers:
            node.send_signal(signal.SIGKILL)
        for node in self.masters + self.workers:
            node.kill_process()
            if os.path.ismount(node.directory):
                subprocess.run(["umount", "-l", node.directory])

    def start_node(self, node):
        is_hidden = self.hides_directories and node.role == "worker"
        visible_directory = self.directory / "private" if is_hidden else node.directory
        command = [self.launcher, node.role, "--id", node.node_id, "--directory", visible_directory,
                   "--listen", f"127.0.0.1:{node.port}", "--storage", self.storage_directory,
                   "--credentials", self.directory / "credentials",
                   "--masters", ",".join(f"{master.node_id}=127.0.0.1:{master.port}" for master in self.masters)]
        if node.role == "master":
            command += ["--memory", "900m", "--rest-listen", f"127.0.0.1:{FIRST_REST_PORT + self.masters.index(node)}"]
            command += [f"-D{option}" for option in self.master_options]
        else:
            command += ["--memory", self.worker_memory, "--slots", self.slot_count, "--rack", node.rack,
                        "--http-listen", f"127.0.0.1:{node.port - FIRST_DATA_PORT + FIRST_METRICS_PORT}"]
            command = ["nice", "-n", self.worker_niceness, *command]
        if is_hidden:
            command = ["unshare", "-m", "sh", "-c", 'mount --bind "$1" "$2" && shift 2 && exec "$@"', "sh",
                       node.directory, visible_directory, *command]
        with self.get_log_path(node).open("a") as log_file:
            node.process = subprocess.Popen([str(part) for part in command], stdin=subprocess.DEVNULL, stdout=log_file,
                                            stderr=log_file, group=node.group_id)

    def get_log_path(self, node):
        return self.directory / "logs" / f"{node.node_id}.log"

    # REST API

    def send_request(self, method, path, body=None, timeout_seconds=60):
        """Returns the leader's JSON response, retrying through failovers for `timeout_seconds`."""
        deadline, last_error = time.monotonic() + timeout_seconds, None
        while time.monotonic() < deadline:
            index = self.leader_index
            try:
                response = requests.request(
                    method, f"http://127.0.0.1:{FIRST_REST_PORT + index}/api/v1{path}", json=body, proxies={"http": ""},
                    headers={"Authorization": f"Bearer {self.token}"}, timeout=4 if method == "GET" else 20)
                if response.ok:
                    return response.json()
                last_error = f"status {response.status_code}: {response.text}"
                if response.status_code not in (421, 503, 504):
                    break
            except requests.RequestException as error:
                last_error = error
            self.leader_index = (index + 1) % len(self.masters)
            time.sleep(0.1)
        raise HarnessError(f"{method} {path} failed: {last_error}")

    def submit_job(self, script, options=None):
        body = {"requestId": str(uuid.uuid4()), "script": script, "baseDirectory": str(self.directory),
                "options": {key: str(value) for key, value in (options or {}).items()}}
        return self.send_request("POST", "/jobs", body)["jobId"]

    def get_status(self, job_id):
        return self.send_request("GET", f"/jobs/{job_id}")

    def wait_for_job(self, job_id, timeout_seconds):
        """Returns the status of the job when it has ended, or after `timeout_seconds`."""
        wait_until(lambda: self.get_status(job_id)["state"] in TERMINAL_STATES, timeout_seconds, 0.3)
        return self.get_status(job_id)

    def get_rows(self, job_id):
        rows, query = [], ""
        while True:
            page = self.send_request("GET", f"/jobs/{job_id}/result{query}")
            rows += map(tuple, page["rows"])
            if not page["nextPageToken"]:
                return rows
            query = f"?pageToken={page['nextPageToken']}"

    def list_nodes(self):
        return self.send_request("GET", "/cluster", timeout_seconds=120)["nodes"]

    def get_worker_states(self):
        return {node["id"]: node["state"] for node in self.list_nodes() if node["role"] == "worker"}

    def count_workers(self, state):
        return list(self.get_worker_states().values()).count(state)

    def get_leader(self):
        leader_id = next(node["id"] for node in self.list_nodes() if node["leader"])
        return next(master for master in self.masters if master.node_id == leader_id)

    def get_worker_metrics(self, worker):
        response = requests.get(f"http://127.0.0.1:{worker.port - FIRST_DATA_PORT + FIRST_METRICS_PORT}/metrics",
                                headers={"Authorization": f"Bearer {self.token}"}, proxies={"http": ""}, timeout=10)
        lines = [line.rpartition(" ") for line in response.text.splitlines() if not line.startswith("#")]
        return {name: float(value) for name, _, value in lines}

    # Network faults

    def drop_packets(self, *node_set_pairs):
        """Drops the packets of connections from each pair's first nodes to its second nodes. Returns the table name."""
        table_name, rules = f"t{uuid.uuid4().hex}", []
        for clients, servers in node_set_pairs:
            group_ids = ",".join(str(node.group_id) for node in clients)
            ports = ",".join(str(node.port) for node in servers)
            rules.append(f"meta skgid {{ {group_ids} }} tcp dport {{ {ports} }} drop;")
        ruleset = f"table inet {table_name} {{ chain c {{ type filter hook output priority 0; {' '.join(rules)} }}; }}"
        subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
        return table_name

    def restore_packets(self, table_name):
        subprocess.run(["nft", "delete", "table", "inet", table_name], check=True)


def declare_function(cluster, name, method_source):
    """Compiles a Java scalar function with the method `method_source`, and returns the SQL that declares it."""
    directory = cluster.directory / f"function-{name}"
    directory.mkdir()
    class_name = name.title().replace("_", "")
    (directory / f"{class_name}.java").write_text(
        f"public final class {class_name} implements dev.keelson.api.function.ScalarFunction {{ {method_source} }}")
    library_pattern = Path(cluster.launcher).resolve().parent.parent / "lib" / "*"
    subprocess.run(["javac", "-proc:none", "-cp", library_pattern, f"{class_name}.java"], cwd=directory, check=True)
    shutil.make_archive(directory, "zip", directory)
    jar_path = directory.with_suffix(".zip").rename(directory.with_suffix(".jar"))
    return f"ADD JAR '{jar_path}'; CREATE FUNCTION {name} AS '{class_name}';"


def declare_await_file(cluster):
    """Declares `await_file(path, value)`, which returns `value` once `path` exists. It stands for a long stage."""
    return declare_function(cluster, "await_file", """
        public long evaluate(String path, long value) throws InterruptedException {
          while (!new java.io.File(path).exists()) {
            Thread.sleep(50);
          }
          return value;
        }""")


def find_preferred_worker(cluster):
    """Returns the worker that gets the task of a one-task stage: the fastest in the job that runs first."""
    cluster.wait_for_job(cluster.submit_job("""CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '3000000');
        SELECT MAX(n) FROM (SELECT COUNT(*) AS n FROM numbers GROUP BY MOD(id * id, 100003)) counts"""), 120)
    release_path = cluster.directory / "release"
    job_id = cluster.submit_job(f"""{declare_await_file(cluster)}
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '50000000');
        SELECT await_file('{release_path}', SUM(id)) FROM numbers""")
    require_value(wait_until(lambda: [stage["runningTaskCount"] for stage in cluster.get_status(job_id)["stages"]] == [0, 1],
                             60), "the second stage runs")
    worker_id = next(node["id"] for node in cluster.list_nodes() if node["runningTaskCount"])
    release_path.touch()
    require_value(cluster.wait_for_job(job_id, 60)["state"] == "SUCCEEDED", "the first job succeeds")
    return next(worker for worker in cluster.workers if worker.node_id == worker_id)


def describe_status(status):
    stages = " ".join(f"{stage['id']}:{stage['finishedTaskCount']}/{stage['taskCount']}+{stage['runningTaskCount']}"
                      for stage in status["stages"])
    return f"{status['state']} error={status['error']} causes={status['waitCauses']} tasks={status['tasks']} [{stages}]"


def run_script(check_behavior):
    """Runs `check_behavior(directory, is_control)`, which returns (is_correct, expected, actual), and exits."""
    if not os.environ.get("KEELSON_TEST_IN_NAMESPACE"):
        os.environ["KEELSON_TEST_IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="keelson-batch-"))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        is_correct, expected, actual = check_behavior(directory, "--control" in sys.argv)
        print(f"expected: {expected}; observed: {actual}")
        exit_status = 0 if is_correct else 1
    except Exception:
        traceback.print_exc()
        exit_status = 2
    finally:
        if log_directory := os.environ.get("KEELSON_TEST_LOG_DIRECTORY"):
            with contextlib.suppress(OSError):
                shutil.copytree(directory / "logs", log_directory, dirs_exist_ok=True)
        shutil.rmtree(directory, ignore_errors=True)
    sys.stdout.flush()
    os._exit(exit_status)
