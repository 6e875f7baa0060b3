"""A query of a topic with two replicas is refused after its follower is killed, although the leader is healthy.

SESSION_TIMEOUT_MILLIS (default 18000) sets broker.session.timeout.ms. The control kills no broker.
"""

import os
import time

from cluster_support import Cluster, HarnessError, run_scenario
from kafka_cluster import KafkaCluster


def check_behavior(environment, is_control):
    cluster = Cluster(environment)
    kafka = KafkaCluster(environment, 2, [f"broker.session.timeout.ms={os.environ.get('SESSION_TIMEOUT_MILLIS', 18000)}"])
    kafka.create_topic("charges", [[1, 2]], {"min.insync.replicas": "1"})
    producer = kafka.create_producer()
    producer.produce("charges", '{"id": 1}')
    producer.flush(30)
    query = f"CREATE TABLE charges (id BIGINT) {kafka.format_bounded_options('charges')}; SELECT COUNT(*) FROM charges"
    cluster.wait_for_nodes().query_rows(query)
    if not is_control:
        kafka.stop_node(2)
    start_time = time.monotonic()
    try:
        result = int(cluster.query_rows(query)[0][0])
    except HarnessError as error:
        result = error
    return result == 1, "a count of 1", f"{result} after {time.monotonic() - start_time:.1f} s"


run_scenario(check_behavior)
