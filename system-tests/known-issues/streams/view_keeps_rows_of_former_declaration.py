"""rollout-5: a materialized view keeps its state when a new declaration gives its input's columns other values, so it differs from its query.

TRIGGER=partition adds PARTITIONED BY for a directory in the table's path. TRIGGER=avro exchanges two columns of Avro records without a schema.
The control run has the final declaration from the start.
"""

import os

from harness.cluster import Cluster
from harness.kafka import KafkaBroker
from harness.scenario import run_scenario
from harness.tables import EventDirectory


def create_directory_input(environment):
    """Returns the former declaration, the final one, and a function that adds a row."""
    events = EventDirectory(environment, "depot=1")
    return (f"(depot INT, cents INT) {events.options}", f"(depot INT, cents INT) PARTITIONED BY (depot) {events.options}",
            lambda cents: events.write_events({"cents": cents}))


def create_avro_input(environment):
    kafka = KafkaBroker(environment)
    kafka.create_topic("scans")
    producer, options = kafka.create_producer(), kafka.format_options("scans", {"format": "avro"})

    def add_row(cents):
        # Avro encodes an integer below 64 as twice its value.
        producer.produce("scans", bytes([2 * 1, 2 * cents]))
        producer.flush(60)

    return f"(cents INT NOT NULL, depot INT NOT NULL) {options}", f"(depot INT NOT NULL, cents INT NOT NULL) {options}", add_row


def check_behavior(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    create_input = {"partition": create_directory_input, "avro": create_avro_input}[os.environ.get("TRIGGER", "partition")]
    former_declaration, declaration, add_row = create_input(environment)
    add_row(50)
    cluster.run_job(f"CREATE SCHEMA billing; CREATE TABLE billing.scans {declaration if is_control else former_declaration}")
    cluster.run_job("""SET 'parallelism.default' = '1';
        CREATE MATERIALIZED VIEW billing.totals AS SELECT depot, SUM(cents) AS cents FROM billing.scans GROUP BY depot""")
    cluster.run_job(f"CREATE OR REPLACE TABLE billing.scans {declaration}")
    add_row(20)
    if cluster.is_refused("REFRESH MATERIALIZED VIEW billing.totals"):
        cluster.run_job("REFRESH MATERIALIZED VIEW billing.totals FULL")
    rows = cluster.query_rows("SELECT * FROM billing.totals ORDER BY depot")
    return rows == [["1", "70"]], [["1", "70"]], rows


run_scenario(check_behavior)
