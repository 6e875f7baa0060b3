"""A Spark session in a separate process, and REST access to a local cluster.

Spark needs JDK 17 or 21 in SPARK_JAVA_HOME. Unless SPARK_CLASSPATH is set, Maven copies Spark and Delta to the user's cache directory.
"""

import json
import os
import shutil
import socket
import struct
import subprocess
import uuid
from pathlib import Path

import requests
from service_support import SetupError, require_success, support

SPARK_ARTIFACTS = [("org.apache.spark", "spark-sql_2.13", "4.0.1"), ("io.delta", "delta-spark_2.13", "4.0.0")]
OPENED_PACKAGES = "java.lang java.lang.invoke java.io java.net java.nio java.util java.util.concurrent sun.nio.ch sun.util.calendar".split()


def resolve_spark_classpath():
    if "SPARK_CLASSPATH" in os.environ:
        return os.environ["SPARK_CLASSPATH"]
    directory = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "keelson-checks/spark")
    if not (directory / "complete").exists():
        directory.mkdir(parents=True, exist_ok=True)
        dependencies = "".join("<dependency><groupId>%s</groupId><artifactId>%s</artifactId><version>%s</version></dependency>" % artifact
                               for artifact in SPARK_ARTIFACTS)
        (directory / "pom.xml").write_text("<project><modelVersion>4.0.0</modelVersion><groupId>test</groupId><artifactId>spark</artifactId>"
                                           f"<version>1</version><dependencies>{dependencies}</dependencies></project>")
        support.run_setup_command(["mvn", "-q", "-B", "dependency:copy-dependencies", "-DoutputDirectory=jars"], 600, cwd=directory)
        (directory / "complete").touch()
    return f"{directory}/jars/*"


class Spark:
    def __init__(self, work_directory, time_zone="UTC"):
        self.directory, self.time_zone = work_directory / "spark", time_zone
        self.process = None

    def start_processes(self):
        self.directory.mkdir()
        java = Path(os.environ.get("SPARK_JAVA_HOME", "/usr/lib/jvm/java-17-openjdk-amd64"), "bin/java")
        command = [java, "-Xmx1500m", "-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=256m", "-XX:+UseSerialGC", "-Dfile.encoding=UTF-8",
                   f"-Duser.timezone={self.time_zone}", f"-Djava.io.tmpdir={self.directory}",
                   *(f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in OPENED_PACKAGES),
                   "-cp", resolve_spark_classpath(), Path(__file__).resolve().with_name("SparkShell.java")]
        with (self.directory / "spark.log").open("w") as log_file:
            self.process = subprocess.Popen(command, cwd=self.directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log_file,
                                            encoding="utf-8", env=os.environ | {"SPARK_LOCAL_IP": "127.0.0.1", "LC_ALL": "C.UTF-8"})

    def stop_processes(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def run_sql(self, *statements):
        """Returns the rows of the last statement as dictionaries, which omit NULL values."""
        for statement in statements:
            print(statement.replace("\n", " "), file=self.process.stdin, flush=True)
            line = next((line for line in self.process.stdout if line.startswith(("ROWS ", "ERROR "))), "ERROR Spark has exited")
            if line.startswith("ERROR "):
                raise SetupError(f"{statement[:100]}: {line[:700]}")
        return json.loads(line.removeprefix("ROWS "))


def list_server_urls(cluster):
    return json.loads(require_success(cluster.run_command("cluster", "status", "--json")).stdout)["servers"]


def read_token(cluster, role="submitter"):
    return (cluster.cluster_directory / "credentials" / f"{role}.token").read_text().strip()


class RestClient:
    """A client of a cluster with one master."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.url = list_server_urls(cluster)[0]
        self.session = requests.Session()
        self.session.trust_env = False
        self.session.headers["Authorization"] = f"Bearer {read_token(cluster)}"

    def send_request(self, path, body=None):
        return self.session.request("GET" if body is None else "POST", f"{self.url}/api/v1{path}", json=body, timeout=120).json()

    def submit_script(self, script):
        return self.send_request("/jobs", {"requestId": str(uuid.uuid4()), "script": script, "baseDirectory": str(self.cluster.work_directory)})

    def query_rows(self, script):
        """Returns the rows as lists of text values, or a string that describes the error."""
        if "jobId" not in (response := self.submit_script(script)):
            return str(response)
        job_path = f"/jobs/{response['jobId']}"
        if (status := self.send_request(f"{job_path}?waitMillis=30000"))["state"] != "SUCCEEDED":
            return f"{status['state']} {status.get('error')}"
        rows, query = [], ""
        while True:
            page = self.send_request(f"{job_path}/result{query}")
            rows += page.get("rows", [])
            if not page.get("nextPageToken"):
                return rows
            query = f"?pageToken={page['nextPageToken']}"


def get_partition_metadata(kafka, topic, partition=0):
    return kafka.create_admin_client().list_topics(topic, timeout=20).topics[topic].partitions[partition]


def reassign_partition(kafka, topic, partition, replicas, should_wait=True):
    """Sends the AlterPartitionReassignments request of kafka-reassign-partitions.sh, which confluent_kafka lacks."""
    request = (struct.pack(">hhihBi", 45, 0, 1, 0, 0, 30000) + bytes([2, len(topic) + 1]) + topic.encode()
               + struct.pack(f">BiB{len(replicas)}i", 2, partition, len(replicas) + 1, *replicas) + bytes(3))
    with socket.create_connection((support.LOOPBACK_ADDRESS, kafka.ports[1][0]), timeout=40) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        connection.recv(4096)

    def is_reassigned():
        metadata = get_partition_metadata(kafka, topic, partition)
        return sorted(metadata.replicas) == sorted(metadata.isrs) == sorted(replicas)

    if should_wait and not support.wait_until(is_reassigned, timeout_seconds=60):
        raise SetupError(f"partition {partition} of {topic} does not have the replicas {replicas} after 60 s")


class PgBouncer:
    """A PgBouncer in transaction mode. `settings` are further lines of its configuration."""

    def __init__(self, postgres, *settings):
        self.postgres, self.settings, self.process = postgres, settings, None
        [self.port] = support.find_free_ports(1)

    def start_processes(self):
        directory = self.postgres.directory
        (directory / "users.txt").write_text('"test" "unused"\n')
        (directory / "pgbouncer.ini").write_text("\n".join([
            "[databases]", f"postgres = host={support.LOOPBACK_ADDRESS} port={self.postgres.port}", "[pgbouncer]",
            f"listen_addr = {support.LOOPBACK_ADDRESS}", f"listen_port = {self.port}", "unix_socket_dir =", "auth_type = md5",
            "auth_file = users.txt", "admin_users = test", "pool_mode = transaction", *self.settings, ""]))
        with (directory / "pgbouncer.log").open("a") as log_file:
            self.process = subprocess.Popen([shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", "pgbouncer.ini"], cwd=directory,
                                            stdout=log_file, stderr=log_file, user="nobody" if os.geteuid() == 0 else None)
        if not support.wait_until(lambda: self.run_command("SHOW VERSION")):
            raise SetupError(f"PgBouncer is not ready: {(directory / 'pgbouncer.log').read_text()[-500:]}")

    def stop_processes(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def run_command(self, command):
        """Returns whether the administration console has executed `command`."""
        url = f"postgresql://test:unused@{support.LOOPBACK_ADDRESS}:{self.port}/pgbouncer"
        return subprocess.run(["psql", "-X", url, "-c", command], capture_output=True, timeout=90).returncode == 0

    def format_options(self, table_name):
        return self.postgres.format_options(table_name).replace(f":{self.postgres.port}/", f":{self.port}/")
