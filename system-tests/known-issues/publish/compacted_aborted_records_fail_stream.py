"""The log cleaner removes an aborted transaction while a stream job is stopped. The resumed job reports lost input.

All keys are distinct, so the topic still has every committed record. With --control, no transaction is aborted.
"""

import time

from service_support import IS_CONTROL, require_success, run_check, support, wait_until


def check_resume(environment):
    kafka = environment.start_kafka(properties=["log.cleaner.backoff.ms=500"])
    postgres, cluster = environment.start_postgres(), environment.start_cluster()
    kafka.create_topic("events", configuration={"cleanup.policy": "compact", "segment.ms": 500, "min.cleanable.dirty.ratio": 0.01})
    kafka.send_events("events", {"id": 1}, key="1")
    postgres.run_sql("CREATE TABLE copies (id int)")
    script = f"""CREATE TABLE events (id INT) {kafka.format_options('events')};
        CREATE TABLE copies (id INT) {postgres.format_options('copies')}; INSERT INTO copies SELECT id FROM events"""
    query = "SELECT id FROM copies ORDER BY id"
    job_id = cluster.start_stream(script)
    support.assert_control("first commit", ["1"], postgres.wait_for_rows(query, ["1"]))
    require_success(cluster.run_command("job", "stop", job_id))
    if not IS_CONTROL:
        producer = kafka.create_producer({"transactional.id": "producer"})
        producer.init_transactions(30)
        producer.begin_transaction()
        kafka.send_events("events", {"id": 99}, key="99", producer=producer)
        producer.abort_transaction(30)
    for event_id in (2, 3):
        time.sleep(1)
        kafka.send_events("events", {"id": event_id}, key=str(event_id))
    support.assert_control("cleaning", True, wait_until(lambda: kafka.read_ids("events", "read_uncommitted") == [1, 2, 3]))
    job_id = require_success(cluster.submit_stream(script, "--resume", job_id)).get_job_id()
    expected_rows = ["1", "2", "3"]
    rows = postgres.wait_for_rows(query, expected_rows)
    return rows == expected_rows, expected_rows, f"{rows}, {cluster.get_status(job_id)}"


run_check(check_resume)
