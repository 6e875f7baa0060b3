"""topics-1: a dead letter of a Debezium topic is tracked by its record key, which several rows can share.

The record key is customer_id, as with the connector's message.key.columns. --control uses the primary key.
"""

import json

from harness.cluster import Cluster
from harness.kafka import KafkaBroker
from harness.scenario import Environment, run_scenario

TOPIC = "contracts"
INFINITE_MICROS = 2**63 - 1
PLACEHOLDER = "__debezium_unavailable_value"

# The operation, customer_id, id, valid_to and terms. Each change's position is also its value of cents.
CHANGES = [
    ("c", 7, 1, 0, "terms 1"),
    ("c", 7, 2, 0, "terms 2"),
    ("u", 7, 1, INFINITE_MICROS, "new terms 1"),
    ("u", 7, 2, 0, PLACEHOLDER),
    ("c", 8, 3, 0, "terms 3"),
    ("u", 8, 3, INFINITE_MICROS, "new terms 3"),
    ("c", 8, 4, 0, "terms 4"),
    ("u", 8, 3, 0, PLACEHOLDER),
]


def check_dead_letter_affects_only_its_row(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    cluster, kafka = Cluster(environment), KafkaBroker(environment)
    kafka.create_topic(TOPIC)
    producer = kafka.create_producer()
    for position, (operation, customer_id, contract_id, valid_to_micros, terms) in enumerate(CHANGES, 1):
        row = {"id": contract_id, "customer_id": customer_id, "cents": position, "valid_to": valid_to_micros, "terms": terms}
        source = {"lsn": position * 10, "txId": position, "sequence": f'["{position * 10 - 1}","{position * 10}"]', "ts_ms": position * 1000}
        key = {"id": contract_id} if is_control else {"customer_id": customer_id}
        producer.produce(TOPIC, json.dumps({"before": None, "after": row, "op": operation, "source": source}), json.dumps(key))
    producer.flush()
    options = kafka.format_options(
        TOPIC, {"format": "debezium-json", "debezium-json.timestamp-unit": "us", "debezium-json.tombstones": "ignore"})
    cluster.wait_for_nodes().run_job(f"""CREATE SCHEMA erp;
        CREATE TABLE erp.contracts (id INT PRIMARY KEY NOT ENFORCED, cents INT, valid_to TIMESTAMP, terms VARCHAR) {options}""")
    cluster.run_job("""SET 'stream.dead-letter-table' = 'erp.dead_letters'; CREATE TABLE IF NOT EXISTS erp.dead_letters;
        CREATE MATERIALIZED VIEW erp.copies AS SELECT * FROM erp.contracts""")
    rows = cluster.query_rows("SELECT id, cents, terms FROM erp.copies WHERE id IN (2, 3) ORDER BY id")
    expected = [["2", "4", "terms 2"], ["3", "5", "terms 3"]]
    return rows == expected, expected, rows


run_scenario(check_dead_letter_affects_only_its_row)
