"""Runs a stream job and batch jobs on three replicated brokers and PgBouncer under random faults and reassignments, and checks the sinks.

Usage: tool_pooler_reassignment_faults.py SEED SECONDS [FAULT,...]

A transactional producer commits and aborts events. The stream job copies them to a topic and a table, and upserts totals into a
compacted topic and a table. The table rejects every 97th id, which must be dead-lettered once. Batch jobs append their own id
ranges to the same topic and table.
"""

import collections
import itertools
import json
import os
import random
import signal
import sys
import threading
import time

from confluent_kafka import ElectionType, KafkaException
from connector_support import PgBouncer, reassign_partition
from service_support import (END_TXN_API_KEY, PRODUCE_API_KEY, TXN_OFFSET_COMMIT_API_KEY, WRITE_TXN_MARKERS_API_KEY, run_check,
                             support, wait_for_job_end, wait_until)

SEED, DURATION_SECONDS = int(sys.argv[1]), int(sys.argv[2])
BATCH_ID_BASE, BATCH_ROW_COUNT, DEPOT_COUNT = 10**9, 2000, 50
generator = random.Random(SEED)


def define_faults(kafka, postgres, pooler, cluster):
    def restart_brokers(broker_ids, signal_number, max_outage_seconds):
        for broker_id in broker_ids:
            kafka.stop_node(broker_id, signal_number)
        time.sleep(generator.uniform(0, max_outage_seconds))
        for broker_id in broker_ids:
            kafka.start_node(broker_id)
        kafka.wait_for_brokers()

    def pause_process(process_id, max_seconds):
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(generator.uniform(3, max_seconds))
        os.kill(process_id, signal.SIGCONT)

    def filter_frames(proxies, attribute, frame_filter):
        for proxy in proxies.values():
            setattr(proxy, attribute, frame_filter)
        time.sleep(8)
        for proxy in proxies.values():
            setattr(proxy, attribute, lambda _: True)

    def restart_node(role):
        os.kill(choose_node(role), signal.SIGKILL)
        time.sleep(1)
        cluster.run_command("cluster", "start")

    def choose_node(role):
        return generator.choice([pid for name, pid in sorted(cluster.find_node_processes().items()) if name.startswith(role)])

    def elect_leaders():
        client = kafka.create_admin_client()
        client.elect_leaders(ElectionType.PREFERRED).exception(30)

    def crash_postgres():
        # The postmaster then ends all sessions and runs crash recovery.
        os.kill(int(postgres.run_sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'")[0]), signal.SIGKILL)
        time.sleep(2)
        wait_until(postgres.is_ready)

    def reassign_partitions():
        partitions = [*itertools.product(("events", "copies", "totals", "dead_letters"), range(4)), ("__consumer_offsets", 0), ("__transaction_state", 0)]
        for topic, partition in partitions:
            reassign_partition(kafka, topic, partition, generator.sample(kafka.broker_ids, 2), should_wait=False)

    def interrupt_pooler(start_fault, end_fault):
        # The fault begins during a transaction, if there is one within 3 s.
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline and not postgres.run_sql("SELECT 1 FROM pg_locks WHERE locktype = 'advisory'"):
            time.sleep(0.01)
        start_fault()
        time.sleep(generator.uniform(0, 14))
        end_fault()

    write_keys = (PRODUCE_API_KEY, END_TXN_API_KEY, TXN_OFFSET_COMMIT_API_KEY)
    return {
        "reassign": reassign_partitions,
        "kill-pooler": lambda: interrupt_pooler(pooler.stop_processes, pooler.start_processes),
        "stop-pooler": lambda: interrupt_pooler(lambda: pooler.process.send_signal(signal.SIGSTOP), lambda: pooler.process.send_signal(signal.SIGCONT)),
        "pause-pool": lambda: interrupt_pooler(lambda: pooler.run_command("PAUSE postgres"), lambda: pooler.run_command("RESUME postgres")),
        "kill-pool": lambda: interrupt_pooler(lambda: pooler.run_command("KILL postgres"), lambda: pooler.run_command("RESUME postgres")),
        "kill-broker": lambda: restart_brokers([generator.choice(kafka.broker_ids)], signal.SIGKILL, 12),
        "stop-broker": lambda: restart_brokers([generator.choice(kafka.broker_ids)], signal.SIGTERM, 3),
        "kill-all-brokers": lambda: restart_brokers(kafka.broker_ids, signal.SIGKILL, 10),
        "pause-broker": lambda: pause_process(kafka.processes[generator.choice(kafka.broker_ids)].pid, 14),
        "elect-leaders": elect_leaders,
        "drop-responses": lambda: filter_frames(
            kafka.client_proxies, "filter_response", lambda api_key: random.random() > (0.4 if api_key in write_keys else 0.03)),
        "delay-commits": lambda: filter_frames(
            kafka.client_proxies, "filter_request", lambda api_key: api_key != END_TXN_API_KEY or not time.sleep(random.choice([2, 33]))),
        "delay-markers": lambda: filter_frames(
            kafka.broker_proxies, "filter_request",
            lambda api_key: api_key != WRITE_TXN_MARKERS_API_KEY or not time.sleep(random.choice([0, 1, 12]))),
        "kill-worker": lambda: restart_node("worker"),
        "kill-master": lambda: restart_node("master"),
        "pause-worker": lambda: pause_process(choose_node("worker"), 8),
        "crash-postgres": crash_postgres,
    }


def check_sinks(environment):
    kafka = environment.start_kafka(broker_count=3, has_proxies=True, has_separate_controller=True)
    postgres, cluster = environment.start_postgres(), environment.start_cluster(worker_count=2)
    pooler = environment.start_server(PgBouncer(postgres, "default_pool_size = 2", "server_round_robin = 1", "query_wait_timeout = 8"))
    for topic, policy in (("events", "delete"), ("copies", "delete"), ("totals", "compact"), ("dead_letters", "delete")):
        kafka.create_topic(topic, 4, {"cleanup.policy": policy, "segment.ms": 20000})
    postgres.run_sql(f"CREATE TABLE copies (id bigint CHECK (id % 97 <> 0 OR id >= {BATCH_ID_BASE}))")
    sinks = f"""CREATE TABLE topic_copies (id BIGINT) {kafka.format_options('copies')};
        CREATE TABLE table_copies (id BIGINT) {pooler.format_options('copies')};
        INSERT INTO table_copies SELECT id FROM events; INSERT INTO topic_copies SELECT id FROM events;"""
    total_columns = "(depot INT, total BIGINT, PRIMARY KEY (depot) NOT ENFORCED)"
    script = f"""SET 'stream.dead-letter-table' = 'dead_letters'; CREATE TABLE dead_letters {kafka.format_options('dead_letters')};
        CREATE TABLE events (id BIGINT, depot INT) {kafka.format_options('events')}; {sinks}
        CREATE TABLE topic_totals {total_columns} {kafka.format_options('totals')};
        CREATE TABLE table_totals {total_columns} {pooler.format_options('totals')};
        CREATE VIEW totals AS SELECT depot, SUM(id) FROM events GROUP BY depot HAVING MOD(SUM(id), 3) <> 0;
        INSERT INTO topic_totals SELECT * FROM totals; INSERT INTO table_totals SELECT * FROM totals"""
    job_id = cluster.start_stream(script)
    is_finished, batch_results, violations = threading.Event(), {}, []

    def produce_events():
        event_ids, producer = itertools.count(1), None
        while not is_finished.wait(0.1):
            try:
                if producer is None:
                    producer = kafka.create_producer({"transactional.id": "load", "transaction.timeout.ms": 20000})
                    producer.init_transactions(20)
                producer.begin_transaction()
                for event_id in itertools.islice(event_ids, 30):
                    producer.produce("events", json.dumps({"id": event_id, "depot": event_id % DEPOT_COUNT}), partition=event_id % 4)
                producer.flush(20)
                (producer.commit_transaction if random.random() < 0.8 else producer.abort_transaction)(20)
            except (KafkaException, SystemError):
                producer = None

    def submit_batch_jobs():
        for batch_index in itertools.takewhile(lambda _: not is_finished.wait(6), itertools.count()):
            first_id = BATCH_ID_BASE + batch_index * BATCH_ROW_COUNT
            options = support.format_options({"connector": "range", "start": first_id, "end": first_id + BATCH_ROW_COUNT})
            (cluster.work_directory / "batch.sql").write_text(f"CREATE TABLE events {options}; {sinks}")
            batch_results[first_id] = wait_until(
                lambda: cluster.run_command("run", "batch.sql", "--detach", "--request-id", f"batch-{batch_index}"),
                lambda result: result.exit_status not in (None, 76), 300)

    threads = [threading.Thread(target=target, daemon=True) for target in (produce_events, submit_batch_jobs)]
    environment.callback(is_finished.set)
    for thread in threads:
        thread.start()
    faults = define_faults(kafka, postgres, pooler, cluster)
    faults["stop-job"] = lambda: cluster.run_command("job", generator.choice(["stop", "cancel"]), job_id)
    fault_names = sys.argv[3].split(",") if len(sys.argv) > 3 else sorted(set(faults) - {"kill-all-brokers"})
    deadline, fault_count = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline:
        time.sleep(generator.uniform(3, 8))
        faults[fault_name := generator.choice(fault_names)]()
        fault_count += 1
        print(time.strftime("%X"), fault_name, str(status := cluster.get_status(job_id))[:400])
        if status.state == "FAILED":
            violations.append(f"the stream job failed: {status.error}")
        if status.is_terminal:
            resumed = wait_until(lambda: cluster.submit_stream(script, "--resume", job_id), lambda result: result.is_successful, 120)
            job_id = support.require_success(resumed).get_job_id()
    is_finished.set()
    for thread in threads:
        thread.join()
    kafka.create_producer({"transactional.id": "load"}).init_transactions(60)
    event_ids = kafka.read_ids("events")
    expected_totals = collections.Counter()
    for event_id in event_ids:
        expected_totals[event_id % DEPOT_COUNT] += event_id
    expected_totals = [f"{depot},{total}" for depot, total in expected_totals.items() if total % 3]
    batch_ids, deadline = [], time.monotonic() + 150
    for first_id, result in batch_results.items():
        if result.is_successful:
            status = wait_for_job_end(cluster, result.get_job_id(), deadline - time.monotonic())
            if status.state == "SUCCEEDED":
                batch_ids += range(first_id, first_id + BATCH_ROW_COUNT)
            else:
                violations.append(f"batch job {first_id}: {status}")
        else:
            print("refused batch job:", str(result)[:300])
    wait_until(lambda: set(kafka.read_ids("copies")) >= set(event_ids), timeout_seconds=60)
    print(cluster.run_command("job", "stop", job_id), cluster.get_status(job_id))
    time.sleep(3)
    latest_values = {message.key(): message.value() for message in kafka.read_records("totals")}
    for sink_name, expected, actual in [
        ("topic copies", event_ids + batch_ids, kafka.read_ids("copies")),
        ("table copies", [event_id for event_id in event_ids if event_id % 97] + batch_ids, map(int, postgres.run_sql("TABLE copies"))),
        ("topic totals", expected_totals, ["{depot},{total}".format(**json.loads(value)) for value in latest_values.values() if value]),
        ("table totals", expected_totals, postgres.run_sql("TABLE totals")),
        ("dead letters", [0 for event_id in event_ids if event_id % 97 == 0], [0 for _ in kafka.read_records("dead_letters")]),
    ]:
        expected, actual = collections.Counter(expected), collections.Counter(actual)
        if expected != actual:
            violations.append(f"{sink_name}: {(expected - actual).total()} missing, {(actual - expected).total()} unexpected")
    return (not violations, "no violation",
            f"{violations} after {fault_count} faults, {len(event_ids)} events and {len(batch_ids) // BATCH_ROW_COUNT} batch jobs")


run_check(check_sinks)
