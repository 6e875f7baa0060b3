"""A query that starts after a job has succeeded sees the job's Delta rows, and only some of its Kafka records.

Another producer has an open transaction in one of the topic's two partitions, which it commits 20 s after the query's submission.
The control has no such transaction.
"""

import threading

from cluster_support import Cluster, KafkaBroker, RequestRefused, format_delta_options, run_scenario

ROW_COUNT = 4096


def check_behavior(environment, is_control):
    from confluent_kafka import Producer

    kafka, cluster = KafkaBroker(environment), Cluster(environment)
    kafka.create_topic("charges", 2)
    cluster.wait_for_nodes()
    producer = Producer({**kafka.client_options, "transactional.id": "other-application", "transaction.timeout.ms": 300000})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce("charges", '{"id": -1}', partition=0)
    producer.flush(30)
    if is_control:
        producer.commit_transaction()
    tables = f"""CREATE TABLE charges (id BIGINT) {kafka.format_options('charges', {'scan.bounded.mode': 'latest-offset'})};
        CREATE TABLE ledger (id BIGINT) {format_delta_options('ledger')};"""
    cluster.run_job(f"""{tables} CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '{ROW_COUNT}');
        INSERT INTO charges SELECT id FROM numbers; INSERT INTO ledger SELECT id FROM numbers;""")
    if not is_control:
        threading.Timer(20, producer.commit_transaction).start()
    expected = f"{ROW_COUNT} rows in both tables, or a refusal"
    try:
        [row] = cluster.query_rows(f"{tables} SELECT (SELECT COUNT(*) FROM ledger), (SELECT COUNT(*) FROM charges WHERE id >= 0)")
    except RequestRefused as error:
        return True, expected, str(error)
    return list(map(int, row)) == [ROW_COUNT] * 2, expected, f"{row[0]} rows in the Delta table and {row[1]} in the topic"


run_scenario(check_behavior)
