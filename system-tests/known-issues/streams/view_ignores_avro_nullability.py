"""digests-2: a materialized view keeps its state when an unread Avro column becomes nullable, which shifts the columns after it.

The control run has the final declaration from the start.
"""

from harness.cluster import Cluster
from harness.kafka import KafkaBroker
from harness.scenario import Environment, run_scenario


def check_view_equals_query(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    cluster, kafka = Cluster(environment), KafkaBroker(environment)
    kafka.create_topic("scans")
    producer, options = kafka.create_producer(), kafka.format_options("scans", {"format": "avro"})
    former_columns = "(route INT NOT NULL, depot INT NOT NULL, cents INT NOT NULL, grams INT NOT NULL)"
    columns = "(route INT, depot INT NOT NULL, cents INT NOT NULL)"

    def add_row() -> None:
        # The union's branch 1, route 2, depot 3 and 50 cents. Avro encodes an integer below 64 as twice its value.
        producer.produce("scans", bytes([2, 4, 6, 100]))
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
    return rows == [["3", "100"]], [["3", "100"]], rows


run_scenario(check_view_equals_query)
