"""Runs operator procedures under a stream job and batch jobs, and compares all sinks with the input after each.

Usage: tool_procedure_load.py [--s3] [--from=LAUNCHER_VARIABLE] PROCEDURE...
"""

import collections
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

from admin_support import MinioServer, read_topic
from node_support import SetupError, print_step, run_check, support, wait_until

WORKER_IDS = ["w1", "w2"]
BATCH_ROW_COUNT = 3_000_000
USES_S3 = "--s3" in sys.argv


class Load:
    def __init__(self, cluster):
        self.cluster = cluster
        self.postgres, self.kafka = postgres, kafka = cluster.start_postgres(), cluster.start_kafka()
        self.table_root = "tables/"
        if USES_S3:
            self.minio = cluster.start_server(MinioServer(cluster.directory))
            cluster.storage, self.table_root = "s3://bucket/storage", "s3://bucket/tables/"
        for argument in sys.argv:
            if argument.startswith("--from="):
                cluster.launcher = os.environ[argument[7:]]
        for topic in ("scans", "charges", "totals", "reports"):
            kafka.create_topic(topic, 2)
        postgres.run_sql("CREATE TABLE rates AS SELECT d::bigint AS depot, (d % 3 + 1)::bigint AS rate FROM generate_series(0, 4999) d")
        self.start_nodes()
        columns = "id BIGINT, depot BIGINT, cents BIGINT"
        self.rates = f"CREATE TABLE rates (depot BIGINT, rate BIGINT) {postgres.format_options('rates')};"
        self.script = f"""SET 'execution.checkpointing.interval' = '2 s'; SET 'parallelism.default' = '2';
            SET 'stream.snapshot-tables' = 'rates'; {self.rates}
            {support.declare_monitored_events(columns)} CREATE TABLE scans ({columns}) {kafka.format_options('scans')};
            CREATE VIEW input AS SELECT * FROM events UNION ALL SELECT * FROM scans;
            CREATE VIEW sums AS SELECT s.depot % 500 AS depot, SUM(cents * rate) AS cents
              FROM (SELECT depot, SUM(cents) AS cents FROM input GROUP BY depot) s JOIN rates r ON s.depot = r.depot GROUP BY s.depot % 500;"""
        self.sinks = {"delta": lambda name: support.format_delta_options(self.table_root + name), "kafka": kafka.format_options,
                      "postgres": postgres.format_options}
        for kind, format_options in self.sinks.items():
            self.script += f"""CREATE TABLE {kind}_charges ({columns}) {format_options('charges')};
                CREATE TABLE {kind}_totals (depot BIGINT, cents BIGINT, PRIMARY KEY (depot) NOT ENFORCED) {format_options('totals')};
                INSERT INTO {kind}_charges SELECT * FROM input; INSERT INTO {kind}_totals SELECT * FROM sums;"""
        self.job_id = self.submit_script(self.script)
        self.file_events, self.kafka_events, self.batch_job_ids, self.send_lock = [], [], [], threading.Lock()
        threading.Thread(target=self.send_events, daemon=True).start()

    def start_nodes(self):
        self.cluster.start_nodes(*WORKER_IDS)

    def submit_script(self, *arguments):
        response = self.cluster.post_job(*arguments)
        if "jobId" not in (response or {}):
            raise SetupError(f"the submission was refused: {response}")
        return response["jobId"]

    def send_events(self):
        next_id = 0
        while not time.sleep(0.5):
            with self.send_lock:
                chunk = [{"id": next_id + index, "depot": random.randrange(5000), "cents": random.randrange(1000)} for index in range(100)]
                next_id += 100
                self.cluster.write_events(chunk[:30])
                self.file_events += chunk[:30]
                self.kafka.send_events("scans", *chunk[30:], partition=random.randrange(2))
                self.kafka_events += chunk[30:]

    def submit_batch(self):
        self.batch_job_ids.append(self.submit_script(
            f"""SET 'batch.lineage-checkpoint.min-recomputation-seconds' = '0'; SET 'batch.scan.max-task-rows' = '200000';
            {support.declare_range('numbers', BATCH_ROW_COUNT)} {self.rates}
            CREATE VIEW counts AS SELECT id % 100 AS bucket, COUNT(*) AS row_count
              FROM (SELECT MIN(id) AS id FROM numbers GROUP BY MD5(CAST(id AS VARCHAR))) JOIN rates ON id % 5000 = depot GROUP BY id % 100;"""
            + "".join(f"""CREATE TABLE {kind}_reports (batch BIGINT, bucket BIGINT, row_count BIGINT) {format_options('reports')};
                INSERT INTO {kind}_reports SELECT {len(self.batch_job_ids)}, * FROM counts;""" for kind, format_options in self.sinks.items())))

    def read_rows(self, kind, name):
        if kind == "postgres":
            return self.postgres.run_sql(f"TABLE {name}")
        if kind == "kafka":
            records = read_topic(self.kafka, name, 2)
            rows = dict(records).values() if name == "totals" else [value for _, value in records]
            return [",".join(map(str, row.values())) for row in rows if row]
        job_id = self.submit_script(f"CREATE TABLE t {self.sinks[kind](name)}; SELECT * FROM t")
        self.cluster.call_api("GET", f"jobs/{job_id}?waitMillis=20000")
        rows, token = [], "0-0"
        while token:
            page = self.cluster.call_api("GET", f"jobs/{job_id}/result?pageToken={token}")
            if "rows" not in page:
                return [self.cluster.describe_job(job_id)]
            rows, token = rows + [",".join(row) for row in page["rows"]], page["nextPageToken"]
        return rows

    def list_differences(self):
        events, totals = self.file_events + self.kafka_events, collections.Counter()
        for event in events:
            totals[event["depot"] % 500] += event["cents"] * (event["depot"] % 3 + 1)
        expected_rows = {
            "charges": ["{id},{depot},{cents}".format(**event) for event in events],
            "totals": [f"{depot},{cents}" for depot, cents in totals.items()],
            "reports": [f"{index},{bucket},{BATCH_ROW_COUNT // 100}" for index in range(len(self.batch_job_ids)) for bucket in range(100)]}
        for kind in reversed(self.sinks):
            for name, expected in expected_rows.items():
                if sorted(rows := self.read_rows(kind, name)) != sorted(expected):
                    return [f"{kind} {name}: {len(rows)} rows {rows[:1]}; expected {len(expected)}"]
        return [description for description in map(self.cluster.describe_job, self.batch_job_ids) if description != "SUCCEEDED"]

    def verify_sinks(self):
        wait_until(lambda: all(map(self.cluster.is_finished, self.batch_job_ids[-2:])), timeout_seconds=90)
        with self.send_lock:
            return wait_until(self.list_differences, lambda values: not values, timeout_seconds=50)

    def run_none(self):
        time.sleep(5)

    def run_upgrade(self):
        cluster = self.cluster
        cluster.stop_nodes(*cluster.master_ids)
        cluster.stop_nodes()
        cluster.launcher = os.environ["KEELSON"]
        self.start_nodes()

    def run_resume(self):
        self.cluster.stop_job(self.job_id)
        self.job_id = self.submit_script(self.script, self.job_id)

    def copy_broker_directory(self, source_name, destination_name):
        kafka = self.kafka
        kafka.process.terminate()
        kafka.process.wait(60)
        shutil.rmtree(kafka.directory / destination_name, ignore_errors=True)
        support.run_setup_command(["cp", "-a", source_name, destination_name], cwd=kafka.directory)
        kafka.process = subprocess.Popen(kafka.process.args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(kafka.is_ready, timeout_seconds=60)

    def run_postgres_client(self, program, *arguments):
        support.run_setup_command([program, "-h", "127.0.0.1", "-p", str(self.postgres.port), "-U", "test", "-d", "postgres", *arguments],
                                  cwd=self.cluster.directory)

    def run_downgrade(self):
        self.run_restore(os.environ["KEELSON"])

    def run_restore(self, trial_launcher=None):
        cluster = self.cluster
        names = cluster.master_ids + ([] if USES_S3 else ["storage", "tables"])
        cluster.stop_nodes(signal_number=random.choice([signal.SIGTERM, signal.SIGKILL]))
        with self.send_lock:
            support.run_setup_command(["tar", "-cf", "backup.tar", *names], cwd=cluster.directory)
            objects = USES_S3 and self.minio.download_objects()
            self.run_postgres_client("pg_dump", "-Fc", "-f", "dump")
            self.copy_broker_directory("data", "backup")
            kafka_event_count = len(self.kafka_events)
        launcher, cluster.launcher = cluster.launcher, trial_launcher or cluster.launcher
        self.start_nodes()
        print_step("after the backup:", self.verify_sinks())
        cluster.launcher = launcher
        cluster.kill_nodes()
        with self.send_lock:
            for name in names + WORKER_IDS:
                shutil.rmtree(cluster.directory / name)
            support.run_setup_command(["tar", "-xmf", "backup.tar"], cwd=cluster.directory)
            if USES_S3:
                self.minio.restore_objects(objects)
            self.run_postgres_client("pg_restore", "--clean", "--if-exists", "dump")
            self.copy_broker_directory("backup", "data")
            del self.kafka_events[kafka_event_count:]
        for master_id in cluster.master_ids:
            (cluster.directory / master_id / "raft/restored").touch()
        self.start_nodes()

    def run_majority(self):
        self.cluster.recover_from_survivor(self.cluster.get_leader_id())
        self.cluster.wait_for_workers(*WORKER_IDS)

    def run_replace(self):
        cluster = self.cluster
        old_id, new_id = cluster.master_ids[0], f"m{int(cluster.master_ids[-1][1:]) + 1}"
        cluster.kill_nodes(old_id)
        cluster.master_ids = cluster.master_ids[1:] + [new_id]
        cluster.start_master(new_id)
        for _ in range(6):
            result = cluster.run_command("node", "replace", old_id, "--with", cluster.format_member(new_id))
            print_step(result)
            if result.is_successful:
                break

    def run_drain(self):
        for worker_id in WORKER_IDS:
            print_step(self.cluster.run_command("node", "drain", worker_id))
            self.cluster.stop_nodes(worker_id)
            shutil.rmtree(self.cluster.directory / worker_id)
            self.cluster.start_worker(worker_id)
            self.cluster.wait_for_workers(worker_id)

    def run_rotate(self):
        cluster = self.cluster
        cluster.stop_job(self.job_id)
        wait_until(lambda: all(map(cluster.is_finished, self.batch_job_ids)), timeout_seconds=90)
        cluster.stop_nodes()
        (cluster.credentials / "encryption.key").rename(cluster.credentials / "previous-encryption.keys")
        (cluster.credentials / "node.token").unlink()
        cluster.create_credentials()
        if USES_S3:
            self.minio.restore_objects({}, "storage/key-digests/")
        else:
            shutil.rmtree(cluster.storage / "key-digests")
        self.start_nodes()
        self.job_id = self.submit_script(self.script, self.job_id)
        (cluster.credentials / "previous-encryption.keys").unlink()
        cluster.stop_nodes(*cluster.master_ids)
        cluster.start_nodes()


def check_procedures(cluster):
    load = Load(cluster)
    for name in ["none"] + [argument for argument in sys.argv[1:] if not argument.startswith("--")]:
        load.submit_batch()
        time.sleep(random.random() * 1.5)
        for part in name.split("+"):
            getattr(load, "run_" + part)()
        differences = load.verify_sinks()
        print_step(name, differences, cluster.describe_job(load.job_id), cluster.describe_job(load.batch_job_ids[-1]))
        if differences:
            return False, "exact sinks", f"after {name}: {differences}"
    return True, "exact sinks", "exact sinks"


run_check(check_procedures, master_count=int(os.environ.get("MASTER_COUNT", 3)))
