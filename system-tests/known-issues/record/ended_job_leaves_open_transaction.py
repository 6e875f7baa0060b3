"""A job that is cancelled during a storage outage leaves its Kafka transaction open, which hides other producers' records from the topic's readers.

The outage begins when the publisher has sent the records of its first staged file. The control cancels the job without an outage.
"""

import threading
import time

from cluster_support import Cluster, HarnessError, KafkaBroker, describe_job, poll_until, run_scenario, wait_until
from s3_proxy import MinioServer, S3Proxy


def check_behavior(environment, is_control):
    from confluent_kafka import Consumer, TopicPartition

    proxy = S3Proxy(environment, MinioServer(environment))
    kafka, cluster = KafkaBroker(environment), Cluster(environment, storage_name="s3://test/storage")
    kafka.create_topic("charges")
    offset_reader = Consumer({**kafka.client_options, "group.id": "offsets", "isolation.level": "read_uncommitted"})
    is_publishing, is_storage_down, staged_paths = threading.Event(), threading.Event(), []

    def read_end_offset():
        return offset_reader.get_watermark_offsets(TopicPartition("charges", 0), 10)[1]

    def select_fault(method, path):
        if path.endswith("/checked"):
            is_publishing.set()
        if is_publishing.is_set() and not is_storage_down.is_set() and method == "GET" and path.startswith("/test/storage/jobs/"):
            staged_paths.append(path)
            if poll_until(read_end_offset, 0.5):
                is_storage_down.set()
        return "fail_request" if is_storage_down.is_set() else None

    if not is_control:
        proxy.select_fault = select_fault
    job_id = cluster.wait_for_nodes().submit_job(f"""CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '600000');
        CREATE TABLE charges (id BIGINT, note VARCHAR) {kafka.format_options('charges')};
        INSERT INTO charges SELECT id, SHA256(CAST(id AS VARCHAR)) FROM numbers""")
    if not is_control:
        wait_until(is_storage_down.is_set, "the first records of the commit")
    cluster.call_leader("POST", f"jobs/{job_id}/cancel")
    job = cluster.wait_for_job(job_id, 60)
    proxy.select_fault = lambda method, path: None
    job = cluster.wait_for_job(job_id)
    print(describe_job(job))
    if job["state"] not in ("CANCELLED", "SUCCEEDED"):
        raise HarnessError(describe_job(job))
    consumer, producer = kafka.create_consumer("charges"), kafka.create_producer()
    consumer.assign([TopicPartition("charges", 0, read_end_offset())])
    producer.produce("charges", '{"id": -1}')
    producer.flush(30)
    start = time.monotonic()
    message = consumer.poll(150)
    return (message is not None, "a read_committed consumer gets another producer's record after the job has ended and the storage has returned",
            f"{job['state']}; {'one' if message is not None else 'no'} record after {time.monotonic() - start:.0f} s")


run_scenario(check_behavior)
