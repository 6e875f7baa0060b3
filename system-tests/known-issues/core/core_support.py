"""Loop-device volumes, a monitored event directory and Delta readers for the clusters of batch_cluster.py."""

import contextlib
import json
import os
import subprocess
import threading

import requests

from batch_cluster import FIRST_REST_PORT, Cluster, require_value, wait_until
from billing_support import read_delta_rows

EVENTS_TABLE = """CREATE TABLE events (id BIGINT) WITH ('connector' = 'filesystem', 'path' = 'events', 'format' = 'json',
    'source.monitor-interval' = '100 ms');"""
TOTALS_TABLE = """CREATE TABLE totals (k BIGINT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED)
    WITH ('connector' = 'delta', 'path' = 'totals');"""
COUNTING_SCRIPT = f"{EVENTS_TABLE} {TOTALS_TABLE} INSERT INTO totals SELECT id % 100, COUNT(*) FROM events GROUP BY id % 100"
SMALL_QUERY = "CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1000'); SELECT SUM(id) FROM numbers"


class VolumeCluster(Cluster):
    """The directory of each node in `volume_node_ids` is an ext4 file system on a loop device."""

    def __init__(self, directory, volume_node_ids, **options):
        super().__init__(directory, **options)
        self.volume_node_ids = volume_node_ids

    def start_node(self, node):
        if node.node_id in self.volume_node_ids and not os.path.ismount(node.directory):
            image_path = node.directory.with_suffix(".img")
            if not image_path.exists():
                subprocess.run(["mkfs.ext4", "-q", image_path, "256M"], check=True, capture_output=True)
            subprocess.run(["mount", "-o", "loop", image_path, node.directory], check=True)
        super().start_node(node)


@contextlib.contextmanager
def freeze_volume(node):
    """Blocks all writes to the loop device of `node`, as a hung disk does."""
    require_value(os.path.ismount(node.directory), f"{node.directory} is a mount point")
    subprocess.run(["fsfreeze", "--freeze", node.directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", node.directory], check=True)


def is_master_ready(cluster, master):
    try:
        return requests.get(f"http://127.0.0.1:{FIRST_REST_PORT + cluster.masters.index(master)}/ready",
                            proxies={"http": ""}, timeout=2).ok
    except requests.RequestException:
        return False


def wait_for_masters(cluster):
    require_value(wait_until(lambda: all(is_master_ready(cluster, master) for master in cluster.masters), 90),
                  "all masters are ready")


class EventWriter:
    """Adds files with consecutive ids to `directory`/events. As a context manager, it adds 100 events twice per second."""

    def __init__(self, directory):
        self.directory, self.event_count, self.stop_event = directory, 0, threading.Event()
        self.thread = threading.Thread(target=self.write_periodically, daemon=True)
        (directory / "events").mkdir()

    def write_events(self, count):
        temporary_path = self.directory / "events.tmp"
        temporary_path.write_text("".join(json.dumps({"id": self.event_count + index}) + "\n" for index in range(count)))
        temporary_path.rename(self.directory / "events" / f"{self.event_count:010}.json")
        self.event_count += count

    def write_periodically(self):
        while not self.stop_event.wait(0.5):
            self.write_events(100)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        self.thread.join()


def count_visible_events(directory):
    return sum(row["n"] for row in read_delta_rows(directory / "totals"))
