"""Without a fault, two scans of one compacted topic in one job end at different commits.

A stream job upserts entry counts. Each query subtracts the totals of two scans. QUERY_NAMES selects the queries. The control scans one declaration through a view.
"""

import collections
import os
import random
import threading

from cluster_support import Cluster, EventDirectory, HarnessError, format_delta_options, read_delta_rows, run_scenario, wait_until
from kafka_cluster import KafkaCluster

PARTITION_COUNT = 6
QUERY_NAMES = os.environ.get("QUERY_NAMES", "table view expression declarations statements").split()
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 5))


def format_total(table_name, condition="TRUE"):
    return f"(SELECT SUM(n) FROM (SELECT MAX(entry_count) AS n FROM {table_name} WHERE {condition} GROUP BY account))"


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment, slot_count=int(os.environ.get("SLOT_COUNT", 3))), EventDirectory(environment)
    kafka = KafkaCluster(environment, 1, ["log.cleaner.backoff.ms=1000"])
    kafka.create_topic("balances", [[1]] * PARTITION_COUNT, {"cleanup.policy": os.environ.get("CLEANUP_POLICY", "compact"), "segment.ms": "1000"})
    columns = "account BIGINT, entry_count BIGINT"
    cluster.wait_for_nodes().submit_job(f"""CREATE TABLE events (account BIGINT) {events.options};
        CREATE TABLE balances ({columns}, PRIMARY KEY (account) NOT ENFORCED) {kafka.format_options('balances')};
        INSERT INTO balances SELECT account, COUNT(*) FROM events GROUP BY account""",
                                        options={"parallelism.default": "1", "execution.checkpointing.interval": "500 ms"})
    is_finished = threading.Event()

    def send_events():
        while not is_finished.wait(0.2):
            events.write_events(*({"account": random.randrange(random.choice([60, 1 << 40]))} for _ in range(20)))

    threading.Thread(target=send_events, daemon=True).start()
    wait_until(lambda: kafka.read_values("balances"), "the first commit")
    definition = f"({columns}) {kafka.format_bounded_options('balances')};"
    declaration = f"CREATE TABLE balances {definition}"
    difference = f"SELECT {format_total('latest')} - {format_total('latest', 'account >= 0')}"
    queries = {"table": f"SELECT {format_total('balances')} - {format_total('balances', 'account >= 0')}",
               "view": f"CREATE VIEW latest AS SELECT * FROM balances; {difference}",
               "expression": f"WITH latest AS (SELECT * FROM balances WHERE entry_count > 0) {difference}",
               "declarations": f"CREATE TABLE latest {definition} SELECT {format_total('balances')} - {format_total('latest', 'account >= 0')}"}

    def compute_difference(name, index):
        if name != "statements":
            return int(cluster.query_rows(declaration + queries[name])[0][0])
        table_names = [f"first_{index}", f"second_{index}"]
        cluster.run_job(declaration + "".join(
            f"CREATE TABLE {table_name} {format_delta_options(table_name)} AS SELECT {format_total('balances', condition)} AS total;"
            for table_name, condition in zip(table_names, ["TRUE", "account >= 0"])))
        first, second = (read_delta_rows(environment.directory / table_name)[0]["total"] for table_name in table_names)
        return int(first - second)

    results = collections.defaultdict(list)
    for index in range(ROUND_COUNT):
        for name in ["view"] if is_control else QUERY_NAMES:
            try:
                results[name].append(compute_difference(name, index))
            except HarnessError as error:
                results[name].append("INPUT_CHANGED" if "compaction has removed" in str(error) else str(error))
            print(name, results[name][-1], flush=True)
    is_finished.set()
    return (not any(isinstance(result, int) and result for values in results.values() for result in values),
            "a difference of 0, or a failed job", dict(results))


run_scenario(check_behavior)
