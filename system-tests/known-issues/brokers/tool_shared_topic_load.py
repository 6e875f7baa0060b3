"""Stream and batch writers share one topic, while queries check that each commit is whole."""

import os
import random
import time
import collections
from concurrent.futures import ThreadPoolExecutor
from cluster_support import Cluster, EventDirectory, HarnessError, WRITE_TXN_MARKERS, describe_job, run_scenario
from kafka_cluster import KafkaCluster


def check_behavior(environment, is_control):
    cluster, kafka = (
        Cluster(environment, worker_count=2, slot_count=6),
        KafkaCluster(environment, 2, transaction_version=os.environ.get("TV")),
    )
    kafka.create_internal_topics([[1]] * 3)
    kafka.create_topic("charges", [[1], [2], [1], [2]])
    events = EventDirectory(environment)
    sink = f"CREATE TABLE charges (g BIGINT, id BIGINT) {kafka.format_options('charges')};"
    stream_id = cluster.wait_for_nodes().submit_job(
        f"CREATE TABLE events (g BIGINT) {events.options}; {sink} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '4096'); INSERT INTO charges SELECT g, id FROM events JOIN numbers ON g * 0 = id / 5000 - id / 5000",
        options={"parallelism.default": "1", "execution.checkpointing.interval": "500 ms"},
    )
    kafka.broker_proxies[2].filter_request = lambda api_key, frame: (
        api_key != WRITE_TXN_MARKERS or not time.sleep(random.choice([0, 0, 0.3, 1.5]))
    )
    deadline, confirmed, problems, counts = time.monotonic() + 150, set(), [], collections.Counter()

    def repeat_action(action):
        while time.monotonic() < deadline:
            try:
                action()
                counts[action.__name__] += 1
            except HarnessError as error:
                counts[str(error)[:250]] += 1
                time.sleep(1)

    def write_event():
        events.write_events({"g": -events.file_count - 1})
        time.sleep(2)

    def write_batch():
        group = random.randrange(1 << 40)
        cluster.run_job(
            f"{sink} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '4096'); INSERT INTO charges SELECT {group}, id FROM numbers"
        )
        confirmed.add(group)

    def run_query():
        expected = set(confirmed)
        rows = {
            int(g): int(n)
            for g, n in cluster.query_rows(
                f"CREATE TABLE charges (g BIGINT) {kafka.format_bounded_options('charges')}; SELECT g, COUNT(*) FROM charges GROUP BY g"
            )
        }
        problems.extend([(g, n) for g, n in rows.items() if n != 4096] + [("missing", g) for g in expected - set(rows)])
        confirmed.update(rows)

    def inject_fault():
        time.sleep(20)
        node = random.choice(["w0", "w1", "m0"])
        cluster.kill_node(node)
        cluster.start_node(node)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(repeat_action, [write_event, write_batch, run_query, run_query, inject_fault]))
    time.sleep(15)
    run_query()
    return (
        not problems,
        "whole commits",
        f"{problems[:10]} {counts} stream groups {sum(g < 0 for g in confirmed)} {describe_job(cluster.get_job(stream_id))}",
    )


run_scenario(check_behavior)
