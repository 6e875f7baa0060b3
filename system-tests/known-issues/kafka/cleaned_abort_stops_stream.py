"""publish-4: aborted batches that compaction has removed count as lost input, although the topic has every committed record.

The control run aborts no transaction.
"""

import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

from harness.cluster import Cluster, describe_job
from harness.kafka import KafkaBroker
from harness.scenario import poll_until, run_scenario, wait_until
from harness.tables import format_delta_options, read_delta_rows


def check_behavior(environment, is_control):
    kafka, cluster = KafkaBroker(environment, "log.cleaner.backoff.ms=200"), Cluster(environment).wait_for_nodes()
    admin, sink_path = AdminClient(kafka.client_options), environment.directory / "copies"
    configuration = {"cleanup.policy": "compact", "segment.ms": "500", "min.cleanable.dirty.ratio": "0"}
    admin.create_topics([NewTopic("events", 1, 1, config=configuration)])["events"].result(60)

    def send_event(producer, key):
        producer.produce("events", '{"id": 1}', key=key)
        producer.flush(60)

    send_event(kafka.create_producer(), "first")
    script = f"""CREATE TABLE events (id INT) {kafka.format_options('events')};
        CREATE TABLE copies (id INT) {format_delta_options(sink_path)}; INSERT INTO copies SELECT id FROM events"""
    job_id = cluster.submit_job(script)
    wait_until(lambda: read_delta_rows(sink_path), "the first commit")
    cluster.call_leader("POST", f"jobs/{job_id}/stop")
    cluster.wait_for_job(job_id)
    if not is_control:
        transaction = Producer({**kafka.client_options, "transactional.id": "test"})
        transaction.init_transactions(60)
        transaction.begin_transaction()
        for key in ("aborted-1", "aborted-2"):
            send_event(transaction, key)
        transaction.abort_transaction(60)
    for key in ("second", "third"):
        time.sleep(1)
        send_event(kafka.create_producer(), key)

    def is_cleaned():
        try:
            return not any(b"aborted" in path.read_bytes() for path in environment.directory.glob("**/events-0/*.log"))
        except FileNotFoundError:
            return False

    wait_until(is_cleaned, "the log cleaner")
    job_id = cluster.submit_job(script, resume_job_id=job_id)
    poll_until(lambda: len(read_delta_rows(sink_path)) == 3 or cluster.get_job(job_id)["state"] == "FAILED", 60)
    row_count = len(read_delta_rows(sink_path))
    return row_count == 3, "3 rows", f"{row_count} rows; {describe_job(cluster.get_job(job_id))}"


run_scenario(check_behavior)
