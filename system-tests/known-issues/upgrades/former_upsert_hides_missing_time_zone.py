"""L61: after an upsert of e39a200f has rewritten a file of delta-rs, its partition time without a zone is read as UTC without an error.

The control run omits the upsert, so the query is refused.
"""

import datetime
import os

import pyarrow
from deltalake import write_deltalake
from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import Environment, run_scenario
from harness.tables import format_delta_options


def check_query_is_refused(environment: Environment, is_control: bool) -> tuple[bool, str, str]:
    scan_time = datetime.datetime(2027, 1, 4, 5, 6, 7, tzinfo=datetime.UTC)
    write_deltalake(environment.directory / "scans", pyarrow.table({"id": [1, 2], "scan_time": [scan_time] * 2}), partition_by="scan_time")
    cluster = start_cluster(environment, get_previous_launcher())
    options = format_delta_options("scans")
    if not is_control:
        cluster.run_job(f"""CREATE TABLE scans (id BIGINT PRIMARY KEY NOT ENFORCED, scan_time TIMESTAMP WITH TIME ZONE) PARTITIONED BY (scan_time) {options};
            INSERT INTO scans VALUES (1, CURRENT_TIMESTAMP)""")
    restart_nodes(cluster, os.environ["KEELSON"], "w0", "m0")
    is_refused = cluster.is_refused(f"CREATE TABLE scans {options}; SELECT scan_time FROM scans WHERE id = 2")
    return is_refused, "a refusal without partition.on-missing-time-zone", f"is_refused={is_refused}"


run_scenario(check_query_is_refused)
