"""throttles-3: after a Debezium dead letter, an update that changes the row's record key gets an outdated large value.

The record key is customer_id, as with the connector's message.key.columns. --control keeps the customer.
"""

import json

from harness.cluster import Cluster
from harness.kafka import KafkaBroker
from harness.scenario import Environment, run_scenario

TOPIC = "contracts"
INFINITE_MICROS = 2**63 - 1
PLACEHOLDER = "__debezium_unavailable_value"


def check_update_after_dead_letter_is_rejected(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    cluster, kafka = Cluster(environment), KafkaBroker(environment)
    kafka.create_topic(TOPIC)
    producer = kafka.create_producer()
    changes = [("c", 7, 0, "first terms"), ("u", 7, INFINITE_MICROS, "second terms"), ("u", 7 if is_control else 8, 0, PLACEHOLDER)]
    for position, (operation, customer_id, valid_to_micros, terms) in enumerate(changes, 1):
        row = {"id": 1, "customer_id": customer_id, "cents": position, "valid_to": valid_to_micros, "terms": terms}
        source = {"lsn": position * 10, "txId": position, "sequence": f'["{position * 10 - 1}","{position * 10}"]', "ts_ms": position * 1000}
        event = {"before": None, "after": row, "op": operation, "source": source}
        producer.produce(TOPIC, json.dumps(event), json.dumps({"customer_id": customer_id}))
    producer.flush(60)
    options = kafka.format_options(
        TOPIC, {"format": "debezium-json", "debezium-json.timestamp-unit": "us", "debezium-json.tombstones": "ignore"})
    cluster.wait_for_nodes().run_job(f"""CREATE SCHEMA erp;
        CREATE TABLE erp.contracts (id INT PRIMARY KEY NOT ENFORCED, cents INT, valid_to TIMESTAMP, terms VARCHAR) {options}""")
    cluster.run_job("""SET 'stream.dead-letter-table' = 'erp.dead_letters'; CREATE TABLE IF NOT EXISTS erp.dead_letters;
        CREATE MATERIALIZED VIEW erp.copies AS SELECT * FROM erp.contracts""")
    rows = cluster.query_rows("SELECT cents, terms FROM erp.copies")
    return rows == [["1", "first terms"]], [["1", "first terms"]], rows


run_scenario(check_update_after_dead_letter_is_rejected)
