"""Runs batch and stream jobs with several sinks under overlapping faults of Keelson and of three Kafka brokers, and checks the record.

    tool_commit_history.py run RECORD.jsonl [--seconds 300] [--seed 1] [--transaction-version 1] [--internal-replicas 1] [--expiry-seconds 10]
    tool_commit_history.py check RECORD.jsonl

`run` copies the node and broker logs to RECORD.logs/. The exit status is 1 after a violation.
"""

import argparse
import base64
import collections
import contextlib
import io
import itertools
import json
import os
import random
import shutil
import signal
import sys
import threading
import time
import traceback
import urllib.parse
from pathlib import Path

import psycopg
import pyarrow.parquet

import kafka_cluster
from cluster_support import (TERMINAL_STATES, Cluster, Environment, PostgresServer, RequestRefused, format_delta_options,
                             format_directory_options, poll_until)
from link_proxy import ProxiedCluster
from s3_proxy import MinioServer, S3Proxy

ROWS_PER_TAG = 2500
PARTITION_COUNT = 3
KEY_COUNT = 20
REJECTED_MODULUS = 53
BATCH_TABLES = ("kafka_single", "kafka_replicated", "postgres_batch", "delta_batch")
STREAM_QUERY_TABLES = ("kafka_raw", "kafka_keyed", "delta_raw", "postgres_totals")


class RecordingCluster(ProxiedCluster):
    record_event = None

    def send_request(self, master_id, method, path, body=None, timeout_seconds=5):
        start = time.time()
        status, response = Cluster.send_request(self, master_id, method, path, body, timeout_seconds)
        reply = {key: value for key, value in response.items() if key not in ("stages", "rows")} if isinstance(response, dict) else response
        self.record_event("request", start=start, master=master_id, method=method, path=path, status=status, reply=reply,
                          request_id=body and body["requestId"], resumed_id=body and body["resumeJobId"])
        return status, response


class Load:
    def __init__(self, arguments, environment):
        self.arguments, self.environment = arguments, environment
        self.record_file, self.record_lock = open(arguments.record, "w", buffering=1), threading.Lock()
        expiry_properties = [f"transactional.id.expiration.ms={arguments.expiry_seconds * 1000}",
                             "transaction.remove.expired.transaction.cleanup.interval.ms=1000", "offsets.retention.minutes=1",
                             "offsets.retention.check.interval.ms=2000"] if arguments.expiry_seconds else []
        self.kafka = kafka_cluster.KafkaCluster(environment, 3, [
            "broker.session.timeout.ms=3000", "broker.heartbeat.interval.ms=500", "leader.imbalance.check.interval.seconds=10",
            "log.cleaner.backoff.ms=2000", *expiry_properties], arguments.transaction_version)
        self.postgres, self.minio = PostgresServer(environment), MinioServer(environment)
        self.s3_proxy = S3Proxy(environment, self.minio)
        RecordingCluster.record_event = self.record_event
        self.cluster = RecordingCluster(environment, 3, 3, 4, ["log.snapshot-interval-entries=300"], "500m", arguments.storage)
        self.is_ending, self.tags, self.sent_count = threading.Event(), itertools.count(1), 0

    def record_event(self, kind, **fields):
        with self.record_lock:
            print(json.dumps({"kind": kind, "end": time.time(), **fields}, default=str), file=self.record_file)
        if kind in ("fault", "harness_error", "exit"):
            print(time.strftime("%T"), kind, fields, flush=True)

    def start_loop(self, function, interval_seconds):
        def repeat_function():
            while not self.is_ending.wait(random.uniform(0.5, 1.5) * interval_seconds):
                try:
                    function()
                except RequestRefused:
                    pass
                except Exception:
                    self.record_event("harness_error", text=traceback.format_exc()[-500:])
        thread = threading.Thread(target=repeat_function, daemon=True)
        thread.start()
        return thread

    def declare_table(self, name, columns, is_bounded=False):
        options = (format_delta_options(f"s3://test/{name}") if name.startswith("delta") else
                   self.postgres.format_options(name) if name.startswith("postgres") else
                   self.kafka.format_bounded_options(name) if is_bounded else self.kafka.format_options(name))
        return f"CREATE TABLE {name} {columns and f'({columns})'} {options};"

    def append_rows(self, tables=None):
        tag, is_initial = next(self.tags), bool(tables)
        tables = tables or random.sample([*BATCH_TABLES, "directory"], random.randint(1, 4))
        script = f"CREATE TABLE r WITH ('connector' = 'range', 'end' = '{ROWS_PER_TAG}');"
        for name in tables:
            script += (f"CREATE TABLE directory (tag BIGINT, id BIGINT) {format_directory_options(f'directories/{tag}')};" if name == "directory"
                       else self.declare_table(name, "tag BIGINT, id BIGINT")) + f"INSERT INTO {name} SELECT {tag}, id FROM r;"
        self.record_event("append", tag=tag, tables=tables)
        job_id = self.cluster.submit_job(script, request_id=f"append-{tag}", timeout_seconds=30)
        if not is_initial and random.random() < 0.4:
            self.cluster.wait_for_job(job_id, random.choice((0, 0, 2, 6)))
            self.cluster.call_leader("POST", f"jobs/{job_id}/cancel")
            if random.random() < 0.4 and self.cluster.wait_for_job(job_id, random.choice((0, 5)))["state"] == "COMMITTING":
                self.cluster.call_leader("POST", f"jobs/{job_id}/resolve")
        self.cluster.wait_for_job(job_id, 200)
        self.cluster.submit_job(script, request_id=f"append-{tag}")

    def increment_counters(self):
        script = "".join(self.declare_table(name, "n BIGINT") + f"INSERT OVERWRITE {name} SELECT n + 1 FROM {name};"
                         for name in random.sample(["delta_counter", "postgres_counter"], 2))
        self.cluster.wait_for_job(self.cluster.submit_job(script, request_id=f"increment-{next(self.tags)}", timeout_seconds=30), 200)

    def run_query(self):
        kind = random.choice(("batch_query", "stream_query"))
        if kind == "batch_query":
            tables = random.sample(BATCH_TABLES, random.randint(1, 4))
            parts = [(name, "tag BIGINT", f"SELECT '{name}', tag, COUNT(*) FROM {name} GROUP BY tag") for name in tables]
        else:
            tables = random.sample(STREAM_QUERY_TABLES, random.randint(2, 4))
            parts = [(name, "n BIGINT", f"SELECT '{name}', SUM(n) FROM {name}") if "totals" in name else
                     (name, "seq BIGINT", f"SELECT '{name}', COUNT(seq) FROM {name}") for name in tables]
        start = time.time()
        job_id = self.cluster.submit_job("".join(self.declare_table(name, columns, True) for name, columns, _ in parts)
                                         + " UNION ALL ".join(part[2] for part in parts), request_id=f"query-{next(self.tags)}", timeout_seconds=30)
        if self.cluster.wait_for_job(job_id, 200)["state"] == "SUCCEEDED":
            self.record_event(kind, start=start, job_id=job_id, tables=tables, rows=self.cluster.call_leader("GET", f"jobs/{job_id}/result")["rows"])

    def submit_stream(self, resumed_id=None):
        script = self.declare_table("kafka_events", "p BIGINT, seq BIGINT") + self.declare_table("kafka_dead", "")
        script += "SET 'stream.dead-letter-table' = 'kafka_dead';"
        for name in ("kafka_raw", "delta_raw", "postgres_checked"):
            script += self.declare_table(name, "p BIGINT, seq BIGINT") + f"INSERT INTO {name} SELECT p, seq FROM kafka_events;"
        script += self.declare_table("kafka_keyed", "p BIGINT, seq BIGINT, PRIMARY KEY (p, seq) NOT ENFORCED")
        script += "INSERT INTO kafka_keyed SELECT DISTINCT p, seq FROM kafka_events;"
        for name in ("kafka_totals", "postgres_totals"):
            script += self.declare_table(name, "p BIGINT, k BIGINT, n BIGINT, total BIGINT, PRIMARY KEY (p, k) NOT ENFORCED")
            script += f"INSERT INTO {name} SELECT p, seq % {KEY_COUNT}, COUNT(*), SUM(seq) FROM kafka_events GROUP BY p, seq % {KEY_COUNT};"
        self.stream_id = self.cluster.submit_job(script, resumed_id, {"parallelism.default": str(1 + hash(resumed_id) % 3)}, f"stream-{resumed_id}", 60)

    def restart_stream(self):
        command = random.choice(("stop", "cancel", "resolve", "resolve"))
        self.cluster.call_leader("POST", f"jobs/{self.stream_id}/{'stop' if command == 'stop' else 'cancel'}")
        if command == "resolve":
            with contextlib.suppress(RequestRefused):
                self.cluster.call_leader("POST", f"jobs/{self.stream_id}/resolve")
        self.cluster.wait_for_job(self.stream_id, 200)
        poll_until(self.try_resume_stream, 100, 1)

    def try_resume_stream(self):
        with contextlib.suppress(RequestRefused):
            self.submit_stream(self.stream_id)
            return True

    def send_events(self):
        for sequence, partition in itertools.product(range(self.sent_count, self.sent_count + 20), range(PARTITION_COUNT)):
            self.producer.produce("kafka_events", json.dumps({"p": partition, "seq": sequence}), partition=partition)
        self.sent_count += 20
        self.producer.poll(0)

    def read_totals(self):
        with contextlib.suppress(psycopg.Error):
            rows = self.postgres.run_sql("SELECT p, k, n, total FROM postgres_totals")
            self.record_event("totals", rows=rows)
            return sum(row[2] for row in rows)

    @contextlib.contextmanager
    def hold_request(self):
        """Holds one request of a publisher until the body ends, and then forwards or drops it."""
        expected_key = random.choice([kafka_cluster.END_TXN] * 6 + [kafka_cluster.INIT_PRODUCER_ID, kafka_cluster.TXN_OFFSET_COMMIT,
                                                                     kafka_cluster.DESCRIBE_PRODUCERS, kafka_cluster.PRODUCE])
        topics = random.sample([b"kafka_single", b"kafka_replicated", b"kafka_raw", b"kafka_keyed", b"kafka_dead", b"kafka_totals"], 2)
        is_held, is_released, is_forwarded = threading.Event(), threading.Event(), random.random() < 0.85

        def filter_request(api_key, frame):
            if api_key != expected_key or is_held.is_set() or not any(topic in frame[:300] for topic in topics):
                return True
            is_held.set()
            is_released.wait()
            return is_forwarded

        for proxy in self.kafka.client_proxies.values():
            proxy.filter_request = filter_request
        try:
            yield (expected_key, topics) if is_held.wait(10) else None
        finally:
            is_held.set()
            is_released.set()

    def inject_kafka_fault(self):
        kafka, broker_id, seconds = self.kafka, random.choice(self.kafka.broker_ids), random.choice((1, 2, 4, 12))
        name = random.choice(self.arguments.kafka_faults.split(","))
        with self.hold_request() as request:
            self.record_event("fault", name=name, broker_id=broker_id, seconds=seconds, request=request)
            if name == "fence":
                kafka.disconnected_broker_ids.add(broker_id)
            elif name == "pause":
                kafka.processes[broker_id].send_signal(signal.SIGSTOP)
            elif name == "node":
                threading.Thread(target=self.inject_node_fault, daemon=True).start()
                time.sleep(seconds)
            else:
                for stopped_id in kafka.broker_ids if name == "kill_all" else [broker_id]:
                    kafka.stop_node(stopped_id, signal.SIGTERM if name == "terminate" else signal.SIGKILL)
            if name in ("fence", "pause"):
                kafka.wait_for_fencing(broker_id)
        time.sleep(seconds)
        kafka.disconnected_broker_ids.clear()
        kafka.processes[broker_id].send_signal(signal.SIGCONT)
        for node_id, process in kafka.processes.items():
            if process.poll() is not None:
                kafka.start_node(node_id)
        kafka.wait_for_brokers()
        self.record_event("recovery", name=name)

    node_fault_lock = threading.Lock()

    def inject_node_fault(self):
        with self.node_fault_lock:
            cluster, seconds = self.cluster, random.choice((4, 6, 10))
            name = random.choice(("kill", "pause", "pause", "disconnect", "disconnect", "postgres", "s3"))
            leader_id, worker_ids = cluster.get_leader(), random.sample(cluster.worker_ids, random.randint(1, 2))
            node_ids = random.choice(([leader_id], worker_ids, worker_ids, [leader_id, worker_ids[0]]))
            self.record_event("fault", name=name, node_ids=node_ids, seconds=seconds)
            with contextlib.ExitStack() as recovery:
                if name == "postgres":
                    self.postgres.stop_server(signal.SIGQUIT)
                    recovery.callback(self.postgres.start_server)
                elif name == "s3":
                    kinds = ("drop_request", "fail_request", "drop_response", "fail_response", "truncate_response", "apply_late")
                    self.s3_proxy.select_fault = lambda method, path: random.choice(kinds) if random.random() < 0.6 else None
                    recovery.callback(setattr, self.s3_proxy, "select_fault", lambda method, path: None)
                for node_id in node_ids:
                    if name == "kill":
                        cluster.kill_node(node_id)
                        recovery.callback(cluster.start_node, node_id)
                    elif name == "pause":
                        cluster.signal_node(node_id, signal.SIGSTOP)
                        recovery.callback(cluster.signal_node, node_id, signal.SIGCONT)
                    elif name == "disconnect":
                        cluster.set_connected(node_id, False)
                        recovery.callback(cluster.set_connected, node_id, True)
                time.sleep(seconds)
            for node in cluster.nodes.values():
                if node.process.poll() is not None:
                    self.record_event("exit", node_id=node.id, status=node.process.returncode)
                    cluster.start_node(node.id)
            cluster.wait_for_nodes()

    def read_delta_table(self, name):
        """Records the fencing token and the partition prefixes of each version, and returns the rows of the last."""
        rows_by_path = {}
        for version in itertools.count():
            if not (content := self.minio.read_object(f"{name}/_delta_log/{version:020d}.json")):
                return list(itertools.chain(*rows_by_path.values()))
            token = {}
            for action in map(json.loads, content.splitlines()):
                if "add" in action:
                    data = io.BytesIO(self.minio.read_object(f"{name}/{urllib.parse.unquote(action['add']['path'])}"))
                    rows_by_path[action["add"]["path"]] = list(zip(*pyarrow.parquet.ParquetFile(data).read(use_threads=False).to_pydict().values()))
                elif "remove" in action:
                    del rows_by_path[action["remove"]["path"]]
                elif "txn" in action:
                    token[action["txn"]["appId"].split("/")[2]] = action["txn"]["version"]
            self.record_event("delta_version", table=name, version=version, token=[token.get("epoch"), token.get("attempt")],
                              lengths=compute_prefix_lengths(itertools.chain(*rows_by_path.values())) if name == "delta_raw" else [])

    def run_load(self):
        single, replicated = [[1], [2], [3]], [[1, 2, 3], [2, 3, 1], [3, 1, 2]]
        self.kafka.create_internal_topics(single if self.arguments.internal_replicas == 1 else replicated)
        for topic in ("kafka_single", "kafka_raw", "kafka_keyed", "kafka_dead"):
            self.kafka.create_topic(topic, single if self.arguments.sink_replicas == 1 else replicated)
        for topic in ("kafka_events", "kafka_replicated"):
            self.kafka.create_topic(topic, replicated)
        self.kafka.create_topic("kafka_totals", single if self.arguments.sink_replicas == 1 else replicated,
                                {"cleanup.policy": "compact", "segment.ms": "3000", "min.cleanable.dirty.ratio": "0.01"})
        self.producer = self.kafka.create_producer()
        self.postgres.run_sql(f"CREATE TABLE postgres_checked (p bigint, seq bigint CHECK (seq % {REJECTED_MODULUS} <> 1))")
        self.cluster.wait_for_nodes()
        self.append_rows(BATCH_TABLES)
        self.cluster.run_job("".join(self.declare_table(name, "n BIGINT") + f"INSERT INTO {name} VALUES (0);" for name in ("delta_counter", "postgres_counter")))
        self.send_events()
        self.submit_stream()
        poll_until(lambda: self.minio.read_object(f"delta_raw/_delta_log/{0:020d}.json"), 60)
        threads = [self.start_loop(*loop) for loop in (
            (self.send_events, 0.4), (self.read_totals, 1), (self.append_rows, 1), (self.append_rows, 1), (self.increment_counters, 8),
            (self.run_query, 2), (self.run_query, 2), (self.restart_stream, 45), (lambda: self.cluster.get_job(self.stream_id), 2),
            (self.inject_kafka_fault, 9), (self.inject_node_fault, 40))]
        time.sleep(self.arguments.seconds)
        self.is_ending.set()
        for thread in threads:
            thread.join(200)
        if self.cluster.get_job(self.stream_id)["state"] in TERMINAL_STATES:
            with contextlib.suppress(RequestRefused):
                self.submit_stream(self.stream_id)
        self.producer.flush(60)
        poll_until(lambda: self.read_totals() == self.sent_count * PARTITION_COUNT, 100, 1)
        self.cluster.call_leader("POST", f"jobs/{self.stream_id}/stop")
        self.cluster.wait_for_job(self.stream_id, 60)
        rows = {name: [list(value.values()) for value in self.kafka.read_values(name)]
                for name in ("kafka_events", "kafka_single", "kafka_replicated", "kafka_raw", "kafka_keyed", "kafka_totals", "kafka_dead")}
        rows |= {name: self.read_delta_table(name) for name in ("delta_batch", "delta_raw", "delta_counter")}
        rows |= {name: self.postgres.run_sql(f"SELECT * FROM {name}") for name in ("postgres_batch", "postgres_checked", "postgres_totals", "postgres_counter")}
        rows["directory"] = [list(json.loads(line).values()) for path in self.environment.directory.glob("directories/[0-9]*/**/*.json") for line in path.open()]
        self.record_event("final", rows=rows, sent_count=self.sent_count, jobs=self.cluster.call_leader("GET", "jobs")["jobs"])


def compute_prefix_lengths(rows):
    """Returns None unless rows has each sequence number of a prefix of each partition exactly once."""
    sequences = [[] for _ in range(PARTITION_COUNT)]
    for partition, sequence in rows:
        sequences[partition].append(sequence)
    return list(map(len, sequences)) if all(sorted(values) == list(range(len(values))) for values in sequences) else None


def compute_totals_lengths(rows):
    """Returns None unless rows is the aggregation of a prefix of each partition."""
    lengths = [sum(row[2] for row in rows if row[0] == partition) for partition in range(PARTITION_COUNT)]
    expected = [[partition, key, len(values), sum(values)] for partition, length in enumerate(lengths) for key in range(KEY_COUNT)
                if (values := range(key, length, KEY_COUNT))]
    return lengths if sorted(rows) == expected else None


def check_record(path, check_condition):
    events = collections.defaultdict(list)
    for event in map(json.loads, open(path)):
        events[event["kind"]].append(event)
    [final] = events["final"]
    rows, jobs = final["rows"], {job["id"]: job for job in final["jobs"]}
    job_ids, end_times, successor_ids = {}, {}, {}
    for request in events["request"]:
        reply = request["reply"]
        check_condition("API1 P5 no status 500, and no unknown job", request["status"] not in (404, 500), request)
        if request["request_id"]:
            check_condition("STR6 a valid submission is not refused permanently",
                            request["status"] in (None, 200, 421, 503, 504) or reply["code"] == "SERVICE_UNAVAILABLE", request)
        if request["status"] != 200 or not isinstance(reply, dict):
            continue
        if "jobId" in reply:
            check_condition("P5 one job per request id", job_ids.setdefault(request["request_id"], reply["jobId"]) == reply["jobId"], request)
            check_condition("BR7 an acknowledged job exists", reply["jobId"] in jobs, request)
            if request["resumed_id"]:
                check_condition("STR6 one successor", successor_ids.setdefault(request["resumed_id"], reply["jobId"]) == reply["jobId"], request)
        elif "state" in reply:
            if reply["state"] in TERMINAL_STATES or end_times.get(reply["id"], request["end"]) < request["start"]:
                end_times.setdefault(reply["id"], request["end"])
                check_condition("P2 a terminal state is final", reply["state"] == jobs.setdefault(reply["id"], reply)["state"], request)
            if request["path"].endswith("/resolve"):
                check_condition("OPS2 resolve ends the job", reply["state"] in TERMINAL_STATES, request)

    def get_outcome(request_id):
        job = jobs.get(job_ids.get(request_id), {"state": None, "error": None})
        return "RESOLVED" if "operator gave up" in str(job["error"]) else job["state"]

    for request_id, job_id in job_ids.items():
        check_condition("BR1 BR9 every job ends, and none fails", get_outcome(request_id) in ("SUCCEEDED", "CANCELLED", "STOPPED", "RESOLVED"),
                        (request_id, job_id, jobs[job_id]["state"], jobs[job_id]["error"], jobs[job_id]["waitCauses"]))
    print(dict(collections.Counter(f"{request_id.split('-')[0]} {get_outcome(request_id)}" for request_id in job_ids)))
    for table in (*BATCH_TABLES, "directory"):
        ids_by_tag = collections.defaultdict(list)
        for tag, row_id in rows[table]:
            ids_by_tag[tag].append(row_id)
        for append in events["append"]:
            outcome, ids = get_outcome(f"append-{append['tag']}"), sorted(ids_by_tag[append["tag"]])
            expected_counts = {"SUCCEEDED": [ROWS_PER_TAG], "RESOLVED": [0, ROWS_PER_TAG]}.get(outcome, [0])
            if table in append["tables"]:
                check_condition(f"BR3 BR4 rows of a {outcome} job", len(ids) in expected_counts and ids == list(range(len(ids))),
                                (table, append, job_ids.get(f"append-{append['tag']}"), len(ids)))
    for query in events["batch_query"]:
        counts = {(table, int(tag)): int(count) for table, tag, count in query["rows"]}
        for append in events["append"]:
            request_id = f"append-{append['tag']}"
            observed = {table: counts.get((table, append["tag"]), 0) for table in append["tables"] if table in query["tables"]}
            details = (time.strftime("%T", time.gmtime(query["start"])), query["job_id"], request_id, observed)
            if observed and get_outcome(request_id) == "SUCCEEDED":
                if end_times.get(job_ids[request_id], query["start"]) < query["start"]:
                    check_condition("BR3 P2 a query sees a confirmed commit", set(observed.values()) == {ROWS_PER_TAG}, details)
                else:
                    check_condition("BR4 P2 a query sees whole commits", set(observed.values()) in ({0}, {ROWS_PER_TAG}), details)
            elif observed and get_outcome(request_id) in ("FAILED", "CANCELLED"):
                check_condition("BR4 a query sees no cancelled job", set(observed.values()) == {0}, details)
    for query in events["stream_query"]:
        is_resolved = any(request["path"].endswith("/resolve") and request["status"] == 200 and request["start"] < query["end"]
                          and query["start"] < end_times.get(successor_ids.get(request["path"].split("/")[-2]), query["end"])
                          and jobs[request["path"].split("/")[-2]]["stream"] for request in events["request"])
        if not is_resolved:
            check_condition("P2 a query sees one checkpoint", len({row[1] for row in query["rows"]}) == 1, query)
    increment_count = sum(request_id.startswith("increment") and get_outcome(request_id) == "SUCCEEDED" for request_id in job_ids)
    for table in ("delta_counter", "postgres_counter"):
        check_condition("DELTA2 PG4 each increment applies once", rows[table] == [[increment_count]], (table, rows[table], increment_count))
    for states in ([compute_totals_lengths(event["rows"]) for event in events["totals"]],
                   [event["lengths"] for event in events["delta_version"] if event["table"] == "delta_raw"]):
        for earlier, later in itertools.pairwise(states):
            check_condition("BR5 BR6 P3 states are growing prefixes", earlier and later and all(map(int.__le__, earlier, later)), (earlier, later))
    for earlier, later in itertools.pairwise(event for event in events["delta_version"] if event["token"][0]):
        check_condition("BR8 P6 Delta tokens never decrease", earlier["table"] != later["table"] or earlier["token"] <= later["token"], later)
    lengths = [final["sent_count"]] * PARTITION_COUNT
    dead_letters = [list(map(int, json.loads(base64.b64decode(row[3])).values())) for row in rows["kafka_dead"]]
    for table in ("kafka_events", "kafka_raw", "kafka_keyed", "delta_raw", "postgres_checked"):
        table_rows = rows[table] + (dead_letters if table == "postgres_checked" else [])
        check_condition("BR5 KAFKA2 STR5 each event once", compute_prefix_lengths(table_rows) == lengths,
                        (table, len(table_rows), len(set(map(tuple, table_rows))), sum(lengths)))
    latest_rows = {}
    for row in rows["kafka_totals"]:
        check_condition("BR6 a key's totals increase", row[2] > latest_rows.get(tuple(row[:2]), [0, 0, 0])[2], row)
        latest_rows[tuple(row[:2])] = row
    for table_rows in (list(latest_rows.values()), rows["postgres_totals"]):
        check_condition("BR5 final totals", compute_totals_lengths(table_rows) == lengths, (compute_totals_lengths(table_rows), lengths))
    check_condition("REC4 no node exits by itself", not events["exit"], events["exit"])


def run_main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("run", "check"))
    parser.add_argument("record", type=Path)
    for name, default in (("seconds", 300), ("seed", 1), ("transaction-version", None), ("internal-replicas", 3), ("sink-replicas", 1), ("expiry-seconds", 0)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--storage", default="storage")
    parser.add_argument("--kafka-faults", default="fence,fence,fence,pause,pause,terminate,kill,kill_all,node,node")
    arguments = parser.parse_args()
    if arguments.command == "run":
        random.seed(arguments.seed)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        environment = Environment()
        print("directory", environment.directory, flush=True)
        try:
            Load(arguments, environment).run_load()
        finally:
            arguments.record.with_suffix(".logs").mkdir(exist_ok=True)
            for path in environment.directory.glob("*.log"):
                shutil.copy(path, arguments.record.with_suffix(".logs"))
            environment.release_resources()
    counts, violations = collections.Counter(), collections.defaultdict(list)

    def check_condition(promise, condition, details):
        counts[promise] += 1
        if not condition:
            violations[promise].append(details)

    check_record(arguments.record, check_condition)
    for promise, count in sorted(counts.items()):
        print(f"{len(violations[promise])} violations in {count}: {promise}")
        for details in violations[promise][:5]:
            print("        ", str(details)[:700])
    sys.stdout.flush()
    os._exit(int(any(violations.values())))


run_main()
