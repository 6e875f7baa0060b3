"""A job of 272d3c3b is still catching up in a topic that was compacted before its submission. It fails after the upgrade.

KEELSON_272D is the launcher of that release. A proxy holds the job's fetches back. With --control, the job catches up before the upgrade.
"""

import os
import time

from service_support import IS_CONTROL, run_check, support, wait_until

FETCH_API_KEY = 1


def check_upgrade(environment):
    kafka = environment.start_kafka(properties=["log.cleaner.backoff.ms=500"], has_proxies=True)
    new_launcher, os.environ["KEELSON"] = support.find_launcher(), os.environ["KEELSON_272D"]
    postgres, cluster = environment.start_postgres(), environment.start_cluster()
    kafka.create_topic("events", configuration={"cleanup.policy": "compact", "segment.ms": 500, "min.cleanable.dirty.ratio": 0.01})
    for event_id, key in enumerate("aabc"):
        kafka.send_events("events", {"id": event_id}, key=key)
        time.sleep(1)
    support.assert_control("compaction", True, wait_until(lambda: kafka.read_ids("events") == [1, 2, 3]))
    postgres.run_sql("CREATE TABLE copies (id int)")
    proxy, query, expected_rows = kafka.client_proxies[1], "SELECT id FROM copies ORDER BY id", ["1", "2", "3"]
    proxy.filter_request = lambda api_key: IS_CONTROL or api_key != FETCH_API_KEY
    job_id = cluster.start_stream(f"""CREATE TABLE events (id INT) {kafka.format_options('events')};
        CREATE TABLE copies (id INT) {postgres.format_options('copies')}; INSERT INTO copies SELECT id FROM events""")
    if IS_CONTROL:
        postgres.wait_for_rows(query, expected_rows)
    support.require_success(cluster.run_command("cluster", "stop"))
    proxy.filter_request = lambda _: True
    cluster.launcher = new_launcher
    cluster.start_processes()
    rows = postgres.wait_for_rows(query, expected_rows)
    return rows == expected_rows, expected_rows, f"{rows}, {cluster.get_status(job_id)}"


run_check(check_upgrade)
