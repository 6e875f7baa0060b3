"""A running stream keeps fetching from a fenced broker, so its partition becomes idle and the punctual events become late.

Broker 3 of three loses its connection to the Kafka controller for 90 s. The topic has three replicas and min.insync.replicas=2, and
accepts one event per partition and second, with the current time. Each partition has its own reader, and only some readers are affected.
The control kills broker 3 instead.
"""

import datetime
import json
import time

from confluent_kafka import Producer

from cluster_support import HOST, Cluster, HarnessError, describe_job, format_delta_options, read_delta_rows, run_scenario, wait_until
from kafka_cluster import KafkaCluster

REPLICA_ASSIGNMENT = [[1, 2, 3], [2, 3, 1]] + [[3, 1, 2]] * 10
FAULT_SECONDS = 90


def check_behavior(environment, is_control):
    cluster, kafka = Cluster(environment, slot_count=12, worker_memory="1g"), KafkaCluster(environment, 3)
    kafka.create_topic("events", REPLICA_ASSIGNMENT)
    job_id = cluster.wait_for_nodes().submit_job(f"""
        SET 'stream.dead-letter-table' = 'dead_letters'; CREATE TABLE dead_letters {format_delta_options('dead_letters')};
        CREATE TABLE events (t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '5' SECOND) {kafka.format_options('events')};
        CREATE TABLE totals (window_start TIMESTAMP(3), event_count BIGINT) {format_delta_options('totals')};
        INSERT INTO totals SELECT window_start, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '2' SECOND)) GROUP BY window_start""",
        options={"parallelism.default": str(len(REPLICA_ASSIGNMENT))})
    delivery_errors = []

    def send_events(duration_seconds):
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            producer = Producer(kafka.client_options | {"bootstrap.servers": f"{HOST}:{kafka.client_proxies[1].port}", "acks": "all"})
            for partition in range(len(REPLICA_ASSIGNMENT)):
                producer.produce("events", json.dumps({"t": datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")}),
                                 partition=partition, on_delivery=lambda error, message: delivery_errors.append(error))
            if producer.flush(30) or any(delivery_errors):
                raise HarnessError("Kafka has not acknowledged the events within 30 s")
            time.sleep(1)

    send_events(10)
    wait_until(lambda: cluster.get_job(job_id)["stream"]["eventCount"] == len(delivery_errors), "the first events")
    if is_control:
        kafka.stop_node(3)
    else:
        kafka.disconnected_broker_ids.add(3)
    kafka.wait_for_fencing(3)
    send_events(FAULT_SECONDS - 10)
    job = cluster.get_job(job_id)
    print(f"{len(delivery_errors)} acknowledged events; status {job['stream']}, wait causes {job['waitCauses']}")
    kafka.disconnected_broker_ids.clear()
    send_events(15)
    dead_letters = read_delta_rows(environment.directory / "dead_letters")
    return (not dead_letters, "no late event",
            f"{len(dead_letters)} dead letters {[row['reason'] for row in dead_letters[:1]]}, {describe_job(cluster.get_job(job_id))}")


run_scenario(check_behavior)
