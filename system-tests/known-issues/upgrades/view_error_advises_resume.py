"""rollout-4: a materialized view that fails on an upgraded worker advises a resume, which is refused for a view.

The worker is upgraded first, as docs/upgrading.md says. The control run upgrades the master first.
"""

import os

from harness.kafka import KafkaBroker
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, kafka = start_cluster(environment, get_previous_launcher()), KafkaBroker(environment)
    kafka.create_topic("scans")
    cluster.run_job(f"CREATE SCHEMA billing; CREATE TABLE billing.scans (depot_id INT) {kafka.format_options('scans', {'format': 'avro'})}")
    cluster.run_job("""SET 'parallelism.default' = '1';
        CREATE MATERIALIZED VIEW billing.totals WITH ('freshness' = '2 s') AS SELECT depot_id, COUNT(*) AS n FROM billing.scans GROUP BY depot_id""")

    def find_jobs(state):
        return cluster.call_leader("GET", f"jobs?state={state}")["jobs"]

    wait_until(lambda: find_jobs("RUNNING"), "the view's job")
    restart_nodes(cluster, os.environ["KEELSON"], "m0" if is_control else "w0")
    wait_until(lambda: find_jobs("FAILED"), "the failure of the view's job")
    restart_nodes(cluster, os.environ["KEELSON"], "w0" if is_control else "m0")
    message = cluster.get_job(find_jobs("FAILED")[-1]["id"])["error"]["message"]
    return "REFRESH MATERIALIZED VIEW" in message, "an error that names REFRESH MATERIALIZED VIEW", message


run_scenario(check_behavior)
