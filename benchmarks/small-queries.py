#!/usr/bin/env python3
"""Prints the rate and the latency of small queries on a local cluster, and verifies each result.

No two queries have the same text. The workload "range" aggregates 100,000 generated rows. The workload "table" joins
one depot's rows of a Delta table of that size with a second table; both are in the catalog.
"""

import argparse
import asyncio
import json
import os
import random
import re
import subprocess
import time
import uuid
from pathlib import Path

ROW_COUNT = 100_000
DEPOT_COUNT = 100
CREATE_NUMBERS = f"CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '{ROW_COUNT}');"
CREATE_TABLES = f"""{CREATE_NUMBERS}
CREATE SCHEMA IF NOT EXISTS small;
CREATE OR REPLACE TABLE small.scans AS SELECT id, MOD(id, {DEPOT_COUNT}) AS depot_id FROM numbers;
CREATE OR REPLACE TABLE small.depots AS
SELECT id AS depot_id, 'depot ' || CAST(id AS VARCHAR) AS name FROM numbers WHERE id < {DEPOT_COUNT}"""
MIN_POLL_SECONDS = 0.005
MAX_POLL_SECONDS = 1


def create_query(workload):
    """Returns a script and the one value of its result."""
    offset = random.randrange(1 << 40)
    if workload == "range":
        sums = f"SELECT SUM(id) AS id_sum FROM numbers GROUP BY MOD(id, {DEPOT_COUNT})"
        script = f"{CREATE_NUMBERS} SELECT SUM(id_sum) + {offset} FROM ({sums}) sums"
        return script, ROW_COUNT * (ROW_COUNT - 1) // 2 + offset
    depot_id = random.randrange(DEPOT_COUNT)
    ids = range(depot_id, ROW_COUNT, DEPOT_COUNT)
    script = f"""SELECT SUM(id) + {offset} FROM small.scans JOIN small.depots USING (depot_id)
        WHERE name = 'depot {depot_id}' GROUP BY name"""
    return script, (ids[0] + ids[-1]) * len(ids) // 2 + offset


class Client:
    """One HTTP connection. A library would take more CPU time than the leader does."""

    def __init__(self, cluster, polls):
        self.cluster, self.polls, self.reader, self.writer = cluster, polls, None, None

    async def __aenter__(self):
        self.reader, self.writer = await asyncio.open_connection("127.0.0.1", self.cluster.leader_port)
        return self

    async def __aexit__(self, *_):
        self.writer.close()

    async def call_api(self, path, body=None):
        return await self.send_request("/api/v1/" + path, json.dumps(body) if body else "")

    async def send_request(self, path, content=""):
        self.writer.write(
            f"{'POST' if content else 'GET'} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\n"
            f"Authorization: Bearer {self.cluster.token}\r\nContent-Length: {len(content)}\r\n\r\n{content}".encode()
        )
        head = await self.reader.readuntil(b"\r\n\r\n")
        response = json.loads(await self.reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1])))
        if head.split()[1] != b"200":
            raise RuntimeError(response)
        return response

    async def run_script(self, script, has_result=True):
        start_time = time.monotonic()
        job = await self.call_api("jobs", {"requestId": str(uuid.uuid4()), "script": script})
        job_path = "jobs/" + job["jobId"]
        while job.get("state") in (None, "QUEUED", "RUNNING", "COMMITTING"):
            if self.polls:
                await asyncio.sleep(min(MAX_POLL_SECONDS, max(MIN_POLL_SECONDS, (time.monotonic() - start_time) / 4)))
            job = await self.call_api(job_path if self.polls else job_path + "?waitMillis=30000")
        if job["state"] != "SUCCEEDED":
            raise RuntimeError((await self.call_api(job_path))["error"])
        return (await self.call_api(job_path + "/result"))["rows"] if has_result else []

    async def run_statement(self, sql):
        page = await self.send_request("/v1/statement", sql)
        rows = []
        while "nextUri" in page:
            page = await self.send_request(page["nextUri"].removeprefix("http://127.0.0.1"))
            rows += [list(map(str, row)) for row in page.get("data", [])]
        if "error" in page:
            raise RuntimeError(page["error"])
        return rows


class LocalCluster:
    def __init__(self, launcher, directory):
        status = subprocess.check_output([launcher, "cluster", "status", "--cluster", directory, "--json"])
        self.nodes = json.loads(status)["nodes"]
        leader_pid = next(node["pid"] for node in self.nodes if node["leader"])
        command = Path(f"/proc/{leader_pid}/cmdline").read_text()
        self.leader_port = int(re.search(r"--rest-listen[=\0][^:]*:(\d+)", command)[1])
        self.token = next(Path(directory).glob("credentials/*submit*")).read_text().strip()

    def read_cpu_seconds(self):
        seconds_by_role = {"leader": 0, "master": 0, "worker": 0, "client": time.process_time()}
        for node in self.nodes:
            ticks = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")")[-1].split()[11:13]
            role = "leader" if node["leader"] else node["role"]
            seconds_by_role[role] += sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
        return seconds_by_role


async def measure_clients(cluster, client_count, arguments):
    latencies = []
    start_time, start_cpu_seconds = time.monotonic(), cluster.read_cpu_seconds()

    async def run_client():
        due_time = start_time + random.random() * arguments.interval
        async with Client(cluster, arguments.poll) as client:
            while due_time < start_time + arguments.seconds:
                if arguments.interval:
                    await asyncio.sleep(due_time - time.monotonic())
                script, expected_value = create_query(arguments.workload)
                rows = await (client.run_statement if arguments.trino else client.run_script)(script)
                if rows != [[str(expected_value)]]:
                    raise RuntimeError(f"{script} returns {rows}; expected {expected_value}")
                latencies.append(time.monotonic() - due_time)
                due_time = due_time + arguments.interval if arguments.interval else time.monotonic()

    await asyncio.gather(*(run_client() for _ in range(client_count)))
    latencies.sort()
    count = len(latencies)
    cpu_times = ", ".join(
        f"{role} {1000 * (seconds - start_cpu_seconds[role]) / count:.2f}"
        for role, seconds in cluster.read_cpu_seconds().items()
    )
    print(
        f"{client_count} clients: {count / (time.monotonic() - start_time):.0f} queries/s, "
        f"p50 {1000 * latencies[count // 2]:.1f} ms, p99 {1000 * latencies[count * 99 // 100]:.0f} ms; "
        f"CPU ms per query: {cpu_times}",
        flush=True,
    )


async def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", required=True, help="the directory of a running local cluster")
    parser.add_argument("--launcher", default=Path(__file__).resolve().parents[1] / "keelson")
    parser.add_argument("--workload", choices=["range", "table"], default="range")
    parser.add_argument("--clients", default="16,16,128,1", help="the client counts of consecutive runs")
    parser.add_argument("--seconds", type=float, default=20, help="the duration of a run")
    parser.add_argument("--interval", type=float, default=0, help="seconds between the starts of a client's queries")
    parser.add_argument("--poll", action="store_true", help="sleeps between status requests that do not wait")
    parser.add_argument("--trino", action="store_true", help="uses Trino's protocol; needs --workload table")
    arguments = parser.parse_args()
    cluster = LocalCluster(arguments.launcher, arguments.cluster)
    if arguments.workload == "table":
        async with Client(cluster, False) as client:
            await client.run_script(CREATE_TABLES, has_result=False)
    for client_count in map(int, arguments.clients.split(",")):
        await measure_clients(cluster, client_count, arguments)


asyncio.run(main())
