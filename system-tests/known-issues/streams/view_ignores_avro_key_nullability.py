"""throttles-1: a materialized view keeps its state when a field of an Avro record key becomes nullable, which shifts the fields after it.

The control run has the final declaration from the start.
"""

from harness.cluster import Cluster
from harness.kafka import KafkaBroker
from harness.scenario import Environment, run_scenario

KEY_OPTIONS = {"key.format": "avro", "key.fields": "route;depot;lane", "value.fields-include": "EXCEPT_KEY"}


def check_view_equals_query(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    cluster, kafka = Cluster(environment), KafkaBroker(environment)
    kafka.create_topic("scans")
    producer, options = kafka.create_producer(), kafka.format_options("scans", KEY_OPTIONS)
    former_columns = "(route INT NOT NULL, depot INT NOT NULL, lane INT, cents INT)"
    columns = "(route INT, depot INT NOT NULL, lane INT NOT NULL, cents INT)"

    def add_row() -> None:
        # The union's branch 1, route 2, depot 1 and lane 3. Avro encodes an integer below 64 as twice its value.
        producer.produce("scans", '{"cents": 50}', bytes([2, 4, 2, 6]))
        producer.flush(60)

    add_row()
    cluster.wait_for_nodes().run_job(f"CREATE SCHEMA billing; CREATE TABLE billing.scans {columns if is_control else former_columns} {options}")
    cluster.run_job("""SET 'parallelism.default' = '1';
        CREATE MATERIALIZED VIEW billing.totals AS SELECT depot, SUM(cents) AS cents FROM billing.scans GROUP BY depot""")
    cluster.run_job(f"CREATE OR REPLACE TABLE billing.scans {columns} {options}")
    add_row()
    if cluster.is_refused("REFRESH MATERIALIZED VIEW billing.totals"):
        cluster.run_job("REFRESH MATERIALIZED VIEW billing.totals FULL")
    rows = cluster.query_rows("SELECT * FROM billing.totals ORDER BY depot")
    return rows == [["1", "100"]], [["1", "100"]], rows


run_scenario(check_view_equals_query)
