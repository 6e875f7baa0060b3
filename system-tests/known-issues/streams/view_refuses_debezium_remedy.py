"""rollout-6: a materialized view cannot continue with `debezium-json.ambiguous-changes` = `apply`, which its error advises.

The database has dropped a column that the view reads. The control run has the option from the start.
"""

import json

from harness.cluster import Cluster, RequestRefused, describe_job
from harness.kafka import KafkaBroker
from harness.scenario import HarnessError, run_scenario

REMEDY = {"debezium-json.ambiguous-changes": "apply"}
REFRESH = "REFRESH MATERIALIZED VIEW billing.totals"


def check_behavior(environment, is_control):
    cluster, kafka = Cluster(environment).wait_for_nodes(), KafkaBroker(environment)
    kafka.create_topic("invoices")
    producer = kafka.create_producer()

    def send_change(transaction_id, operation, row):
        position = 100 * transaction_id
        source = {"connector": "postgresql", "lsn": position, "txId": transaction_id, "sequence": json.dumps([str(position - 50), str(position)]),
                  "ts_ms": 1_700_000_000_000 + position}
        producer.produce("invoices", json.dumps({"before": None, "after": row, "op": operation, "source": source}))
        producer.flush(60)

    def declare_table(options):
        cluster.run_job(f"""CREATE SCHEMA IF NOT EXISTS billing;
            CREATE OR REPLACE TABLE billing.invoices (id INT PRIMARY KEY NOT ENFORCED, cents BIGINT, discount BIGINT)
            {kafka.format_options("invoices", {"format": "debezium-json"} | options)}""")

    send_change(1, "c", {"id": 1, "cents": 100, "discount": 5})
    declare_table(REMEDY if is_control else {})
    cluster.run_job("""SET 'parallelism.default' = '1';
        CREATE MATERIALIZED VIEW billing.totals AS SELECT SUM(cents - COALESCE(discount, 0)) AS cents FROM billing.invoices""")
    send_change(2, "u", {"id": 1, "cents": 120})
    outcome = describe_job(cluster.wait_for_job(cluster.submit_job(REFRESH)))
    if not is_control and not outcome.startswith("FAILED"):
        raise HarnessError(f"expected FAILED at the change without the column, got {outcome}")
    declare_table(REMEDY)
    try:
        outcome = describe_job(cluster.wait_for_job(cluster.submit_job(REFRESH)))
    except RequestRefused as refusal:
        outcome = refusal.body["message"]
    return outcome == "SUCCEEDED", "SUCCEEDED", outcome


run_scenario(check_behavior)
