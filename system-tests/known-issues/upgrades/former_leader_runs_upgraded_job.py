"""rollout-7: a Debezium job of this release runs on with former values if the master goes back to e39a200f before the worker does.

The job groups by a date that is declared as VARCHAR. The control run takes the worker back first, which fails the job.
"""

import json
import os

from harness.cluster import describe_job
from harness.kafka import KafkaBroker
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, format_delta_options

ROW_FIELDS = [{"field": "id", "type": "int32"}, {"field": "due", "type": "int32", "name": "io.debezium.time.Date"}]
SCHEMA = {"type": "struct", "fields": [{"field": name, "type": "struct", "fields": ROW_FIELDS} for name in ("before", "after")]}


def check_behavior(environment, is_control):
    cluster, kafka = start_cluster(environment, get_previous_launcher()), KafkaBroker(environment)
    restart_nodes(cluster, os.environ["KEELSON"], "w0", "m0")
    kafka.create_topic("invoices")
    producer = kafka.create_producer()
    sink = f"CREATE TABLE totals (due VARCHAR PRIMARY KEY NOT ENFORCED, n BIGINT) {format_delta_options('totals')};"
    job_id = cluster.submit_job(f"""{STREAM_SETTINGS} {sink}
        CREATE TABLE invoices (id INT PRIMARY KEY NOT ENFORCED, due VARCHAR) {kafka.format_options("invoices", {"format": "debezium-json"})};
        INSERT INTO totals SELECT due, COUNT(*) FROM invoices GROUP BY due;""")

    def process_invoice(invoice_id):
        payload = {"after": {"id": invoice_id, "due": 19001}, "op": "c", "source": {"lsn": invoice_id, "ts_ms": 1_700_000_000_000}}
        producer.produce("invoices", json.dumps({"schema": SCHEMA, "payload": payload}))
        producer.flush(60)
        wait_until(lambda: (job := cluster.get_job(job_id))["state"] == "FAILED" or (job["stream"] or {}).get("eventCount") == invoice_id,
                   f"invoice {invoice_id}")

    process_invoice(1)
    restart_nodes(cluster, get_previous_launcher(), *(["w0"] if is_control else ["m0", "w0"]))
    process_invoice(2)
    restart_nodes(cluster, os.environ["KEELSON"], "w0", "m0")
    process_invoice(3)
    expected = "one row with the count 3, or a job that fails before it writes a former value"
    if (job := cluster.get_job(job_id))["state"] != "FAILED":
        cluster.stop_job(job_id)
    rows = cluster.query_rows(f"{sink} SELECT * FROM totals ORDER BY due")
    return len(rows) == 1, expected, f"{rows} from a job that is {describe_job(job)[:100]}"


run_scenario(check_behavior)
