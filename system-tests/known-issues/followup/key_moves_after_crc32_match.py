"""A key moves to an added partition if its CRC32 hash matches its old partition by chance.

$KEELSON_PREVIOUS writes one key to each of eight topics with one partition. Each topic then gets a second partition,
and the upgraded cluster updates the key. With --control, each topic has 20 keys.
"""

import os

from confluent_kafka import Consumer, TopicPartition

from node_support import IS_CONTROL, require_success, run_check

TOPICS = [f"totals{index}" for index in range(8)]


def check_partitions(cluster):
    def write_totals(cents):
        for index, topic in enumerate(TOPICS):
            rows = ", ".join(f"({index + offset}, {cents})" for offset in range(20 if IS_CONTROL else 1))
            require_success(cluster.run_sql(f"""
                CREATE TABLE totals (id INT, cents INT, PRIMARY KEY (id) NOT ENFORCED) {kafka.format_options(topic)};
                INSERT INTO totals VALUES {rows}"""))

    kafka = cluster.start_kafka()
    launcher, cluster.launcher = cluster.launcher, os.environ["KEELSON_PREVIOUS"]
    cluster.start_nodes("w1")
    for topic in TOPICS:
        kafka.create_topic(topic)
    write_totals(10)
    cluster.stop_nodes()
    for topic in TOPICS:
        kafka.set_partition_count(topic, 2)
    cluster.launcher = launcher
    cluster.start_nodes("w1")
    write_totals(20)
    consumer = Consumer(kafka.client_configuration | {"group.id": "check"})
    moved_topics = [topic for topic in TOPICS if consumer.get_watermark_offsets(TopicPartition(topic, 1), 20)[1] > 0]
    consumer.close()
    return not moved_topics, "no key in an added partition", f"moved keys in {moved_topics}"


run_check(check_partitions)
