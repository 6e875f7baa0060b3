"""An interactive shell, a MinIO server and readers of sinks for the scripts of this directory."""

import contextlib
import fcntl
import json
import os
import pty
import re
import select
import signal
import struct
import subprocess
import termios
import time

from node_support import SetupError, find_free_ports, wait_until


class Shell:
    """`keelson sql` on a pseudo-terminal. Its HOME is the directory of the cluster."""

    PROMPT = "keelson> "
    ESCAPE_SEQUENCE = re.compile(r"\x1b(\[[0-?]*[ -/]*[@-~]|[=>78])")

    def __init__(self, cluster, *arguments):
        command = [cluster.launcher, "sql", "--output-format", "CSV", "--token-file", str(cluster.credentials / "node.token"),
                   "--server", ",".join(map(cluster.get_url, cluster.master_ids)), *arguments]
        self.process_id, self.descriptor = pty.fork()
        if self.process_id == 0:
            os.chdir(cluster.directory)
            signal.signal(signal.SIGINT, signal.SIG_DFL)
            os.execve(command[0], command, os.environ | {"HOME": str(cluster.directory), "TERM": "xterm"})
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
        """Enters the one-line `statement`, and prints and returns the output lines without the echo and the progress."""
        self.send_text(statement + "\n")
        lines = [line for line in self.read_until_prompt()[1:] if not re.match(r"[A-Z]+ \[[#.]+]", line)]
        print(">", statement, "\n ", lines, flush=True)
        return lines


class MinioServer:
    """A MinIO server with the bucket `bucket`. It sets the AWS variables that the nodes inherit."""

    def __init__(self, directory):
        self.directory, [self.port] = directory, find_free_ports(1)
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_ACCESS_KEY_ID="test-key", AWS_SECRET_ACCESS_KEY="test-secret-key", AWS_REGION="us-east-1",
                          AWS_EC2_METADATA_DISABLED="true", AWS_ENDPOINT_URL=f"http://127.0.0.1:{self.port}")

    def start_processes(self):
        import boto3
        import botocore.config

        self.process = subprocess.Popen(
            ["minio", "server", "--quiet", "--address", f"127.0.0.1:{self.port}", self.directory / "minio"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            env=os.environ | {"MINIO_ROOT_USER": "test-key", "MINIO_ROOT_PASSWORD": "test-secret-key", "MINIO_UPDATE": "off",
                              "MINIO_BROWSER": "off", "HOME": str(self.directory)})
        self.client = boto3.client("s3", config=botocore.config.Config(proxies={}, retries={"max_attempts": 0}))
        if not wait_until(self.create_bucket, timeout_seconds=60):
            raise SetupError(f"MinIO on port {self.port} is not ready after 60 s")

    def create_bucket(self):
        with contextlib.suppress(Exception):
            return self.client.create_bucket(Bucket="bucket")

    def list_keys(self, prefix=""):
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket="bucket", Prefix=prefix)
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]

    def download_objects(self, prefix=""):
        return {key: self.client.get_object(Bucket="bucket", Key=key)["Body"].read() for key in self.list_keys(prefix)}

    def restore_objects(self, contents_by_key, prefix=""):
        for key in self.list_keys(prefix):
            self.client.delete_object(Bucket="bucket", Key=key)
        for key, content in contents_by_key.items():
            self.client.put_object(Bucket="bucket", Key=key, Body=content)

    def stop_processes(self):
        self.process.kill()
        self.process.wait()


def read_topic(kafka, topic, partition_count=1):
    """Returns the committed (key, JSON value) pairs of `topic`."""
    from confluent_kafka import Consumer, TopicPartition

    consumer = Consumer(kafka.client_configuration | {"group.id": "checker", "isolation.level": "read_committed",
                                                       "enable.partition.eof": True, "enable.auto.commit": False,
                                                       "fetch.wait.max.ms": 20})
    consumer.assign([TopicPartition(topic, partition, 0) for partition in range(partition_count)])
    records = []
    while partition_count and (message := consumer.poll(10)) is not None:
        if message.error():
            partition_count -= 1
        else:
            records.append((message.key(), message.value() and json.loads(message.value())))
    consumer.close()
    return records
