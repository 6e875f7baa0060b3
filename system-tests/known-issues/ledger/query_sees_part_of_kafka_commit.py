"""A Keelson query of one Kafka topic returns a part of a batch job's commit.

TRIGGER=delay (default) delays the WriteTxnMarkers requests to broker 2 by 3 s. TRIGGER=restart restarts broker 2 during the commit.
TRIGGER=none injects no fault, and repeats commits and queries for up to 120 s. The control queries only between commits.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import Cluster, run_scenario
from kafka_cluster import END_TXN, PRODUCE, WRITE_TXN_MARKERS, KafkaCluster

PARTITION_COUNT = 6
ROW_COUNT = PARTITION_COUNT * 1024
TRIGGER = os.environ.get("TRIGGER", "delay")


def check_behavior(environment, is_control):
    cluster, kafka = Cluster(environment), KafkaCluster(environment, 2)
    kafka.create_internal_topics([[1]] * 3)
    kafka.create_topic("charges", [[1 + index % 2] for index in range(PARTITION_COUNT)])
    write_script = f"""CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '{ROW_COUNT}');
        CREATE TABLE charges (id BIGINT) {kafka.format_options('charges')}; INSERT INTO charges SELECT id FROM numbers"""
    query = f"CREATE TABLE charges (id BIGINT) {kafka.format_bounded_options('charges')}; SELECT COUNT(*) FROM charges"
    row_counts, is_finished, has_produced = [], threading.Event(), threading.Event()

    def run_query():
        row_counts.append(int(cluster.query_rows(query)[0][0]))

    def repeat_query():
        while not is_finished.is_set():
            run_query()

    def list_partial_counts():
        return [row_count for row_count in row_counts if row_count % ROW_COUNT]

    def restart_broker(api_key, frame):
        if api_key == END_TXN and has_produced.is_set():
            kafka.client_proxies[1].reset_filters()
            kafka.stop_node(2, signal.SIGTERM)
            kafka.start_node(2)
        return True

    cluster.wait_for_nodes().run_job(write_script)
    run_query()
    if TRIGGER == "delay":
        kafka.broker_proxies[2].filter_request = lambda api_key, frame: api_key != WRITE_TXN_MARKERS or not time.sleep(3)
    elif TRIGGER == "restart":
        kafka.client_proxies[2].filter_request = lambda api_key, frame: api_key != PRODUCE or not has_produced.set()
        kafka.client_proxies[1].filter_request = restart_broker
    deadline, commit_count = time.monotonic() + (120 if TRIGGER == "none" else 0), 0
    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(repeat_query) for _ in range(0 if is_control else 3)]
        try:
            while commit_count == 0 or (time.monotonic() < deadline and not list_partial_counts()):
                cluster.run_job(write_script)
                commit_count += 1
                run_query()
        finally:
            is_finished.set()
        for reader in readers:
            reader.result()
    return (not list_partial_counts(), f"every COUNT(*) is a multiple of {ROW_COUNT}",
            f"{len(list_partial_counts())} of {len(row_counts)} queries beside {commit_count} commits returned another count: {sorted(set(list_partial_counts()))}")


run_scenario(check_behavior)
