"""A batch job that starts after a commit has succeeded omits that commit's records in one partition.

Broker 3 of three loses its connection to the Kafka controller, which fences it and elects other leaders. Clients still reach it.
The topic has three replicas and min.insync.replicas=2. The control kills broker 3 instead.
"""

import collections

from cluster_support import Cluster, describe_job, format_delta_options, run_scenario
from kafka_cluster import KafkaCluster

ROW_COUNT = 3 * 1024
QUERY_COUNT = 40


def check_behavior(environment, is_control):
    cluster, kafka = Cluster(environment), KafkaCluster(environment, 3)
    kafka.create_internal_topics([[1, 2, 3]] * 3)
    kafka.create_topic("charges", [[1, 2, 3], [2, 3, 1], [3, 1, 2]])
    archive = f"CREATE TABLE archive (id BIGINT) {format_delta_options('archive')};"
    write_script = f"""{archive} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '{ROW_COUNT}');
        CREATE TABLE charges (id BIGINT) {kafka.format_options('charges')};
        INSERT INTO charges SELECT id FROM numbers; INSERT INTO archive SELECT id FROM numbers"""
    query = f"""{archive} CREATE TABLE charges (id BIGINT) {kafka.format_bounded_options('charges')};
        SELECT (SELECT COUNT(id) FROM charges), (SELECT COUNT(id) FROM archive)"""
    cluster.wait_for_nodes().run_job(write_script)
    if is_control:
        kafka.stop_node(3)
    else:
        kafka.disconnected_broker_ids.add(3)
    kafka.wait_for_fencing(3)
    job = cluster.wait_for_job(cluster.submit_job(write_script), 400)
    if job["state"] != "SUCCEEDED":
        return False, "the second commit succeeds within 400 s", f"{job['state']} {job['waitCauses']} {job['error']}"
    job_ids, results = [cluster.submit_job(query) for _ in range(QUERY_COUNT)], collections.Counter()
    # A task that fetches from the fenced broker would otherwise wait for its timeout of 30 s.
    kafka.disconnected_broker_ids.clear()
    for job in map(cluster.wait_for_job, job_ids):
        results[tuple(map(int, cluster.call_leader("GET", f"jobs/{job['id']}/result")["rows"][0]))
                if job["state"] == "SUCCEEDED" else describe_job(job)] += 1
    expected = (2 * ROW_COUNT, 2 * ROW_COUNT)
    return set(results) == {expected}, f"the Kafka and Delta row counts {expected} in {QUERY_COUNT} queries", dict(results)


run_scenario(check_behavior)
