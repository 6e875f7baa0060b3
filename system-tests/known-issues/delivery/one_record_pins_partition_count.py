"""One record of a librdkafka producer, whose default hash is CRC32, restricts all keys to 3 of a topic's 12 partitions.

With --control, the topic is empty.
"""

from confluent_kafka import Consumer, TopicPartition

from node_support import IS_CONTROL, require_success, run_check, support

PARTITION_COUNT = 12


def check_partitions(cluster):
    kafka = cluster.start_kafka()
    cluster.start_nodes("w1")
    kafka.create_topic("totals", PARTITION_COUNT)
    if not IS_CONTROL:
        kafka.send_events("totals", {"id": 0}, key="test0", partition=-1)
    require_success(cluster.run_sql(f"""{support.declare_range('ids', 1000)}
        CREATE TABLE totals (id BIGINT, PRIMARY KEY (id) NOT ENFORCED) {kafka.format_options('totals')};
        INSERT INTO totals SELECT DISTINCT * FROM ids"""))
    consumer = Consumer(kafka.client_configuration | {"group.id": "check"})
    end_offsets = [consumer.get_watermark_offsets(TopicPartition("totals", index), 20)[1] for index in range(PARTITION_COUNT)]
    consumer.close()
    return min(end_offsets) > 10, f"records in all {PARTITION_COUNT} partitions", f"the end offsets {end_offsets}"


run_check(check_partitions)
