"""releases-1: before the activation, a batch job computes a changed function of a column as e39a200f does, and of a constant as this release does.

A filter then omits a row that both releases return. All nodes are upgraded. The control run also activates protocol version 7.
"""

import os
import re

from harness.releases import get_previous_launcher, restart_nodes, start_cluster
from harness.scenario import run_scenario, wait_until

CONDITIONS = ["parse_datetime(born, 'yy-MM-dd') = parse_datetime('60-01-02', 'yy-MM-dd')",
              "CAST(fee AS double) = CAST(DECIMAL '0.12345678901234567' AS double)"]


def check_behavior(environment, is_control):
    cluster = start_cluster(environment, get_previous_launcher())
    cluster.run_job("""CREATE SCHEMA billing;
        CREATE TABLE billing.fees AS SELECT '60-01-02' AS born, CAST('0.12345678901234567' AS DECIMAL(17, 17)) AS fee""")

    def count_rows():
        return [cluster.query_rows(f"SET 'sql.dialect' = 'trino'; SELECT count(*) FROM billing.fees WHERE {condition}")[0][0]
                for condition in CONDITIONS]

    expected_counts = count_rows()
    restart_nodes(cluster, os.environ["KEELSON"], "w0")
    cluster.master_options = ["upgrade.activation-delay-millis=1000"] if is_control else []
    restart_nodes(cluster, os.environ["KEELSON"], "m0")
    if is_control:
        wait_until(lambda: re.search(r"^keelson_active_protocol_version\S* 7", cluster.send_request("m0", "GET", "/metrics")[1], re.MULTILINE),
                   "protocol version 7")
    counts = count_rows()
    return counts == expected_counts, expected_counts, counts


run_scenario(check_behavior)
