"""A Kafka cluster with a separate controller, and a proxy on each client, broker and controller connection."""

import contextlib
import json
import os
import signal
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from cluster_support import HOST, HarnessError, format_options, wait_until

PRODUCE, LIST_OFFSETS, OFFSET_FETCH, INIT_PRODUCER_ID, ADD_OFFSETS_TO_TXN = 0, 2, 9, 22, 25
END_TXN, WRITE_TXN_MARKERS, TXN_OFFSET_COMMIT, DESCRIBE_PRODUCERS = 26, 27, 28, 61


class KafkaProxy:
    """Forwards frames to target_port. Both filters get (api_key, frame) and may block; False closes the connection."""

    def __init__(self, environment, target_port):
        self.port, self.target_port = environment.allocate_port(), target_port
        self.reset_filters()
        self.listener = socket.create_server((HOST, self.port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def reset_filters(self):
        self.filter_request = self.filter_response = lambda api_key, frame: True

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection((HOST, self.target_port))
            except OSError:
                client.close()
                continue
            api_keys = {}
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_frames, args=(source, destination, source is client, api_keys), daemon=True).start()

    def forward_frames(self, source, destination, is_request, api_keys_by_correlation_id):
        with contextlib.suppress(OSError, struct.error), source.makefile("rb") as reader:
            while header := reader.read(4):
                frame = reader.read(struct.unpack(">i", header)[0])
                if is_request:
                    api_key, _, correlation_id = struct.unpack_from(">hhi", frame)
                    api_keys_by_correlation_id[correlation_id] = api_key
                    is_forwarded = self.filter_request(api_key, frame)
                else:
                    is_forwarded = self.filter_response(api_keys_by_correlation_id.pop(struct.unpack_from(">i", frame)[0]), frame)
                if not is_forwarded:
                    break
                destination.sendall(header + frame)
        for endpoint in (source, destination):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)
        source.close()

    def send_frame(self, frame):
        """Sends one request to target_port, and returns the response."""
        with socket.create_connection((HOST, self.target_port), 30) as server, server.makefile("rb") as reader:
            server.sendall(struct.pack(">i", len(frame)) + frame)
            return reader.read(struct.unpack(">i", reader.read(4))[0])


class KafkaCluster:
    CONTROLLER_ID = 100

    def __init__(self, environment, broker_count=3, properties=(), transaction_version=None):
        self.environment, self.broker_ids, self.processes = environment, list(range(1, broker_count + 1)), {}
        java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
        self.java_command = [java, "-Xmx300m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", os.environ["KAFKA_CLASSPATH"]]
        controller_port = environment.allocate_port()
        self.client_proxies, self.broker_proxies = (
            {broker_id: KafkaProxy(environment, environment.allocate_port()) for broker_id in self.broker_ids} for _ in range(2))
        self.disconnected_broker_ids, controller_proxy = set(), KafkaProxy(environment, controller_port)
        controller_proxy.filter_request = self.filter_controller_request
        self.address = ",".join(f"{HOST}:{proxy.port}" for proxy in self.client_proxies.values())
        self.client_options = {"bootstrap.servers": self.address, "log_level": 0, "enable.metrics.push": False,
                               "reconnect.backoff.max.ms": 1000, "topic.metadata.refresh.interval.ms": 3000}
        replica_count = 3 if broker_count >= 3 else 1

        def create_node(node_id):
            if node_id == self.CONTROLLER_ID:
                lines = ["process.roles=controller", f"listeners=CONTROLLER://{HOST}:{controller_port}",
                         f"advertised.listeners=CONTROLLER://{HOST}:{controller_proxy.port}"]
            else:
                client, broker = self.client_proxies[node_id], self.broker_proxies[node_id]
                lines = ["process.roles=broker", "inter.broker.listener.name=BROKER",
                         f"listeners=CLIENT://{HOST}:{client.target_port},BROKER://{HOST}:{broker.target_port}",
                         f"advertised.listeners=CLIENT://{HOST}:{client.port},BROKER://{HOST}:{broker.port}"]
            path = environment.directory / f"kafka-{node_id}.properties"
            path.write_text("\n".join([
                *lines, f"node.id={node_id}", f"controller.quorum.voters={self.CONTROLLER_ID}@{HOST}:{controller_proxy.port}",
                "listener.security.protocol.map=CLIENT:PLAINTEXT,BROKER:PLAINTEXT,CONTROLLER:PLAINTEXT", "controller.listener.names=CONTROLLER",
                f"log.dirs={environment.directory}/kafka-{node_id}", "auto.create.topics.enable=false", "log.cleaner.dedupe.buffer.size=8388608",
                "offsets.topic.num.partitions=3", f"offsets.topic.replication.factor={replica_count}",
                "transaction.state.log.num.partitions=3", f"transaction.state.log.replication.factor={replica_count}",
                f"transaction.state.log.min.isr={min(2, replica_count)}", f"min.insync.replicas={min(2, replica_count)}", *properties]))
            features = [] if transaction_version is None else ["--feature", f"transaction.version={transaction_version}"]
            environment.run_command(*self.java_command, "kafka.tools.StorageTool", "format", "-t", "a2VlbHNvbi10ZXN0LWthZg", "-c", path, *features)
            self.start_node(node_id)

        with ThreadPoolExecutor() as executor:
            list(executor.map(create_node, [self.CONTROLLER_ID, *self.broker_ids]))
        self.wait_for_brokers()

    def filter_controller_request(self, api_key, frame):
        """Rejects the requests of disconnected_broker_ids. A broker's client id ends with its node id."""
        client_id = frame[10:10 + struct.unpack_from(">h", frame, 8)[0]].decode()
        return client_id.split("-")[-1] not in map(str, list(self.disconnected_broker_ids))

    def start_node(self, node_id):
        self.processes[node_id] = self.environment.start_process(
            f"kafka-{node_id}", [*self.java_command, "kafka.Kafka", self.environment.directory / f"kafka-{node_id}.properties"])

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        self.processes[node_id].send_signal(signal_number)
        self.processes[node_id].wait()

    def read_metadata(self, broker_id):
        """Returns None if the broker does not answer within 2 s."""
        with contextlib.suppress(KafkaException):
            return AdminClient(self.client_options | {"bootstrap.servers": f"{HOST}:{self.client_proxies[broker_id].port}"}).list_topics(timeout=2)

    def list_active_brokers(self, broker_id):
        """Returns the ids of the unfenced brokers in the metadata of broker_id."""
        metadata = self.read_metadata(broker_id)
        return sorted(metadata.brokers) if metadata else []

    def wait_for_brokers(self):
        wait_until(lambda: all(self.list_active_brokers(broker_id) == self.broker_ids for broker_id in self.broker_ids), "all brokers", 150, 0.5)

    def wait_for_fencing(self, broker_id):
        other_ids = [other_id for other_id in self.broker_ids if other_id != broker_id]
        wait_until(lambda: all(broker_id not in self.list_active_brokers(other_id) for other_id in other_ids), f"the fencing of broker {broker_id}", 60, 0.3)

    def create_topic(self, topic, replica_assignment, configuration=None):
        client = AdminClient(self.client_options)
        configuration = {"min.insync.replicas": str(min(2, len(replica_assignment[0])))} | (configuration or {})
        client.create_topics([NewTopic(topic, len(replica_assignment), replica_assignment=replica_assignment, config=configuration)])[topic].result(60)
        wait_until(lambda: topic in client.list_topics(timeout=30).topics, f"topic {topic}")

    def create_internal_topics(self, replica_assignment):
        for topic in ("__consumer_offsets", "__transaction_state"):
            self.create_topic(topic, replica_assignment, {"cleanup.policy": "compact"})

    def create_producer(self):
        return Producer(self.client_options | {"enable.idempotence": True, "message.timeout.ms": 0, "request.timeout.ms": 5000})

    def read_values(self, topic, isolation_level="read_committed", timeout_seconds=90):
        """Returns the decoded JSON values of all partitions of topic, up to their current ends."""
        with contextlib.closing(Consumer(self.client_options | {
                "group.id": "checker", "enable.auto.commit": False, "enable.partition.eof": True, "isolation.level": isolation_level,
                "fetch.wait.max.ms": 50})) as consumer:
            partitions = set(consumer.list_topics(timeout=20).topics[topic].partitions)
            consumer.assign([TopicPartition(topic, partition, OFFSET_BEGINNING) for partition in partitions])
            values, deadline = [], time.monotonic() + timeout_seconds
            while partitions:
                if time.monotonic() > deadline:
                    raise HarnessError(f"partitions {partitions} of {topic} have no end after {timeout_seconds} s")
                for message in consumer.consume(10000, 0.1):
                    if not message.error():
                        values.append(json.loads(message.value()))
                    elif message.error().code() == KafkaError._PARTITION_EOF:
                        partitions.discard(message.partition())
            return values

    def format_options(self, topic, options=None):
        return format_options({"connector": "kafka", "topic": topic, "format": "json", "properties.bootstrap.servers": self.address} | (options or {}))

    def format_bounded_options(self, topic):
        return self.format_options(topic, {"scan.bounded.mode": "latest-offset"})
