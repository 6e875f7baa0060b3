"""After `job resolve`, a topic keeps half of a transaction that Kafka has committed.

Broker 2 stops before the EndTxn request, and restarts after `job resolve`. Between these, TRIGGER=writer (default) sends an event to a stream
job that also writes the topic, TRIGGER=delay waits for 90 s, and TRIGGER=master restarts the master. The control does none of these.
"""

import os
import signal
import threading
import time

from cluster_support import Cluster, EventDirectory, describe_job, run_scenario, wait_until
from kafka_cluster import END_TXN, PRODUCE, KafkaCluster

ROW_COUNT = 2048
TRIGGER = os.environ.get("TRIGGER", "writer")


def check_behavior(environment, is_control):
    cluster, kafka, has_produced = Cluster(environment), KafkaCluster(environment, 2), threading.Event()
    kafka.create_internal_topics([[1]] * 3)
    kafka.create_topic("charges", [[1], [2]])
    if TRIGGER == "writer":
        events = EventDirectory(environment)
        events.write_events({"id": -2})
        cluster.wait_for_nodes().submit_job(f"""CREATE TABLE events (id BIGINT) {events.options};
            CREATE TABLE charges (id BIGINT) {kafka.format_options('charges')}; INSERT INTO charges SELECT id FROM events""",
                                            options={"parallelism.default": "1"})
        wait_until(lambda: kafka.read_values("charges"), "the stream job's first commit")

    def stop_broker(api_key, frame):
        if api_key == END_TXN and has_produced.is_set():
            kafka.client_proxies[1].reset_filters()
            kafka.stop_node(2, signal.SIGTERM)
        return True

    kafka.client_proxies[2].filter_request = lambda api_key, frame: api_key != PRODUCE or not has_produced.set()
    kafka.client_proxies[1].filter_request = stop_broker
    job_id = cluster.wait_for_nodes().submit_job(f"""CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '{ROW_COUNT}');
        CREATE TABLE charges (id BIGINT) {kafka.format_options('charges')}; INSERT INTO charges SELECT id FROM numbers""")
    wait_until(lambda: "is being retried" in str(cluster.get_job(job_id)["waitCauses"]), "a failed attempt")
    print(describe_job(cluster.get_job(job_id)))
    cluster.call_leader("POST", f"jobs/{job_id}/resolve")
    trigger = None if is_control else TRIGGER
    if trigger == "writer":
        events.write_events({"id": -3})
        time.sleep(20)
    elif trigger == "delay":
        time.sleep(90)
    elif trigger == "master":
        cluster.kill_node("m0")
        cluster.start_node("m0")
        cluster.wait_for_nodes()
    kafka.start_node(2)
    kafka.wait_for_brokers()
    job, producer = cluster.wait_for_job(job_id), kafka.create_producer()
    producer.produce("charges", '{"id": -1}', partition=1)
    producer.flush(30)
    wait_until(lambda: {"id": -1} in kafka.read_values("charges"), "the end of the transaction in partition 1", 180)
    row_count = sum(value["id"] >= 0 for value in kafka.read_values("charges"))
    return row_count in (0, ROW_COUNT), f"0 or {ROW_COUNT} records", f"{row_count} records, {describe_job(job)}"


run_scenario(check_behavior)
