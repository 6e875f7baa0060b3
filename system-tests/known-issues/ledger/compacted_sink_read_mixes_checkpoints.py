"""Without a fault, a query of a stream's compacted Kafka sink returns keys of different checkpoints.

Each event moves 1 cent from one account to another, so the balances of every checkpoint sum to 0. The query sums the latest record of
each key, and compares the topic's event count with that of the job's Delta sink. The control's topic is not compacted.
"""

import random
import threading
import time

from cluster_support import Cluster, EventDirectory, format_delta_options, run_scenario, wait_until
from kafka_cluster import KafkaCluster

ACCOUNT_COUNT = 60
PARTITION_COUNT = 12


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment, slot_count=6), EventDirectory(environment)
    kafka = KafkaCluster(environment, 1, ["log.cleaner.backoff.ms=1000"])
    kafka.create_topic("balances", [[1]] * PARTITION_COUNT, {"cleanup.policy": "delete" if is_control else "compact", "segment.ms": "5000"})
    columns = "account BIGINT, entry_count BIGINT, cents BIGINT"
    cluster.wait_for_nodes().submit_job(f"""CREATE TABLE events (payer BIGINT, payee BIGINT) {events.options};
        CREATE TABLE balances ({columns}, PRIMARY KEY (account) NOT ENFORCED) {kafka.format_options('balances')};
        CREATE TABLE archive ({columns}, PRIMARY KEY (account) NOT ENFORCED) {format_delta_options('archive')};
        CREATE VIEW totals AS SELECT account, COUNT(*) AS entry_count, SUM(cents) AS cents
          FROM (SELECT payer AS account, -1 AS cents FROM events UNION ALL SELECT payee, 1 FROM events) GROUP BY account;
        INSERT INTO balances SELECT * FROM totals; INSERT INTO archive SELECT * FROM totals""",
                                        options={"parallelism.default": "2", "execution.checkpointing.interval": "500 ms"})
    is_finished = threading.Event()

    def send_events():
        while not is_finished.wait(0.2):
            events.write_events(*({"payer": random.randrange(ACCOUNT_COUNT), "payee": random.randrange(ACCOUNT_COUNT)} for _ in range(50)))

    threading.Thread(target=send_events, daemon=True).start()
    wait_until(lambda: kafka.read_values("balances"), "the first commit")
    query = f"""CREATE TABLE balances ({columns}) {kafka.format_bounded_options('balances')};
        CREATE TABLE archive {format_delta_options('archive')};
        SELECT SUM(cents), SUM(entry_count) - (SELECT SUM(entry_count) FROM archive)
        FROM (SELECT MAX_BY(cents, entry_count) AS cents, MAX(entry_count) AS entry_count FROM balances GROUP BY account)"""
    results, deadline = [], time.monotonic() + 90
    while time.monotonic() < deadline and len(results) < 30:
        results.append(tuple(map(int, cluster.query_rows(query)[0])))
    is_finished.set()
    print(len(kafka.read_values("balances")), "records in the topic")
    wrong_results = [result for result in results if result != (0, 0)]
    return (not wrong_results, "a balance sum of 0 and equal entry counts in every query",
            f"of {len(results)} queries, {sum(result[0] != 0 for result in results)} have another sum and "
            f"{sum(result[1] != 0 for result in results)} have unequal counts, such as {wrong_results[:3]}")


run_scenario(check_behavior)
