"""selections-4: a keyed load is refused after its upload if it reads a day from a view that unites an archive with the current files.

The archive never gets that day. With TRIGGER=single the load uses the view once. The control run has no load key.
"""

import os

from harness.cluster import Cluster
from harness.scenario import Environment, run_scenario
from harness.tables import format_delta_options, format_directory_options


def check_load_succeeds_after_upload(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    cluster, directory = Cluster(environment), environment.directory
    for partition in ("archive/day=1", "arrivals/day=2"):
        (directory / partition).mkdir(parents=True)
        (directory / partition / "scans.json").write_text('{"cents": 5}\n')
    script = f"""{"" if is_control else "SET 'batch.load-key' = 'scans-2';"}
        CREATE TABLE archive (cents INT, day BIGINT) PARTITIONED BY (day) {format_directory_options(directory / "archive")};
        CREATE TABLE arrivals (cents INT, day BIGINT) PARTITIONED BY (day) {format_directory_options(directory / "arrivals")};
        CREATE VIEW scans AS SELECT * FROM archive UNION ALL SELECT * FROM arrivals;
        CREATE TABLE today {format_delta_options(directory / "today")} AS SELECT * FROM scans WHERE day = 2;"""
    if os.environ.get("TRIGGER") != "single":
        script += f"CREATE TABLE totals {format_delta_options(directory / 'totals')} AS SELECT SUM(cents) AS cents FROM scans"
    outcome = "refused" if cluster.wait_for_nodes().is_refused(script) else "accepted"
    return outcome == "accepted", "accepted", outcome


run_scenario(check_load_succeeds_after_upload)
