"""topics-2: a bounded read of a compacted topic from an old timestamp fails if retention deletes records that it has already copied.

Retention deletes one segment every 3 s, and small fetches make the copy last longer. --control starts at earliest-offset.
"""

import json
import time

from harness.cluster import Cluster, RequestRefused
from harness.kafka import KafkaBroker
from harness.scenario import Environment, run_scenario, wait_until

TOPIC = "states"
RETENTION_MILLIS = 3_600_000
EXPIRING_RECORD_COUNT = 100
RECORD_COUNT = 3000


def check_read_succeeds_during_retention(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    from confluent_kafka import Producer, TopicPartition
    from confluent_kafka.admin import AdminClient, NewTopic

    cluster = Cluster(environment)
    kafka = KafkaBroker(environment, "log.cleaner.backoff.ms=200", "log.retention.check.interval.ms=300", "log.initial.task.delay.ms=100")
    admin = AdminClient(kafka.client_options)
    configuration = {"cleanup.policy": "compact,delete", "retention.ms": str(RETENTION_MILLIS), "segment.bytes": str(1 << 20),
                     "min.cleanable.dirty.ratio": "0.001"}
    admin.create_topics([NewTopic(TOPIC, 1, 1, config=configuration)], request_timeout=120)[TOPIC].result(120)
    producer = Producer({**kafka.client_options, "enable.idempotence": True, "batch.num.messages": 1})
    first_timestamp_millis = int(time.time() * 1000) - RETENTION_MILLIS
    large_value = json.dumps({"padding": "x" * 600_000})
    for index in range(EXPIRING_RECORD_COUNT):
        producer.produce(TOPIC, large_value, f"expiring {index}", timestamp=first_timestamp_millis + 3000 * index)
    for index in range(RECORD_COUNT):
        producer.produce(TOPIC, json.dumps({"id": index}), str(index))
    gap_offset = EXPIRING_RECORD_COUNT + RECORD_COUNT
    for key in ("replaced", "replaced", "second segment", "third segment"):
        producer.produce(TOPIC, large_value, key)
    producer.flush()
    consumer = kafka.create_consumer(TOPIC)

    def is_compacted() -> bool:
        consumer.assign([TopicPartition(TOPIC, 0, gap_offset)])
        record = consumer.poll(5)
        return record is not None and (record.offset() or 0) > gap_offset

    wait_until(is_compacted, "the compaction")
    start_options = {} if is_control else {"scan.startup.mode": "timestamp", "scan.startup.timestamp-millis": "1"}
    options = kafka.format_options(
        TOPIC, {"scan.bounded.mode": "latest-offset", "properties.max.partition.fetch.bytes": "1", **start_options})
    expected = [[str(RECORD_COUNT)]]
    script = f"CREATE TEMPORARY TABLE states (id INT) {options}; SELECT COUNT(id) FROM states"
    while True:
        try:
            job_id = cluster.wait_for_nodes().submit_job(script, timeout_seconds=400)
            break
        except RequestRefused as error:
            # Retention can also delete the first record before it is read, which rightly fails.
            if error.body["code"] != "OFFSET_OUT_OF_RANGE":
                return False, expected, error
    cluster.wait_for_job(job_id)
    rows = cluster.call_leader("GET", f"jobs/{job_id}/result")["rows"]
    return rows == expected, expected, rows


run_scenario(check_read_succeeds_during_retention)
