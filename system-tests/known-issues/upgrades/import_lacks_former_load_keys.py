"""manuals-3: a load of a cluster that has only run e39a200f commits again after IMPORT CATALOG.

The control run's first cluster runs the current release.
"""

import gzip
import os
import shutil

from harness.cluster import Cluster
from harness.releases import get_previous_launcher, start_cluster
from harness.scenario import Environment, run_scenario, wait_until

LOAD = "SET 'batch.load-key' = 'scans-of-day-2'; INSERT INTO billing.scans VALUES (1)"


def check_load_commits_once(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    lost = start_cluster(environment, os.environ["KEELSON"] if is_control else get_previous_launcher())
    lost.run_job("CREATE SCHEMA billing; CREATE TABLE billing.scans (cents INT)")
    lost.run_job(LOAD)
    export_directory = lost.storage / "catalog" / (lost.credentials / "cluster-id").read_text().strip()
    wait_until(lambda: any(b"scans" in gzip.decompress(path.read_bytes()) for path in export_directory.glob("*.gz")), "the export")
    if is_control:
        wait_until(lambda: list(lost.storage.glob("clusters/*/requests/*/*")), "the stored key")
    for node_id in lost.nodes:
        lost.kill_node(node_id)
    shutil.rmtree(environment.directory / "nodes")
    shutil.rmtree(lost.credentials)
    cluster = Cluster(environment).wait_for_nodes()
    cluster.run_job(f"IMPORT CATALOG FROM '{export_directory}'")
    cluster.run_job(LOAD)
    rows = cluster.query_rows("TABLE billing.scans")
    return len(rows) == 1, "1 row", len(rows)


run_scenario(check_load_commits_once)
