"""workflow-18: a column that a running stream job's INSERT omits cannot be dropped.

--control adds that column after the job's submission.
"""

from harness.cluster import Cluster
from harness.scenario import run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory


def check_column_is_dropped(environment, is_control):
    cluster, events = Cluster(environment).wait_for_nodes(), EventDirectory(environment)
    cluster.run_job(f"CREATE SCHEMA billing; CREATE TABLE billing.scans (id INT{'' if is_control else ', note VARCHAR'})")
    events.write_events({"id": 1})
    cluster.submit_job(f"{STREAM_SETTINGS} CREATE TABLE events (id INT) {events.options}; INSERT INTO billing.scans (id) SELECT id FROM events")
    wait_until(lambda: cluster.query_rows("SELECT id FROM billing.scans"), "a row in billing.scans", interval_seconds=0.5)
    if is_control:
        cluster.run_job("ALTER TABLE billing.scans ADD COLUMN note VARCHAR")
    is_refused = cluster.is_refused("ALTER TABLE billing.scans DROP COLUMN note")
    return not is_refused, "a dropped column", "a refusal" if is_refused else "a dropped column"


run_scenario(check_column_is_dropped)
