"""throttles-2: a read of a compacted topic from its earliest offset is refused if records are deleted before the copy reaches them.

A pause of the worker extends the time between the plan and the first fetch. --control deletes the records before the submission.
"""

import json
import signal
import threading

from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient
from harness.cluster import Cluster, RequestRefused
from harness.kafka import KafkaBroker
from harness.scenario import Environment, run_scenario

TOPIC = "depots"
PAUSE_SECONDS = 1


def check_read_omits_deleted_records(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    cluster, kafka = Cluster(environment), KafkaBroker(environment, "log.cleanup.policy=compact,delete")
    kafka.create_topic(TOPIC)
    producer, admin = kafka.create_producer(), AdminClient(kafka.client_options)
    for depot_id in range(10):
        producer.produce(TOPIC, json.dumps({"id": depot_id}), str(depot_id))
    producer.flush(60)
    options = kafka.format_options(TOPIC, {"scan.bounded.mode": "latest-offset"})
    script = f"CREATE TABLE depots (id INT PRIMARY KEY NOT ENFORCED) {options}; SELECT MAX(id) FROM depots"
    cluster.wait_for_nodes().run_job(script)

    def delete_records() -> None:
        for future in admin.delete_records([TopicPartition(TOPIC, 0, 5)]).values():
            future.result(60)

    def resume_worker() -> None:
        delete_records()
        cluster.signal_node("w0", signal.SIGCONT)

    if is_control:
        delete_records()
    cluster.signal_node("w0", signal.SIGSTOP)
    threading.Timer(PAUSE_SECONDS, resume_worker).start()
    try:
        rows = cluster.query_rows(script)
    except RequestRefused as refusal:
        return False, [["9"]], refusal.body
    return rows == [["9"]], [["9"]], rows


run_scenario(check_read_omits_deleted_records)
