"""packs-1: after over 512 Debezium dead letters in a partition, repaired rows reject each update that omits a large value.

Every rejected row is repaired by an update with all its values. --control has 200 rows instead of 1,000.
"""

import json

from harness.cluster import Cluster
from harness.kafka import KafkaBroker
from harness.scenario import Environment, run_scenario

TOPIC = "contracts"
INFINITE_MICROS = 2**63 - 1
PLACEHOLDER = "__debezium_unavailable_value"


def check_repaired_rows_accept_updates(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    row_count = 200 if is_control else 1000
    cluster, kafka = Cluster(environment), KafkaBroker(environment)
    kafka.create_topic(TOPIC)
    producer = kafka.create_producer()
    changes = [("c", INFINITE_MICROS, "first terms"), ("u", 0, "second terms"), ("u", 0, PLACEHOLDER)]
    for cents, (operation, valid_to_micros, terms) in enumerate(changes, 1):
        for row_id in range(row_count):
            position = cents * row_count + row_id
            row = {"id": row_id, "cents": cents, "valid_to": valid_to_micros, "terms": terms}
            source = {"lsn": position * 10, "txId": position, "sequence": f'["{position * 10 - 1}","{position * 10}"]', "ts_ms": position}
            producer.produce(TOPIC, json.dumps({"before": None, "after": row, "op": operation, "source": source}), json.dumps({"id": row_id}))
    producer.flush(60)
    options = kafka.format_options(TOPIC, {"format": "debezium-json", "debezium-json.timestamp-unit": "us"})
    cluster.wait_for_nodes().run_job(f"""CREATE SCHEMA erp;
        CREATE TABLE erp.contracts (id INT PRIMARY KEY NOT ENFORCED, cents INT, valid_to TIMESTAMP, terms VARCHAR) {options}""")
    cluster.run_job("""SET 'stream.dead-letter-table' = 'erp.dead_letters'; CREATE TABLE IF NOT EXISTS erp.dead_letters;
        CREATE MATERIALIZED VIEW erp.copies AS SELECT * FROM erp.contracts""")
    rows = cluster.query_rows("SELECT cents, terms, COUNT(*) FROM erp.copies GROUP BY cents, terms ORDER BY cents")
    expected_rows = [["3", "second terms", str(row_count)]]
    return rows == expected_rows, expected_rows, rows


run_scenario(check_repaired_rows_accept_updates)
