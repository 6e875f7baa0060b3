"""inputs-6: a sink shows a later record of a partition without an earlier update, which waits because it omits a value.

After a partition is added, account 1 pays 100 cents to account 2. --control sends the large values instead of omitting them.
"""

import json

from deltalake import DeltaTable

from harness.cluster import Cluster
from harness.kafka import KafkaBroker
from harness.scenario import run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, format_delta_options, read_delta_rows

TOPIC = "accounts"
PREFIX_RESULTS = [{1: 500}, {1: 500, 2: 500}, {1: 400, 2: 500}, {1: 400, 2: 600}]


def check_versions_are_prefixes(environment, is_control):
    cluster, kafka = Cluster(environment), KafkaBroker(environment)
    kafka.create_topic(TOPIC, 2)
    producer, table_directory = kafka.create_producer(), environment.directory / "copies"

    def send_change(partition, operation, account_id, cents, terms, lsn):
        source = {"lsn": lsn, "txId": lsn, "sequence": f'["{lsn - 1}","{lsn}"]', "ts_ms": lsn * 1000}
        event = {"before": None, "after": {"id": account_id, "cents": cents, "terms": terms}, "op": operation, "source": source}
        producer.produce(TOPIC, json.dumps(event), json.dumps({"id": account_id}), partition)
        producer.flush()

    def wait_for_balances(balances):
        wait_until(lambda: {row["id"]: row["cents"] for row in read_delta_rows(table_directory)} == balances, f"the balances {balances}")

    send_change(0, "c", 1, 500, "terms", 10)
    send_change(0, "c", 2, 500, "terms", 20)
    columns = "(id INT PRIMARY KEY NOT ENFORCED, cents INT, terms VARCHAR)"
    job_id = cluster.wait_for_nodes().submit_job(f"""{STREAM_SETTINGS}
        CREATE TABLE accounts {columns} {kafka.format_options(TOPIC, {"format": "debezium-json"})};
        CREATE TABLE copies {columns} {format_delta_options(table_directory)}; INSERT INTO copies SELECT * FROM accounts""")
    wait_for_balances(PREFIX_RESULTS[1])
    send_change(1, "u", 1, 400, "terms" if is_control else "__debezium_unavailable_value", 30)
    send_change(1, "u", 2, 600, "terms", 40)
    wait_for_balances(PREFIX_RESULTS[-1])
    cluster.stop_job(job_id)
    results = [{row["id"]: row["cents"] for row in DeltaTable(table_directory, version=version).to_pyarrow_table().to_pylist()}
               for version in range(DeltaTable(table_directory).version() + 1)]
    wrong_results = [result for result in results if result and result not in PREFIX_RESULTS]
    return not wrong_results, "only results over a prefix of each partition", f"the other results {wrong_results}"


run_scenario(check_versions_are_prefixes)
