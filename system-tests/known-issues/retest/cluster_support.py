"""Starts Keelson nodes, PostgreSQL and Kafka as separate processes on loopback ports, and calls the REST API.

KEELSON names the launcher. TEST_PORT_RANGE (FIRST-LAST) optionally restricts the ports, and TEST_KEEP_DIRECTORY=1 keeps
the temporary directory.
"""

import argparse
import contextlib
import dataclasses
import http.client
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
import urllib.parse
import uuid
from pathlib import Path

HOST = "127.0.0.1"
TERMINAL_STATES = ("SUCCEEDED", "FAILED", "CANCELLED", "STOPPED")
RETRYABLE_STATUSES = (None, 421, 503, 504)


class HarnessError(Exception):
    """A prerequisite of the scenario failed."""


class RequestRefused(HarnessError):
    def __init__(self, status, body):
        super().__init__(f"status {status}: {body}")
        self.status, self.body = status, body


def poll_until(get_value, timeout_seconds, interval_seconds=0.1):
    """Returns the first true result of get_value, or its last result after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return value


def wait_until(get_value, description, timeout_seconds=90, interval_seconds=0.1):
    if not (value := poll_until(get_value, timeout_seconds, interval_seconds)):
        raise HarnessError(f"timeout after {timeout_seconds} s waiting for {description}")
    return value


def format_options(options):
    return "WITH (" + ", ".join(f"'{key}' = '{value}'" for key, value in options.items()) + ")"


def format_delta_options(path):
    return format_options({"connector": "delta", "path": path})


def format_directory_options(path, file_format="json"):
    return format_options({"connector": "filesystem", "path": path, "format": file_format})


def read_delta_rows(path):
    """Reads the latest version with delta-rs. A table that does not exist has no rows."""
    import pyarrow.parquet
    from deltalake import DeltaTable

    if not any(Path(path).glob("_delta_log/*.json")):
        return []
    return [row for uri in DeltaTable(str(path)).file_uris()
            for row in pyarrow.parquet.ParquetFile(uri).read(use_threads=False).to_pylist()]


class Environment:
    """Owns the temporary directory, the ports and the child processes of one run."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="keelson-"))
        self.directory.chmod(0o755)
        self.exit_stack = contextlib.ExitStack()
        self.allocated_ports = set()

    def allocate_port(self):
        first_port, last_port = map(int, os.environ.get("TEST_PORT_RANGE", "0-0").split("-"))
        for _ in range(1000):
            with contextlib.suppress(OSError), socket.create_server((HOST, random.SystemRandom().randint(first_port, last_port))) as listener:
                if (port := listener.getsockname()[1]) not in self.allocated_ports:
                    self.allocated_ports.add(port)
                    return port
        raise HarnessError(f"no free port from {first_port} to {last_port}")

    def start_process(self, name, command, stop_signal=signal.SIGKILL, **options):
        with (self.directory / f"{name}.log").open("a") as log_file:
            process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file,
                                       cwd=self.directory, **options)
        self.exit_stack.callback(process.wait)
        self.exit_stack.callback(process.send_signal, stop_signal)
        return process

    def run_command(self, *command, **options):
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=180, cwd=self.directory, **options)
        if result.returncode:
            raise HarnessError(f"{command[0]} exited with {result.returncode}: {result.stderr[-800:]}")
        return result.stdout

    def release_resources(self):
        self.exit_stack.close()
        if not os.environ.get("TEST_KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)


@dataclasses.dataclass
class Node:
    id: str
    role: str
    directory: Path
    port: int
    rest_port: int
    process: subprocess.Popen | None = None


class Cluster:
    def __init__(self, environment, master_count=1, worker_count=1, slot_count=4, master_options=(), worker_memory="700m",
                 storage_name="storage"):
        self.worker_memory = worker_memory
        self.environment, self.slot_count, self.master_options = environment, slot_count, master_options
        self.launcher = os.path.abspath(shutil.which(os.environ.get("KEELSON", "keelson")) or "keelson")
        self.storage, self.credentials = environment.directory / storage_name, environment.directory / "credentials"
        environment.run_command(self.launcher, "credentials", self.credentials)
        self.token = (self.credentials / "node.token").read_text().strip()
        self.nodes = {}
        self.master_ids = [self.add_node(f"m{index}", "master") for index in range(master_count)]
        self.worker_ids = [self.add_node(f"w{index}", "worker") for index in range(worker_count)]
        self.leader_id = self.master_ids[0]
        for node_id in self.nodes:
            self.start_node(node_id)

    def add_node(self, node_id, role):
        allocate_port = self.environment.allocate_port
        self.nodes[node_id] = Node(node_id, role, self.environment.directory / "nodes" / node_id, allocate_port(), allocate_port())
        return node_id

    def get_process_options(self, node_id):
        return {}

    def get_master_port(self, node_id, master_id):
        """Returns the port at which node_id reaches master_id."""
        return self.nodes[master_id].port

    def start_node(self, node_id):
        node = self.nodes[node_id]
        masters = ",".join(f"{master_id}={HOST}:{self.get_master_port(node_id, master_id)}" for master_id in self.master_ids)
        role_options = (["--rest-listen", f"{HOST}:{node.rest_port}", *(f"-D{option}" for option in self.master_options)]
                        if node.role == "master" else ["--slots", self.slot_count])
        node.process = self.environment.start_process(node_id, [
            self.launcher, node.role, "--id", node_id, "--directory", node.directory, "--masters", masters,
            "--memory", "700m" if node.role == "master" else self.worker_memory,
            "--storage", self.storage, "--credentials", self.credentials, "--listen", f"{HOST}:{node.port}", *role_options],
            **self.get_process_options(node_id))

    def kill_node(self, node_id):
        self.nodes[node_id].process.kill()
        self.nodes[node_id].process.wait()

    def signal_node(self, node_id, signal_number):
        self.nodes[node_id].process.send_signal(signal_number)

    def send_request(self, master_id, method, path, body=None, timeout_seconds=5):
        """Returns the HTTP status and the decoded body. The status is None if there is no response."""
        connection = http.client.HTTPConnection(HOST, self.nodes[master_id].rest_port, timeout=timeout_seconds)
        try:
            connection.request(method, path, body and json.dumps(body),
                               {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"})
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error)
        finally:
            connection.close()

    def call_leader(self, method, path, body=None, timeout_seconds=15, retry_seconds=150):
        deadline, master_id = time.monotonic() + retry_seconds, self.leader_id
        while True:
            status, response = self.send_request(master_id, method, f"/api/v1/{path}", body, timeout_seconds)
            if status == 200:
                self.leader_id = master_id
                return response
            if status not in RETRYABLE_STATUSES:
                raise RequestRefused(status, response)
            if time.monotonic() > deadline:
                raise HarnessError(f"no leader answered {method} {path} within {retry_seconds} s: {response}")
            master_id = random.choice(self.master_ids)
            if status == 421 and response.get("leaderUrl"):
                leader_port = urllib.parse.urlsplit(response["leaderUrl"]).port
                master_id = next(node.id for node in self.nodes.values() if node.rest_port == leader_port)
            time.sleep(0.1)

    def get_nodes(self):
        return {node["id"]: node for node in self.call_leader("GET", "cluster", timeout_seconds=3)["nodes"]}

    def get_leader(self):
        return next(node_id for node_id, node in self.get_nodes().items() if node["leader"])

    def wait_for_nodes(self):
        wait_until(lambda: all(self.send_request(master_id, "GET", "/ready")[0] == 200 for master_id in self.master_ids), "/ready", 150)
        wait_until(lambda: {node_id for node_id, node in self.get_nodes().items() if node["state"] in ("ALIVE", "EXCLUDED")}
                   >= set(self.worker_ids), "the registration of all workers", 150)
        return self

    def submit_job(self, script, resume_job_id=None, options=None, request_id=None, timeout_seconds=120):
        request = {"requestId": request_id or str(uuid.uuid4()), "script": script, "options": options or {},
                   "resumeJobId": resume_job_id, "baseDirectory": str(self.environment.directory)}
        return self.call_leader("POST", "jobs", request, timeout_seconds)["jobId"]

    def get_job(self, job_id, wait_millis=0):
        return self.call_leader("GET", f"jobs/{job_id}?waitMillis={wait_millis}", timeout_seconds=4)

    def wait_for_job(self, job_id, timeout_seconds=120):
        """Returns the job's status when it is terminal, or after timeout_seconds."""
        poll_until(lambda: self.get_job(job_id, 1000)["state"] in TERMINAL_STATES, timeout_seconds, 0)
        return self.get_job(job_id)

    def run_job(self, script):
        job = self.wait_for_job(self.submit_job(script))
        if job["state"] != "SUCCEEDED":
            raise HarnessError(f"expected SUCCEEDED, got {describe_job(job)}")
        return job["id"]

    def is_refused(self, script):
        """Returns whether the script's submission or job fails."""
        try:
            return self.wait_for_job(self.submit_job(script))["state"] == "FAILED"
        except RequestRefused:
            return True

    def query_rows(self, script):
        return self.call_leader("GET", f"jobs/{self.run_job(script)}/result")["rows"]


def build_function_jar(environment, cluster, class_name, source):
    """Compiles one Java class, and returns the statement that adds its JAR."""
    directory = environment.directory
    (directory / f"{class_name}.java").write_text(source)
    classpath = ":".join(str(jar) for jar in Path(cluster.launcher).parents[1].rglob("*.jar"))
    environment.run_command("javac", "-proc:none", "-cp", classpath, directory / f"{class_name}.java")
    environment.run_command("jar", "cf", directory / f"{class_name}.jar", "-C", directory, f"{class_name}.class")
    return f"ADD JAR '{class_name}.jar';"


def describe_job(job):
    return " ".join(str(part) for part in (job["state"], (job["error"] or {}).get("message"), job["waitCauses"]) if part)[:700]


class EventDirectory:
    """A monitored directory of JSON Lines files."""

    def __init__(self, environment, name="events"):
        self.directory, self.file_count = environment.directory / name, 0
        self.directory.mkdir()
        self.options = format_options({"connector": "filesystem", "path": self.directory, "format": "json", "source.monitor-interval": "100 ms"})

    def write_events(self, *events):
        self.file_count += 1
        temporary_path = self.directory / "events.tmp"
        temporary_path.write_text("".join(json.dumps(event) + "\n" for event in events))
        temporary_path.rename(self.directory / f"{self.file_count:06}.json")


class PostgresServer:
    def __init__(self, environment):
        self.environment, self.port = environment, environment.allocate_port()
        self.directory = environment.directory / "postgres"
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


class InsertBarrier:
    """Delays the nth insertion of a row into a PostgreSQL table, which models a slow commit.

    For a batch job of one row, insertion 1 is the verification and insertion 2 is the publication. All later insertions wait too.
    """

    def __init__(self, postgres, table_name, insertion_number):
        self.postgres, self.lock_key = postgres, random.randrange(1, 1 << 30)
        name = f"barrier_{self.lock_key}"
        self.connection = postgres.open_connection()
        self.connection.execute(f"""
            SELECT pg_advisory_lock({self.lock_key}); CREATE SEQUENCE {name};
            CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS $$ BEGIN
              IF nextval('{name}') >= {insertion_number} THEN PERFORM pg_advisory_xact_lock_shared({self.lock_key}); END IF;
              RETURN NEW; END $$;
            CREATE TRIGGER {name} BEFORE INSERT ON {table_name} FOR EACH ROW EXECUTE FUNCTION {name}()""")

    def get_waiting_process_ids(self):
        return [row[0] for row in self.postgres.run_sql(f"SELECT pid FROM pg_locks WHERE objid = {self.lock_key} AND NOT granted")]

    def wait_for_insertion(self):
        return wait_until(self.get_waiting_process_ids, "an insertion that waits at the barrier")

    def release_insertions(self):
        self.connection.close()


class KafkaBroker:
    def __init__(self, environment, *properties):
        self.environment = environment
        self.port, controller_port = environment.allocate_port(), environment.allocate_port()
        self.client_options = {"bootstrap.servers": f"{HOST}:{self.port}", "log_level": 0, "enable.metrics.push": False,
                               "reconnect.backoff.max.ms": 500}
        java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
        self.java_command = [java, "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", os.environ["KAFKA_CLASSPATH"]]
        self.properties_path = environment.directory / "kafka.properties"
        self.properties_path.write_text("\n".join([
            "process.roles=broker,controller", "node.id=1", f"controller.quorum.voters=1@{HOST}:{controller_port}",
            f"listeners=PLAINTEXT://{HOST}:{self.port},CONTROLLER://{HOST}:{controller_port}", "controller.listener.names=CONTROLLER",
            f"log.dirs={environment.directory}/kafka", "offsets.topic.replication.factor=1", "offsets.topic.num.partitions=1",
            "transaction.state.log.num.partitions=1", "transaction.state.log.replication.factor=1", "transaction.state.log.min.isr=1",
            "auto.create.topics.enable=false", *properties]))
        environment.run_command(*self.java_command, "kafka.tools.StorageTool", "format", "-t", "a2VlbHNvbi10ZXN0LWthZg", "-c", self.properties_path)
        self.start_server()

    def start_server(self):
        self.process = self.environment.start_process("kafka", [*self.java_command, "kafka.Kafka", self.properties_path])

    def create_topic(self, topic, partition_count=1):
        from confluent_kafka.admin import AdminClient, NewTopic

        client = AdminClient(self.client_options)
        client.create_topics([NewTopic(topic, partition_count, 1)], request_timeout=120)[topic].result(120)
        wait_until(lambda: topic in client.list_topics(timeout=30).topics, f"topic {topic}")

    def create_producer(self):
        from confluent_kafka import Producer

        return Producer({**self.client_options, "enable.idempotence": True})

    def create_consumer(self, topic, partition_count=1):
        from confluent_kafka import Consumer, TopicPartition

        consumer = Consumer({**self.client_options, "group.id": "checker", "enable.auto.commit": False,
                             "isolation.level": "read_committed", "fetch.wait.max.ms": 200})
        consumer.assign([TopicPartition(topic, partition, 0) for partition in range(partition_count)])
        return consumer

    def format_options(self, topic, options=None):
        return format_options({"connector": "kafka", "topic": topic, "format": "json",
                               "properties.bootstrap.servers": f"{HOST}:{self.port}"} | (options or {}))


def run_scenario(check_behavior):
    """Runs check_behavior(environment, is_control), which returns (is_correct, expected, actual), and exits with 0, 1 or 2."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    is_control = parser.parse_known_args()[0].control
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    environment = Environment()
    try:
        is_correct, expected, actual = check_behavior(environment, is_control)
        exit_status, last_line = int(not is_correct), f"expected: {expected}; observed: {actual}"
    except Exception as error:
        traceback.print_exc()
        exit_status, last_line = 2, f"ERROR {error!r}"
    finally:
        environment.release_resources()
    print(last_line.replace(str(environment.directory), "$DIRECTORY").replace("\n", " "), flush=True)
    os._exit(exit_status)
