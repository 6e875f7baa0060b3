"""Runs list-append transactions and two chained stream jobs under overlapping faults, and checks the record of all requests.

    tool_list_append_history.py run RECORD.jsonl [--seconds 240] [--seed 1] [--faults NAME,...] [--master-option KEY=VALUE]
    tool_list_append_history.py check RECORD.jsonl

Each batch transaction appends its tag to the lists in one to three Delta and PostgreSQL tables, by overwrite or upsert, and to a
Kafka topic, so that the final lists give each table's version order. `run` needs root: it enters a new network namespace, in which
nftables identifies each node by its group id. It copies the logs to RECORD.logs/. The exit status is 1 after a violation.
"""

import argparse
import collections
import contextlib
import ctypes
import graphlib
import io
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow.parquet

from cluster_support import (TERMINAL_STATES, Cluster, Environment, KafkaBroker, PostgresServer, RequestRefused, format_delta_options,
                             poll_until)
from s3_proxy import MinioServer, S3Proxy

PARTITION_COUNT = 3
KEY_COUNT = 17
WINDOW_SECONDS = 50
FIRST_GROUP_ID = 5000
SHUFFLE_ROW_COUNT = 2_000_000
SHUFFLE_KEY_COUNT = 200_003
LIST_TABLES = ("delta_overwrite", "delta_upsert", "postgres_overwrite", "postgres_upsert")
FAULT_NAMES = ("kill_leader", "kill_masters", "kill_all", "kill_worker", "terminate_worker", "terminate_leader", "erase_follower", "pause_leader",
               "pause_worker", "pause_followers", "isolate_leader", "isolate_leader_with_worker", "cut_master_link", "remove_quorum",
               "isolate_worker", "cut_worker_from_masters", "drain_worker")
TOTALS_COLUMNS = "p BIGINT, k BIGINT, n BIGINT, total BIGINT, PRIMARY KEY (p, k) NOT ENFORCED"
TOTALS_QUERY = f"SELECT p, seq % {KEY_COUNT} AS k, COUNT(*) AS n, SUM(seq) AS total FROM source GROUP BY p, seq % {KEY_COUNT}"
STREAM_SINKS = {
    "ingest": {
        "kafka_middle": ("p BIGINT, seq BIGINT", "SELECT p, seq FROM source"),
        "delta_raw": ("p BIGINT, seq BIGINT", "SELECT p, seq FROM source"),
        "postgres_totals": (TOTALS_COLUMNS, TOTALS_QUERY),
        "postgres_windows": ("p BIGINT, first_seq BIGINT, n BIGINT", "SELECT p, MIN(seq), COUNT(*) FROM TABLE(TUMBLE(TABLE source, "
                             f"DESCRIPTOR(t), INTERVAL '{WINDOW_SECONDS}' SECOND)) GROUP BY p, window_start")},
    "derived": {
        "delta_totals": (TOTALS_COLUMNS, TOTALS_QUERY),
        "postgres_last": ("p BIGINT, seq BIGINT, PRIMARY KEY (p, seq) NOT ENFORCED", "SELECT p, seq FROM (SELECT DISTINCT p, seq FROM source) a "
                          "WHERE NOT EXISTS (SELECT 1 FROM source b WHERE b.p = a.p AND b.seq - 1 = a.seq)"),
        "postgres_top": (TOTALS_COLUMNS, "SELECT p, k, n, total FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY p ORDER BY total DESC) AS r "
                         f"FROM ({TOTALS_QUERY})) WHERE r <= 3")}}


class RecordingCluster(Cluster):
    record_event = None

    def get_process_options(self, node_id):
        return {"group": FIRST_GROUP_ID + list(self.nodes).index(node_id)}

    def send_request(self, master_id, method, path, body=None, timeout_seconds=5):
        start = time.time()
        status, response = super().send_request(master_id, method, path, body, timeout_seconds)
        reply = {key: value for key, value in response.items() if key not in ("stages", "rows")} if isinstance(response, dict) else response
        self.record_event("request", start=start, master=master_id, method=method, path=path, status=status,
                          request_id=body and body["requestId"], resumed_id=body and body["resumeJobId"], reply=reply)
        return status, response


class Load:
    def __init__(self, arguments, environment):
        self.arguments, self.environment = arguments, environment
        self.record_file, self.record_lock = open(arguments.record, "w", buffering=1), threading.Lock()
        self.set_firewall([])
        self.kafka, self.postgres, self.minio = KafkaBroker(environment), PostgresServer(environment), MinioServer(environment)
        self.s3_proxy = S3Proxy(environment, self.minio)
        RecordingCluster.record_event = self.record_event
        self.cluster = RecordingCluster(environment, 3, 3, 4, ["log.snapshot-interval-entries=150", *arguments.master_option], "600m", "s3://test/storage")
        self.is_ending, self.tags, self.sent_count, self.stream_ids = threading.Event(), itertools.count(1), 0, {}
        self.fault_random = random.Random(arguments.seed)
        names = arguments.faults.split(",")
        self.fault_names = itertools.cycle(self.fault_random.sample(names, len(names)))
        self.delta_versions, self.delta_files = collections.Counter(), collections.defaultdict(dict)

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
                    self.record_event("harness_error", text=traceback.format_exc()[-600:])
        thread = threading.Thread(target=repeat_function, daemon=True)
        thread.start()
        return thread

    def declare_table(self, name, columns=None, is_bounded=False):
        columns = columns or "id BIGINT, tags VARCHAR" + (", PRIMARY KEY (id) NOT ENFORCED" if name.endswith("upsert") else "")
        options = (format_delta_options(f"s3://test/{name}") if name.startswith("delta") else
                   self.postgres.format_options(name) if name.startswith("postgres") else
                   self.kafka.format_options(name, {"scan.bounded.mode": "latest-offset"} if is_bounded else {}))
        return f"CREATE TABLE {name} ({columns}) {options};"

    def submit_job(self, script, request_id, resumed_id=None, options=None):
        """Also sends request_id to up to two masters concurrently, with timeouts that can close the connection during planning."""
        body = {"requestId": request_id, "script": script, "options": options or {}, "resumeJobId": resumed_id,
                "baseDirectory": str(self.environment.directory)}
        with ThreadPoolExecutor() as executor:
            for master_id in random.sample([*self.cluster.master_ids, self.cluster.leader_id], random.randint(0, 2)):
                executor.submit(self.cluster.send_request, master_id, "POST", "/api/v1/jobs", body, random.choice((0.05, 0.4, 3)))
            return self.cluster.call_leader("POST", "jobs", body, 25)["jobId"]

    def run_transaction(self):
        tag, tables = next(self.tags), random.sample(LIST_TABLES, random.choice((1, 1, 2, 2, 3)))
        tables += ["kafka_tags"] * (random.random() < 0.4)
        random.shuffle(tables)
        script = "".join(self.declare_table(name, "tag BIGINT") + f"INSERT INTO {name} VALUES ({tag});" if name == "kafka_tags" else
                         self.declare_table(name) + f"INSERT {'INTO' if name.endswith('upsert') else 'OVERWRITE'} {name} "
                         f"SELECT id, MAX(tags) || ',{tag}' FROM {name} GROUP BY id;" for name in tables)
        self.record_event("transaction", tag=tag, tables=tables)
        job_id = self.submit_job(script, f"transaction-{tag}")
        if random.random() < 0.25:
            time.sleep(random.expovariate(2))
            job = self.cluster.call_leader("POST", f"jobs/{job_id}/cancel")
            if job["state"] == "COMMITTING" and random.random() < 0.5:
                self.cluster.call_leader("POST", f"jobs/{job_id}/resolve")
        self.cluster.wait_for_job(job_id, 150)
        if random.random() < 0.3:
            self.submit_job(script, f"transaction-{tag}")

    def run_query(self, kind, script, **fields):
        start = time.time()
        job_id = self.submit_job(script, f"{kind}-{next(self.tags)}")
        if self.cluster.wait_for_job(job_id, 150)["state"] == "SUCCEEDED":
            self.record_event(kind, start=start, job_id=job_id, rows=self.cluster.call_leader("GET", f"jobs/{job_id}/result")["rows"], **fields)

    def read_lists(self):
        tables = random.sample([*LIST_TABLES, "kafka_tags"], random.randint(1, 5))
        self.run_query("lists", "".join(self.declare_table(name, "tag BIGINT" if name == "kafka_tags" else None, True) for name in tables)
                       + " UNION ALL ".join(f"SELECT '{name}', {'CAST(tag AS VARCHAR)' if name == 'kafka_tags' else 'tags'} FROM {name}"
                                            for name in tables), tables=tables)

    def read_stream_tables(self):
        tables = random.sample(["kafka_middle", "delta_raw", "postgres_totals"], random.randint(2, 3))
        self.run_query("counts", "".join(self.declare_table(name, "n BIGINT" if "totals" in name else "seq BIGINT", True) for name in tables)
                       + " UNION ALL ".join(f"SELECT '{name}', {'SUM(n)' if 'totals' in name else 'COUNT(seq)'} FROM {name}" for name in tables))

    def run_shuffle(self):
        self.run_query("shuffle", f"""CREATE TABLE r WITH ('connector' = 'range', 'end' = '{SHUFFLE_ROW_COUNT}');
            CREATE VIEW v AS SELECT id, id * 7919 % {SHUFFLE_KEY_COUNT} AS k, CAST(RAND() * 100000 AS BIGINT) AS x FROM r;
            SELECT COUNT(*), SUM(s), SUM(x) - (SELECT SUM(x * n) FROM (SELECT x, COUNT(*) n FROM v GROUP BY x)), SUM(f)
            FROM (SELECT k, SUM(id) s, SUM(1e0 / (id + 1)) f, SUM(x) x FROM v GROUP BY k)""")

    def poll_masters(self):
        self.cluster.send_request(random.choice(self.cluster.master_ids), "GET", f"/api/v1/jobs/{random.choice(list(self.stream_ids.values()))}", None, 2)

    def submit_stream(self, stream):
        script = ("CREATE TABLE source (p BIGINT, seq BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '2' SECOND) "
                  f"{self.kafka.format_options('events')};" if stream == "ingest" else
                  f"CREATE TABLE source (p BIGINT, seq BIGINT) {self.kafka.format_options('kafka_middle')};")
        script += "".join(self.declare_table(name, columns) + f"INSERT INTO {name} {query};" for name, (columns, query) in STREAM_SINKS[stream].items())
        resumed_id = self.stream_ids.get(stream)
        parallelism = random.Random(f"{resumed_id}").randint(1, 5)
        self.stream_ids[stream] = self.submit_job(script, f"{stream}-{resumed_id}", resumed_id, {"parallelism.default": str(parallelism)})

    def try_resume_stream(self, stream):
        with contextlib.suppress(RequestRefused):
            if self.cluster.get_job(self.stream_ids[stream])["state"] in TERMINAL_STATES:
                self.submit_stream(stream)
            return True

    def restart_stream(self):
        """A repetition ends the resumed job before or near its first checkpoint."""
        stream = random.choice(list(STREAM_SINKS))
        for _ in range(random.choice((1, 1, 2, 3))):
            job_id, command = self.stream_ids[stream], random.choice(("stop", "stop", "cancel", "resolve"))
            self.cluster.call_leader("POST", f"jobs/{job_id}/{'stop' if command == 'stop' else 'cancel'}")
            if command == "resolve":
                with contextlib.suppress(RequestRefused):
                    self.cluster.call_leader("POST", f"jobs/{job_id}/resolve")
            self.cluster.wait_for_job(job_id, 150)
            poll_until(lambda: self.try_resume_stream(stream), 60, 1)
            time.sleep(random.uniform(0, 2))

    def send_events(self):
        for sequence, partition in itertools.product(range(self.sent_count, self.sent_count + 10), range(PARTITION_COUNT)):
            event_time = time.strftime("%F %T", time.gmtime(1_700_000_000 + sequence))
            self.producer.produce("events", json.dumps({"p": partition, "seq": sequence, "t": event_time}), partition=partition)
        self.sent_count += 10
        self.producer.poll(0)

    def read_delta_table(self, name):
        """Records each new version's fencing token and prefixes, and returns the rows of the latest version."""
        files = self.delta_files[name]
        while content := self.minio.read_object(f"{name}/_delta_log/{self.delta_versions[name]:020d}.json"):
            token = {}
            for action in map(json.loads, content.splitlines()):
                if "add" in action:
                    data = io.BytesIO(self.minio.read_object(f"{name}/{urllib.parse.unquote(action['add']['path'])}"))
                    files[action["add"]["path"]] = list(zip(*pyarrow.parquet.ParquetFile(data).read(use_threads=False).to_pydict().values()))
                elif "remove" in action:
                    del files[action["remove"]["path"]]
                elif "txn" in action:
                    token[action["txn"]["appId"].split("/")[2]] = action["txn"]["version"]
            if "epoch" in token:
                self.record_event("token", table=name, token=[token["epoch"], token["attempt"]])
            if name == "delta_raw":
                self.record_event("prefix", table=name, lengths=compute_prefix_lengths(itertools.chain(*files.values())))
            self.delta_versions[name] += 1
        return list(itertools.chain(*files.values()))

    def read_sinks(self):
        self.read_delta_table("delta_raw")
        with contextlib.suppress(psycopg.Error):
            rows = sorted(map(list, self.postgres.run_sql("SELECT * FROM postgres_totals")))
            lengths = [sum(row[2] for row in rows if row[0] == partition) for partition in range(PARTITION_COUNT)]
            self.record_event("prefix", table="postgres_totals", lengths=lengths if rows == compute_totals(lengths) else None)
        return sum(row[2] for row in self.read_delta_table("delta_totals"))

    def set_firewall(self, rules):
        marks = "".join(f"ct state new meta skgid {FIRST_GROUP_ID + index} ct mark set {index + 1};" for index in range(6))
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input="add table inet faults\ndelete table inet faults\n"
                       f"table inet faults {{ chain output {{ type filter hook output priority 0; {marks} {' '.join(rules)} }}; }}\n")

    def inject_node_fault(self):
        cluster, name, seconds = self.cluster, next(self.fault_names), self.fault_random.choice((2, 5, 9))
        leader, worker, masters = cluster.get_leader(), self.fault_random.choice(cluster.worker_ids), cluster.master_ids
        followers = [master for master in masters if master != leader]
        self.record_event("fault", name=name, leader=leader, worker=worker, seconds=seconds)
        action, _, target = name.partition("_")
        node_ids = {"leader": [leader], "masters": masters, "all": list(cluster.nodes), "worker": [worker], "follower": followers[:1],
                    "followers": followers}.get(target)
        if action == "pause":
            for signal_number, delay_seconds in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0)):
                for node_id in node_ids:
                    cluster.signal_node(node_id, signal_number)
                time.sleep(delay_seconds)
        elif action in ("kill", "terminate", "erase", "drain"):
            if action == "drain":
                cluster.call_leader("POST", f"nodes/{worker}/drain")
                self.record_event("drain", is_drained=poll_until(lambda: cluster.get_nodes()[worker]["state"] == "DRAINED", 60, 0.5))
            for node_id in node_ids:
                cluster.signal_node(node_id, signal.SIGTERM if action == "terminate" else signal.SIGKILL)
                cluster.nodes[node_id].process.wait()
                if action in ("erase", "drain"):
                    shutil.rmtree(cluster.nodes[node_id].directory)
            time.sleep(seconds / 2)
            for node_id in node_ids:
                cluster.start_node(node_id)
        elif name != "none":
            sides = {"isolate_leader": ([leader], followers), "cut_master_link": ([leader], followers[:1]), "remove_quorum": (masters, masters),
                     "isolate_leader_with_worker": ([leader, worker], set(cluster.nodes) - {leader, worker}),
                     "isolate_worker": ([worker], cluster.nodes), "cut_worker_from_masters": ([worker], masters)}[name]
            self.set_firewall([f"ct mark {list(cluster.nodes).index(client) + 1} meta l4proto tcp ct original proto-dst {cluster.nodes[server].port} drop;"
                               for client, server in {*itertools.product(*sides), *itertools.product(*sides[::-1])} if client != server])
            start = time.time()
            time.sleep(seconds + 2)
            self.record_event(name, start=start, leader=leader)
            self.set_firewall([])
        for node in cluster.nodes.values():
            if node.process.poll() is not None:
                self.record_event("exit", node_id=node.id, status=node.process.returncode)
                cluster.start_node(node.id)
        cluster.wait_for_nodes()

    def inject_service_fault(self):
        name, seconds = random.choice(("postgres", "kafka", "s3", "s3")), random.choice((2, 5, 8))
        self.record_event("fault", name=name, seconds=seconds)
        with contextlib.ExitStack() as recovery:
            if name == "postgres":
                self.postgres.stop_server(signal.SIGQUIT)
                recovery.callback(self.postgres.start_server)
            elif name == "kafka":
                self.kafka.process.send_signal(signal.SIGSTOP)
                recovery.callback(self.kafka.process.send_signal, signal.SIGCONT)
            else:
                kinds = ("drop_request", "fail_request", "drop_response", "fail_response", "truncate_response", "apply_late")
                self.s3_proxy.select_fault = lambda method, path: random.choice(kinds) if random.random() < 0.5 else None
                recovery.callback(setattr, self.s3_proxy, "select_fault", lambda method, path: None)
            time.sleep(seconds)

    def read_topic(self, topic):
        consumer, rows = self.kafka.create_consumer(topic, PARTITION_COUNT), []
        while messages := consumer.consume(100000, 2):
            rows += [list(json.loads(message.value()).values()) for message in messages if not message.error()]
        return rows

    def run_load(self):
        for topic in ("events", "kafka_middle", "kafka_tags"):
            self.kafka.create_topic(topic, PARTITION_COUNT)
        self.producer = self.kafka.create_producer()
        self.cluster.wait_for_nodes()
        self.cluster.run_job("CREATE TABLE r WITH ('connector' = 'range', 'end' = '1');" + "".join(
            self.declare_table(name) + f"INSERT INTO {name} SELECT id, '0' FROM r GROUP BY id;" for name in LIST_TABLES))
        self.send_events()
        for stream in STREAM_SINKS:
            self.submit_stream(stream)
        poll_until(self.read_sinks, 60, 1)
        loops = [(self.send_events, 0.4), (self.read_sinks, 1), (self.run_transaction, 0.3), (self.run_transaction, 0.3), (self.read_lists, 0.5),
                 (self.read_lists, 1), (self.read_stream_tables, 1.5), (self.run_shuffle, 8), (self.restart_stream, 14), (self.poll_masters, 0.3),
                 (self.inject_node_fault, 7)]
        threads = [self.start_loop(*loop) for loop in loops + [(self.inject_service_fault, 35)] * (self.arguments.faults != "none")]
        time.sleep(self.arguments.seconds)
        self.is_ending.set()
        deadline = time.monotonic() + 100
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))
        for stream in STREAM_SINKS:
            self.try_resume_stream(stream)
        self.producer.flush(60)
        poll_until(lambda: self.read_sinks() >= self.sent_count * PARTITION_COUNT, 60, 1)
        poll_until(lambda: self.postgres.run_sql("SELECT COUNT(*) FROM postgres_windows")[0][0] >= len(compute_windows(self.sent_count)), 30, 1)
        for job_id in self.stream_ids.values():
            self.cluster.call_leader("POST", f"jobs/{job_id}/stop")
            self.cluster.wait_for_job(job_id, 40)
        rows = {name: self.read_delta_table(name) if name.startswith("delta") else self.read_topic(name) if name.startswith("kafka") else
                self.postgres.run_sql(f"SELECT * FROM {name}") for name in (*LIST_TABLES, "kafka_tags", *itertools.chain(*STREAM_SINKS.values()))}
        self.record_event("final", rows=rows, sent_count=self.sent_count, jobs=self.cluster.call_leader("GET", "jobs")["jobs"])


def compute_prefix_lengths(rows):
    """Returns None unless rows has each sequence number of a prefix of each partition exactly once."""
    sequences = [[] for _ in range(PARTITION_COUNT)]
    for partition, sequence in rows:
        sequences[partition].append(sequence)
    return list(map(len, sequences)) if all(sorted(values) == list(range(len(values))) for values in sequences) else None


def compute_totals(lengths):
    return [[partition, key, len(values), sum(values)] for partition, length in enumerate(lengths) for key in range(KEY_COUNT)
            if (values := range(key, length, KEY_COUNT))]


def compute_windows(sent_count):
    return [[partition, first, WINDOW_SECONDS] for partition in range(PARTITION_COUNT) for first in range(0, sent_count - WINDOW_SECONDS - 2, WINDOW_SECONDS)]


def check_record(path, check_condition):
    events = collections.defaultdict(list)
    for event in map(json.loads, open(path)):
        events[event["kind"]].append(event)
    [final] = events["final"]
    rows, jobs = final["rows"], {job["id"]: job for job in final["jobs"]}
    job_ids, end_times, successor_ids, cancelled_ids, resolutions = {}, {}, {}, set(), []
    for request in events["request"]:
        reply, status = request["reply"], request["status"]
        check_condition("API1 BR7 no status 500, and no unknown job", status not in (404, 500), request)
        if request["request_id"]:
            check_condition("STR6 a valid submission is not refused permanently",
                            status in (None, 200, 421, 503, 504) or reply.get("code") == "SERVICE_UNAVAILABLE", request)
        if request["path"].endswith("/cancel"):
            cancelled_ids.add(request["path"].split("/")[-2])
        if request["path"].endswith("/resolve") and status in (None, 200, 504):
            resolutions.append((request["path"].split("/")[-2], request["start"]))
        for partition in events["remove_quorum"] + events["isolate_leader"] + events["isolate_leader_with_worker"]:
            if (partition["start"] < request["start"] and request["end"] < partition["end"] and "/jobs" in request["path"]
                    and (partition["kind"] == "remove_quorum" or partition["leader"] == request["master"])):
                check_condition("P5 BR13 a master without a quorum confirms nothing", status != 200, request)
        if status != 200 or not isinstance(reply, dict):
            continue
        if "jobId" in reply:
            check_condition("P5 one job per request id", job_ids.setdefault(request["request_id"], reply["jobId"]) == reply["jobId"], request)
            check_condition("BR7 an acknowledged job exists", reply["jobId"] in jobs, request)
            if request["resumed_id"]:
                check_condition("STR6 one successor", successor_ids.setdefault(request["resumed_id"], reply["jobId"]) == reply["jobId"], request)
        elif "state" in reply and "/jobs/" in request["path"]:
            if reply["state"] in TERMINAL_STATES or end_times.get(reply["id"], request["end"]) < request["start"]:
                end_times.setdefault(reply["id"], request["end"])
                check_condition("P2 a terminal state is final", reply["state"] == jobs.setdefault(reply["id"], reply)["state"], request)
            if request["path"].endswith("/resolve"):
                check_condition("OPS2 resolve ends the job", reply["state"] in TERMINAL_STATES, request)
    check_condition("P5 request ids share no job", len(set(job_ids.values())) == len(job_ids), job_ids)

    def get_outcome(request_id):
        job = jobs.get(job_ids.get(request_id), {"state": "REFUSED", "error": None})
        error = str(job["error"])
        return ("RESOLVED" if "operator gave up" in error else
                "CONFLICT" if "SINK_CONFLICT" in error and request_id.startswith("transaction") else job["state"])

    for request_id, job_id in job_ids.items():
        job = jobs.get(job_id, {})
        details = (request_id, job_id, job.get("state"), job.get("error"), job.get("waitCauses"))
        check_condition("BR1 BR9 every job ends, and none fails", get_outcome(request_id) in ("SUCCEEDED", "CANCELLED", "STOPPED", "RESOLVED", "CONFLICT"), details)
        check_condition("OPS2 only a request cancels a job", job.get("state") != "CANCELLED" or job_id in cancelled_ids, details)
    check_condition("API1 a refused submission creates no job", set(jobs) <= set(job_ids.values()), set(jobs) - set(job_ids.values()))
    print(dict(collections.Counter(f"{request_id.split('-')[0]} {get_outcome(request_id)}" for request_id in job_ids)))

    def parse_tags(text):
        return [int(tag) for tag in text.split(",") if tag != "0"]

    orders = {table: parse_tags(rows[table][0][1]) for table in LIST_TABLES} | {"kafka_tags": [row[0] for row in rows["kafka_tags"]]}
    sorter = graphlib.TopologicalSorter()
    for table in LIST_TABLES:
        check_condition("BR3 a list table has one row", len(rows[table]) == 1, rows[table])
        for earlier, later in itertools.pairwise(orders[table]):
            sorter.add(later, earlier)
    cycle = None
    try:
        sorter.prepare()
    except graphlib.CycleError as error:
        cycle = error.args[1]
    check_condition("DELTA2 PG4 the version orders have no cycle", not cycle, cycle)
    for query in events["lists"]:
        query["tags"] = {table: [tag for name, text in query["rows"] if name == table for tag in parse_tags(text)] for table in query["tables"]}
        for table, tags in query["tags"].items():
            check_condition("BR4 BR6 a read is a prefix of the version order",
                            len(set(tags)) == len(tags) if table == "kafka_tags" else tags == orders[table][:len(tags)], (query["job_id"], table, tags))
    for transaction in events["transaction"]:
        tag, request_id = transaction["tag"], f"transaction-{transaction['tag']}"
        outcome, job_id = get_outcome(request_id), job_ids.get(request_id)
        counts = {table: orders[table].count(tag) for table in transaction["tables"]}
        check_condition(f"BR3 BR4 effect of a {outcome} transaction",
                        set(counts.values()) <= {"SUCCEEDED": {1}, "RESOLVED": {0, 1}}.get(outcome, {0}), (tag, job_id, counts))
        for query in events["lists"]:
            visibility = {table: tag in tags for table, tags in query["tags"].items() if table in transaction["tables"]}
            details = (tag, job_id, query["job_id"], visibility)
            if visibility and outcome == "SUCCEEDED":
                check_condition("BR4 P2 a query sees whole commits", len(set(visibility.values())) == 1, details)
                if end_times.get(job_id, query["start"]) < query["start"]:
                    check_condition("BR3 a query sees a confirmed commit", all(visibility.values()), details)
            elif visibility and outcome != "RESOLVED":
                check_condition("BR4 a query sees no unsuccessful job", not any(visibility.values()), details)
    ingest_ids = {job_id for request_id, job_id in job_ids.items() if request_id.startswith("ingest")}
    for query in events["counts"]:
        counts = {name: int(count) for name, count in query["rows"]}
        # `job resolve` accepts a partly published checkpoint until a successor publishes it.
        if not any(job_id in ingest_ids and start < query["end"] and query["start"] < start + 30 for job_id, start in resolutions):
            check_condition("P2 a query sees one checkpoint", len(set(counts.values())) == 1, query)
        check_condition("BR6 queries never go backward", all(int(count) <= counts.get(name, int(count)) for earlier in events["counts"]
                                                           if earlier["end"] < query["start"] for name, count in earlier["rows"]), query)
    for query in events["shuffle"]:
        check_condition("P1 a shuffle has the failure-free result", query["rows"] == events["shuffle"][0]["rows"]
                        and list(map(int, query["rows"][0][:3])) == [SHUFFLE_KEY_COUNT, sum(range(SHUFFLE_ROW_COUNT)), 0], query)
    for table in rows:
        for earlier, later in itertools.pairwise(event["lengths"] for event in events["prefix"] if event["table"] == table):
            check_condition("BR5 BR6 P3 states are growing prefixes", earlier and later and all(map(int.__le__, earlier, later)), (table, earlier, later))
        for earlier, later in itertools.pairwise(event["token"] for event in events["token"] if event["table"] == table):
            check_condition("BR8 P6 Delta tokens never decrease", earlier <= later, (table, earlier, later))
    sent_count, partitions = final["sent_count"], range(PARTITION_COUNT)
    raw_rows, totals = list(map(list, itertools.product(partitions, range(sent_count)))), compute_totals([sent_count] * PARTITION_COUNT)
    for table, expected in {
            "kafka_middle": raw_rows, "delta_raw": raw_rows, "postgres_totals": totals, "delta_totals": totals,
            "postgres_windows": compute_windows(sent_count), "postgres_last": [[partition, sent_count - 1] for partition in partitions],
            "postgres_top": [row for row in totals if (sent_count - 1 - row[1]) % KEY_COUNT < 3]}.items():
        check_condition("BR5 STR1 STR6 final stream results", sorted(rows[table]) == expected,
                        (table, len(rows[table]), len(expected), sorted(set(map(tuple, rows[table])) ^ set(map(tuple, expected)))[:10]))
    for drain in events["drain"]:
        check_condition("OPS4 a drain ends", drain["is_drained"], drain)
    check_condition("REC4 no node exits by itself", not events["exit"], events["exit"])
    check_condition("the harness has no error", not events["harness_error"], events["harness_error"])


def run_main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("run", "check"))
    parser.add_argument("record", type=Path)
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", default=",".join(FAULT_NAMES), help="node fault names, or none")
    parser.add_argument("--master-option", action="append", default=[])
    arguments = parser.parse_args()
    if arguments.command == "run":
        clone_newnet = 0x40000000
        if ctypes.CDLL(None, use_errno=True).unshare(clone_newnet):
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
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
