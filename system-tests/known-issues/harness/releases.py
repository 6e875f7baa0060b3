"""Upgrades a cluster from e39a200f. KEELSON_E39A200F names the launcher of that release."""

import os
from unittest import mock

from harness.cluster import Cluster
from harness.scenario import Environment


def get_previous_launcher() -> str:
    return os.environ["KEELSON_E39A200F"]


def start_cluster(environment: Environment, launcher: str) -> Cluster:
    with mock.patch.dict(os.environ, KEELSON=launcher):
        return Cluster(environment).wait_for_nodes()


def restart_nodes(cluster: Cluster, launcher: str, *node_ids: str) -> None:
    """Stops all of node_ids, and then starts them with launcher."""
    cluster.launcher = launcher
    for node_id in node_ids:
        process = cluster.nodes[node_id].process
        assert process
        process.terminate()
        process.wait()
    for node_id in node_ids:
        cluster.start_node(node_id)
    cluster.wait_for_nodes()
