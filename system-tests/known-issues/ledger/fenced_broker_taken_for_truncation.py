"""A stream task that starts while a fenced broker still answers clients reports a truncation that has not happened.

Broker 3 of three loses its connection to the Kafka controller, which elects another leader. The topic has three replicas and
min.insync.replicas=2, and loses no record. The script then stops and resumes the job up to 25 times. ON_DATA_LOSS is the value of
`scan.on-data-loss`: with `fail` (default) the job fails, and with `skip` it reads events twice. The control kills broker 3 instead.
"""

import json
import os

from confluent_kafka import Producer

from cluster_support import HOST, Cluster, HarnessError, describe_job, format_delta_options, poll_until, read_delta_rows, run_scenario, wait_until
from kafka_cluster import KafkaCluster

PARTITION_COUNT = 4
ON_DATA_LOSS = os.environ.get("ON_DATA_LOSS", "fail")


def check_behavior(environment, is_control):
    cluster, kafka = Cluster(environment), KafkaCluster(environment, 3)
    kafka.create_topic("events", [[3, 1, 2]] * PARTITION_COUNT)
    script = f"""SET 'stream.dead-letter-table' = 'dead_letters'; CREATE TABLE dead_letters {format_delta_options('dead_letters')};
        CREATE TABLE events (id BIGINT) {kafka.format_options('events', {'scan.on-data-loss': ON_DATA_LOSS})};
        CREATE TABLE charges (id BIGINT) {format_delta_options('charges')}; INSERT INTO charges SELECT id FROM events"""
    sent_ids = []

    def send_events():
        producer = Producer(kafka.client_options | {"bootstrap.servers": f"{HOST}:{kafka.client_proxies[1].port}", "acks": "all", "retries": 0})
        for partition in range(PARTITION_COUNT):
            producer.produce("events", json.dumps({"id": len(sent_ids)}), partition=partition, on_delivery=check_delivery)
            sent_ids.append(len(sent_ids))
        if producer.flush(30):
            raise HarnessError("Kafka has not acknowledged the events within 30 s")

    def check_delivery(error, message):
        if error:
            raise HarnessError(f"Kafka has refused an event: {error}")

    def read_ids():
        return sorted(row["id"] for row in read_delta_rows(environment.directory / "charges"))

    send_events()
    job_id = cluster.wait_for_nodes().submit_job(script)
    wait_until(lambda: read_ids() == sent_ids, "the first commit")
    if is_control:
        kafka.stop_node(3)
    else:
        kafka.disconnected_broker_ids.add(3)
    kafka.wait_for_fencing(3)
    for resume_count in range(1, 26):
        cluster.call_leader("POST", f"jobs/{job_id}/stop")
        if cluster.wait_for_job(job_id)["state"] == "FAILED":
            break
        send_events()
        job_id = cluster.submit_job(script, job_id)
        poll_until(lambda: set(read_ids()) == set(sent_ids), 4, 0.3)
        if len(ids := read_ids()) > len(set(ids)):
            break
    kafka.disconnected_broker_ids.clear()
    poll_until(lambda: set(read_ids()) == set(sent_ids) or cluster.get_job(job_id)["state"] == "FAILED", 60, 0.5)
    job, ids = cluster.get_job(job_id), read_ids()
    dead_letters = read_delta_rows(environment.directory / "dead_letters")
    print(*(row["reason"] for row in dead_letters), sep="\n")
    if not is_control:
        kafka.wait_for_brokers()
    if sorted(value["id"] for value in kafka.read_values("events")) != sent_ids:
        raise HarnessError("the source topic does not have each event once")
    return (job["state"] == "RUNNING" and ids == sent_ids and not dead_letters, f"RUNNING with {len(sent_ids)} rows and no dead letter",
            f"{len(ids)} rows with {len(set(ids))} ids and {len(dead_letters)} dead letters after {resume_count} resumes, {describe_job(job)}")


run_scenario(check_behavior)
