"""Promotes PostgreSQL standbys and replaces workers under a Kafka load, and compares three sinks with the input.

REPLICATION is sync or async. With async, the standby lags at the promotion, and the job must fail with SINK_CONFLICT.
"""

import collections
import copy
import itertools

import json
import os
import shutil
import signal
import threading
import time
from billing_support import Cluster, HOST, KafkaBroker, PostgresServer, TERMINAL_STATES, TcpProxy, describe_job, format_delta_options, format_options, poll_until, print_step, read_delta_rows, run_scenario, wait_until

IS_SYNCHRONOUS = os.environ.get("REPLICATION", "sync") == "sync"
FAULTS = ["unconfirmed_commit", "kill", "switchover", "restart_without_standby"] if IS_SYNCHRONOUS else ["switchover", "unconfirmed_commit"]


def create_standby(environment, primary, port):
    standby = copy.copy(primary)
    standby.port, standby.directory = port, environment.directory / f"postgres-{port}"
    standby.directory.mkdir()
    if primary.process_options:
        shutil.chown(standby.directory, "nobody")
    standby.proxy = TcpProxy(environment, primary.port)
    environment.run_command("pg_basebackup", "-h", HOST, "-p", standby.proxy.port, "-U", "test", "-D", standby.directory / "data",
                            "-R", "-N", "-c", "fast", **primary.process_options)
    standby.start_server()
    if IS_SYNCHRONOUS:
        primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = '*'")
        primary.run_sql("SELECT pg_reload_conf()")
        wait_until(lambda: primary.run_sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"), "a synchronous standby")
    return standby


def check_behavior(environment, _):
    kafka, primary = KafkaBroker(environment), PostgresServer(environment)
    cluster = Cluster(environment, worker_count=2, slot_count=2).wait_for_nodes()
    kafka.create_topic("scans", 4)
    ports = [environment.allocate_port() for _ in FAULTS]
    url = "jdbc:postgresql://" + ",".join(f"{HOST}:{port}" for port in [primary.port, *ports]) + "/postgres?targetServerType=primary"
    options = {"connector": "jdbc", "url": url, "username": "test"}
    job_id = cluster.submit_job(f"""CREATE TABLE scans (id BIGINT) {kafka.format_options('scans')};
        CREATE TABLE totals (depot BIGINT, n BIGINT, PRIMARY KEY (depot) NOT ENFORCED) {format_options(options | {'table-name': 'totals'})};
        CREATE TABLE charges (id BIGINT) {format_options(options | {'table-name': 'charges'})};
        CREATE TABLE archive (id BIGINT) {format_delta_options('archive')};
        INSERT INTO totals SELECT id % 50, COUNT(DISTINCT id) FROM scans GROUP BY 1;
        INSERT INTO charges SELECT DISTINCT id FROM scans; INSERT INTO archive SELECT DISTINCT id FROM scans;""")
    ids, is_stopped, violations, row_counts = [], threading.Event(), [], [0]

    def produce_events():
        producer = kafka.create_producer()
        for event_id in itertools.takewhile(lambda _: not is_stopped.wait(0.005), itertools.count()):
            producer.produce("scans", json.dumps({"id": event_id}), partition=event_id % 4)
            producer.produce("scans", json.dumps({"id": event_id // 2}), partition=event_id % 3)
            ids.append(event_id)
        producer.flush()

    def count_rows():
        row_count, distinct_count, total = primary.run_sql("SELECT COUNT(*), COUNT(DISTINCT id), (SELECT SUM(n) FROM totals) FROM charges")[0]
        if not row_count == distinct_count == total or (IS_SYNCHRONOUS and row_count < row_counts[-1]):
            violations.append((row_counts[-1], row_count, distinct_count, total))
        row_counts.append(row_count)
        return row_count

    def wait_for_progress(description):
        event_count, start_time = len(ids), time.monotonic()
        poll_until(lambda: count_rows() >= event_count or cluster.get_job(job_id)["state"] in TERMINAL_STATES, 150, 0.5)
        print_step(description, f"{time.monotonic() - start_time:.1f} s, {count_rows()} rows, parallelism",
                   cluster.get_stream(job_id).get("parallelism"), describe_job(cluster.get_job(job_id)))

    thread = threading.Thread(target=produce_events, daemon=True)
    thread.start()
    cluster.wait_for_events(job_id, 1, 2)
    for fault, port in zip(FAULTS, ports):
        standby = create_standby(environment, primary, port)
        wait_for_progress("standby created")
        if IS_SYNCHRONOUS and fault == "unconfirmed_commit":
            cluster.kill_node("w0")
        elif IS_SYNCHRONOUS and fault == "kill":
            cluster.start_node("w0")
        if fault in ("unconfirmed_commit", "restart_without_standby"):
            standby.proxy.set_mode("reset")
            time.sleep(7)
        if fault == "restart_without_standby":
            primary.stop_server(signal.SIGQUIT)
            primary.start_server()
            time.sleep(8)
        primary.stop_server(signal.SIGINT if fault == "switchover" else signal.SIGQUIT)
        time.sleep(3)
        standby.run_sql("ALTER SYSTEM RESET synchronous_standby_names")
        standby.run_sql("SELECT pg_reload_conf(), pg_promote()")
        primary = standby
        wait_for_progress(fault)
    if IS_SYNCHRONOUS:
        poll_until(lambda: cluster.get_stream(job_id)["parallelism"] == 4, 90)
    is_stopped.set()
    thread.join()
    wait_for_progress("end")
    job = cluster.get_job(job_id)
    is_exact = ([row[0] for row in primary.run_sql("SELECT id FROM charges ORDER BY 1")] == ids
                and dict(primary.run_sql("TABLE totals")) == collections.Counter(event_id % 50 for event_id in ids)
                and poll_until(lambda: sorted(row["id"] for row in read_delta_rows(environment.directory / "archive")) == ids, 10))
    return (not violations and (is_exact or (not IS_SYNCHRONOUS and "SINK_CONFLICT" in str(job["error"]))), "exact sinks or a reported loss",
            f"is_exact={is_exact}, violations={violations}, {describe_job(job)}")


run_scenario(check_behavior)
