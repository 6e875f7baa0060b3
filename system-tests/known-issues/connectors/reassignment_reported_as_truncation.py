"""connectors-4: after a compacted partition is reassigned, a stream job fails with "The log was truncated", although no record is lost.

The job is stopped after it has read the records of leader epoch 1. Newer values of the same keys are written in a later epoch,
compaction removes the old values, and the partition moves to another broker. --control leaves that last reassignment out.
"""

import time

from connector_support import reassign_partition
from service_support import IS_CONTROL, SetupError, require_success, run_check, support, wait_until


def check_resume(environment):
    kafka = environment.start_kafka(broker_count=2, properties=["log.cleaner.backoff.ms=500"])
    cluster = environment.start_cluster()
    kafka.create_topic("rates", replica_assignment=[[1]],
                       configuration={"cleanup.policy": "compact", "segment.ms": 500, "min.cleanable.dirty.ratio": 0.01})
    script = f"""CREATE TABLE rates (id BIGINT) {kafka.format_options('rates')};
        CREATE TABLE copies (id BIGINT) {support.format_delta_options('copies')}; INSERT INTO copies SELECT id FROM rates"""
    job_id = cluster.start_stream(script)
    kafka.send_events("rates", {"id": 1}, key="constant")
    reassign_partition(kafka, "rates", 0, [2])
    kafka.send_events("rates", {"id": 2}, key="updated")
    support.assert_control("rows before the stop", ["1", "2"], cluster.wait_for_delta_rows("copies", ["1", "2"]))
    require_success(cluster.run_command("job", "stop", job_id))
    reassign_partition(kafka, "rates", 0, [1])
    kafka.send_events("rates", {"id": 3}, key="updated")
    time.sleep(1)
    kafka.send_events("rates", {"id": 4}, key="new")
    if (ids := wait_until(lambda: kafka.read_ids("rates"), lambda ids: ids == [1, 3, 4], 40)) != [1, 3, 4]:
        raise SetupError(f"the topic is not compacted: {ids}")
    if not IS_CONTROL:
        reassign_partition(kafka, "rates", 0, [2])
    job_id = require_success(cluster.submit_stream(script, "--resume", job_id)).get_job_id()
    expected_rows = ["1", "2", "3", "4"]
    rows, status = cluster.wait_for_delta_rows("copies", expected_rows), cluster.get_status(job_id)
    return rows == expected_rows and status.state == "RUNNING", f"RUNNING with {expected_rows}", f"{status.state} with {rows}: {status.error}"


run_check(check_resume)
