"""A Kafka broker on a loopback port."""

import os
from pathlib import Path

from harness.scenario import HOST, wait_until
from harness.tables import format_options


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
