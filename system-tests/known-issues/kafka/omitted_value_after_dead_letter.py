"""inputs-4: a Debezium update that omits a large value gets an outdated one if the key's preceding update was a dead letter.

The events are those of PostgreSQL for valid_to = 'infinity'. --control uses a finite timestamp.
"""

import json

from harness.cluster import Cluster
from harness.kafka import KafkaBroker
from harness.scenario import run_scenario

TOPIC = "contracts"
INFINITE_MICROS = 2**63 - 1


def check_row_has_no_outdated_value(environment, is_control):
    cluster, kafka = Cluster(environment), KafkaBroker(environment)
    kafka.create_topic(TOPIC)
    producer = kafka.create_producer()
    changes = [("c", 100, 0, "old terms"), ("u", 200, 0 if is_control else INFINITE_MICROS, "new terms"), ("u", 300, 0, "__debezium_unavailable_value")]
    for operation, cents, valid_to_micros, terms in changes:
        row = {"id": 1, "cents": cents, "valid_to": valid_to_micros, "terms": terms}
        source = {"lsn": cents, "txId": cents, "sequence": f'["{cents - 1}","{cents}"]', "ts_ms": cents * 1000}
        producer.produce(TOPIC, json.dumps({"before": None, "after": row, "op": operation, "source": source}), json.dumps({"id": 1}))
    producer.flush()
    options = kafka.format_options(TOPIC, {"format": "debezium-json", "debezium-json.timestamp-unit": "us"})
    cluster.wait_for_nodes().run_job(f"""CREATE SCHEMA erp;
        CREATE TABLE erp.contracts (id INT PRIMARY KEY NOT ENFORCED, cents INT, valid_to TIMESTAMP, terms VARCHAR) {options}""")
    expected = "300 cents with the new terms, the first row and two dead letters, or a failure"
    if cluster.is_refused("""SET 'stream.dead-letter-table' = 'erp.dead_letters'; CREATE TABLE IF NOT EXISTS erp.dead_letters;
            CREATE MATERIALIZED VIEW erp.copies AS SELECT * FROM erp.contracts"""):
        return not is_control, expected, "a failure"
    rows = cluster.query_rows("SELECT cents, terms FROM erp.copies")
    dead_letter_count = len(cluster.query_rows("SELECT reason FROM erp.dead_letters"))
    is_correct = rows == [["300", "new terms"]] or (rows == [["100", "old terms"]] and dead_letter_count == 2)
    return is_correct, expected, f"{rows} and {dead_letter_count} dead letters"


run_scenario(check_row_has_no_outdated_value)
