"""A checkpoint whose rejected rows exceed the publisher's memory is never published, although the job has a dead-letter table.

A backlog of 240,000 events of 600 bytes has NULL in a NOT NULL column. In the control, only one event in 1,000 has.
"""

import json

from cluster_support import Cluster, KafkaBroker, describe_job, format_delta_options, poll_until, run_scenario

EVENT_COUNT = 240_000


def check_behavior(environment, is_control):
    kafka, cluster = KafkaBroker(environment), Cluster(environment)
    kafka.create_topic("events")
    producer, rejected_count = kafka.create_producer(), EVENT_COUNT // 1000 if is_control else EVENT_COUNT
    for index in range(EVENT_COUNT):
        producer.produce("events", json.dumps({"id": index, "account": 7 if is_control and index % 1000 else None, "note": "x" * 600}))
        if index % 20_000 == 0:
            producer.flush()
    producer.flush()
    job_id = cluster.wait_for_nodes().submit_job(f"""SET 'execution.checkpointing.interval' = '30 s';
        SET 'stream.dead-letter-table' = 'dead_letters'; CREATE TABLE dead_letters {format_delta_options('dead_letters')};
        CREATE TABLE events (id BIGINT, account BIGINT, note VARCHAR) {kafka.format_options('events')};
        CREATE TABLE charges (id BIGINT, account BIGINT NOT NULL, note VARCHAR) {format_delta_options('charges')};
        INSERT INTO charges SELECT * FROM events""")
    poll_until(lambda: cluster.get_job(job_id)["stream"]["deadLetterCount"] == rejected_count, 90, 1)
    job = cluster.get_job(job_id)
    return (job["stream"]["deadLetterCount"] == rejected_count, f"{rejected_count} dead letters",
            f"{job['stream']['deadLetterCount']} dead letters, and the job is {describe_job(job)}")


run_scenario(check_behavior)
