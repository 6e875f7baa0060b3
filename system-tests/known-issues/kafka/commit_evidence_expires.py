"""K4: the operator must state a commit's outcome if Kafka deletes its marker and its records before the job has confirmed it.

An invalid file makes the confirmation fail until the worker is killed. Deleting the group and the records replaces their retention.
The control run keeps the records.
"""

from confluent_kafka import OFFSET_END, TopicPartition
from confluent_kafka.admin import AdminClient

from harness.cluster import Cluster
from harness.kafka import KafkaBroker
from harness.scenario import run_scenario, wait_until
from harness.tables import EventDirectory


def check_behavior(environment, is_control):
    kafka, cluster, events = KafkaBroker(environment), Cluster(environment).wait_for_nodes(), EventDirectory(environment)
    kafka.create_topic("copies")
    admin, consumer = AdminClient(kafka.client_options), kafka.create_consumer("copies")

    def has_new_record():
        return any(not message.error() for message in consumer.consume(10, 0.1))

    events.write_events({"id": 1})
    job_id = cluster.submit_job(f"""CREATE TABLE events (id INT) {events.options};
        CREATE TABLE copies (id INT) {kafka.format_options('copies')}; INSERT INTO copies SELECT id FROM events""")
    wait_until(has_new_record, "commit 1")
    checkpoint_id = cluster.get_job(job_id)["stream"]["checkpointId"]
    wait_until(lambda: cluster.get_job(job_id)["stream"]["checkpointId"] > checkpoint_id + 2, "the confirmation of commit 1")
    invalid_path = next(cluster.storage.glob("kafka-topics-v1/*")) / "hanging/invalid"
    invalid_path.parent.mkdir(exist_ok=True)
    invalid_path.write_bytes(b"\xff")
    events.write_events({"id": 2})
    wait_until(has_new_record, "commit 2")
    worker_id = next(node_id for node_id in cluster.nodes if node_id not in cluster.master_ids)
    cluster.kill_node(worker_id)
    invalid_path.unlink()
    group = "keelson-v1-copies-stream"
    admin.delete_consumer_groups([group])[group].result(60)
    if not is_control:
        for deletion in admin.delete_records([TopicPartition("copies", 0, OFFSET_END)]).values():
            deletion.result(60)
    events.write_events({"id": 3})
    cluster.start_node(worker_id)

    def asks_operator():
        return "sink.last-applied-commit" in str(cluster.get_job(job_id))

    wait_until(lambda: asks_operator() or has_new_record(), "commit 3 or an error")
    return not asks_operator(), "commit 3", "a request for sink.last-applied-commit" if asks_operator() else "commit 3"


run_scenario(check_behavior)
