"""erasure-1: an upsert whose column list omits a partition time stores another engine's value without a zone as UTC.

--control declares the partition time as a part of the primary key, for which the upsert is refused.
"""

from datetime import UTC, datetime

import pyarrow
from deltalake import write_deltalake
from harness.cluster import Cluster
from harness.scenario import Environment, HarnessError, run_scenario
from harness.tables import format_delta_options


def check_zone_stays_unknown(environment: Environment, is_control: bool) -> tuple[bool, str, object]:
    cluster, path = Cluster(environment).wait_for_nodes(), environment.directory / "scans"
    write_deltalake(path, pyarrow.table({"id": [1], "cents": [0], "scan_time": [datetime(2027, 1, 1, 5, tzinfo=UTC)]}),
                    partition_by=["scan_time"])
    options = format_delta_options(path)
    query = f"CREATE TABLE scans {options}; SELECT scan_time FROM scans"
    if not cluster.is_refused(query):
        raise HarnessError("expected the refusal of a partition time without a zone")
    key = "id, scan_time" if is_control else "id"
    cluster.is_refused(f"""CREATE TABLE scans (id BIGINT, cents BIGINT, scan_time TIMESTAMP_LTZ(6), PRIMARY KEY ({key}) NOT ENFORCED)
        PARTITIONED BY (scan_time) {options}; INSERT INTO scans (id, cents) VALUES (1, 5)""")
    actual = "refused" if cluster.is_refused(query) else cluster.query_rows(query)
    return actual == "refused", "a query without partition.on-missing-time-zone is still refused", actual


run_scenario(check_zone_stays_unknown)
