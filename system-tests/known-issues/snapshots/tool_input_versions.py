"""Reads one Delta table, directory or compacted topic under two declarations, in batch and stream jobs, and prints the outcomes."""

import itertools
import json
import random
import threading
import time

from cluster_support import (
    TERMINAL_STATES,
    Cluster,
    EventDirectory,
    HarnessError,
    KafkaBroker,
    describe_job,
    format_delta_options,
    format_directory_options,
    poll_until,
    read_delta_rows,
    run_scenario,
    wait_until,
)


def check_behavior(environment, _):
    kafka = KafkaBroker(environment, "log.cleaner.backoff.ms=500", "log.cleaner.dedupe.buffer.size=8388608")
    cluster, files = Cluster(environment, slot_count=8), EventDirectory(environment, "files")
    from confluent_kafka.admin import AdminClient, NewTopic

    admin = AdminClient(kafka.client_options)
    configuration = {"cleanup.policy": "compact", "segment.ms": "2000", "min.cleanable.dirty.ratio": "0.01"}
    admin.create_topics([NewTopic("accounts", 3, 1, config=configuration)], request_timeout=120)["accounts"].result(120)
    producer = kafka.create_producer()

    def send_records():
        for index in itertools.count():
            for key in (index, random.randrange(10)):
                producer.produce("accounts", json.dumps({"id": key}), str(key))
            producer.poll(0)
            if index % 4 == 0:
                files.write_events({"id": index})
            time.sleep(0.02)

    threading.Thread(target=send_records, daemon=True).start()
    options = {"parallelism.default": "1", "execution.checkpointing.interval": "300 ms"}
    cluster.wait_for_nodes().submit_job(f"""CREATE TABLE files (id BIGINT) {files.options};
        CREATE TABLE copied (id BIGINT) {format_delta_options('delta')}; INSERT INTO copied SELECT * FROM files""", options=options)
    wait_until(lambda: read_delta_rows(environment.directory / "delta"), "the first Delta commit")
    for name in ("delta", "files"):
        (environment.directory / f"{name}_link").symlink_to(environment.directory / name)
    topic = kafka.format_options("accounts", {"scan.bounded.mode": "latest-offset"})
    declarations = {name: f"CREATE TABLE a (id BIGINT) {first}; CREATE TABLE b (id BIGINT) {second};" for name, first, second in [
        ("delta", format_delta_options("delta_link/"), format_delta_options("delta")),
        ("files", format_directory_options("files_link/"), format_directory_options("files")), ("topic", topic, topic)]}
    failure_count = 0
    for name, declaration in declarations.items():
        results = []
        for _ in range(12 if name == "topic" else 4):
            try:
                results.append(int(cluster.query_rows(declaration + "SELECT (SELECT COUNT(DISTINCT id) FROM a) - (SELECT COUNT(DISTINCT id) FROM b)")[0][0]))
            except HarnessError as error:
                results.append("INPUT_CHANGED" if "compaction has removed" in str(error) else str(error))
        failure_count += sum(map(bool, results))
        print(name, results, flush=True)

    events = EventDirectory(environment)
    script = declarations["topic"] + f"""CREATE TABLE events (payer BIGINT, payee BIGINT) {events.options};
        CREATE TABLE joined (payer BIGINT, payee BIGINT) {format_delta_options('joined')};
        SET 'stream.snapshot-tables' = 'a,b'; INSERT INTO joined SELECT a.id, b.id FROM events JOIN a ON payer = a.id JOIN b ON payee = b.id"""

    def check_stream(job_id, step_name):
        events.write_events({"payer": 1, "payee": 2})

        def has_all_rows():
            return len(read_delta_rows(environment.directory / "joined")) > previous_row_count

        poll_until(lambda: has_all_rows() or cluster.get_job(job_id)["state"] in TERMINAL_STATES, 40, 0.5)
        print(step_name, has_all_rows(), describe_job(cluster.get_job(job_id)), flush=True)
        return has_all_rows()

    previous_row_count = 0
    cluster.kill_node("w0")
    job_id = cluster.submit_job(script, options=options)
    time.sleep(4)
    cluster.start_node("w0")
    if not check_stream(job_id, "delayed start"):
        failure_count += 1
        try:
            job_id = cluster.submit_job(script, job_id, options)
        except HarnessError as error:
            print("resume", error, flush=True)
            job_id = cluster.submit_job(script, options=options)
        failure_count += not check_stream(job_id, "second submission")
    time.sleep(5)
    cluster.kill_node("w0")
    previous_row_count = len(read_delta_rows(environment.directory / "joined"))
    cluster.start_node("w0")
    failure_count += not check_stream(job_id, "worker restart")
    return failure_count == 0, "0 failures", failure_count


run_scenario(check_behavior)
