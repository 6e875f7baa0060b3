#!/usr/bin/env python3
"""Times MERGE and DELETE on a running cluster and on Spark with Delta, alternately, and compares the tables.

KEELSON_SERVER is the leader's URL and KEELSON_TOKEN a token. SPARK_HOME and JAVA_HOME are as for
queries/spark-session; the jars must include Delta.
"""

import argparse
import json
import os
import shutil
import subprocess
import time
import urllib.request
import uuid
from pathlib import Path

DAY_COUNT = 30
MERGE = """MERGE INTO {scans} t USING {source} s ON t.id = s.id WHEN MATCHED AND s.fee_cents < 500 THEN DELETE
WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"""
STATEMENTS_BY_NAME = {
    "MERGE of 1,000 rows": MERGE.replace("source", "small"),
    "MERGE of 11%": MERGE.replace("source", "large"),
    "DELETE of one row": "DELETE FROM {scans} WHERE id = 1234",
    "DELETE of 10%": "DELETE FROM {scans} WHERE fee_cents < 500",
}
CHECKSUM = "SELECT COUNT(*), SUM(id), SUM(fee_cents * depot), SUM(ASCII(email) * grams) FROM {scans}"


def call_api(path, body=None):
    request = urllib.request.Request(
        f"{os.environ['KEELSON_SERVER']}/api/v1/{path}",
        body and json.dumps(body).encode(),
        {"Authorization": f"Bearer {os.environ['KEELSON_TOKEN']}", "Content-Type": "application/json"},
    )
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def run_script(script):
    """Returns the values of the script's result."""
    job_path = "jobs/" + call_api("jobs", {"requestId": str(uuid.uuid4()), "script": script})["jobId"]
    while (job := call_api(job_path + "?waitMillis=30000"))["state"] in ("QUEUED", "RUNNING", "COMMITTING"):
        pass
    if job["state"] != "SUCCEEDED":
        raise RuntimeError(job["error"])
    return [value for row in call_api(job_path + "/result")["rows"] for value in row] if job["hasResult"] else []


def run_on_keelson(statement, paths_by_name):
    declarations = "".join(
        f"CREATE TABLE {name}_table WITH ('connector' = 'delta', 'path' = '{path}');"
        for name, path in paths_by_name.items()
    )
    return run_script(declarations + statement.format_map({name: f"{name}_table" for name in paths_by_name}))


def run_on_spark(spark, statement, paths_by_name):
    text = statement.format_map({name: f"delta.`{path}`" for name, path in paths_by_name.items()})
    print(text.replace("\n", " "), file=spark.stdin, flush=True)
    return [spark.stdout.readline().strip() for _ in range(int(spark.stdout.readline()))]


def generate_table(path, row_count, id_expression, table_row_count, clauses=""):
    """Ids grow with the day, and a few customers and depots have most rows."""
    run_script(f"""
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '{row_count}');
        CREATE TABLE t {clauses} WITH ('connector' = 'delta', 'path' = '{path}') AS
        SELECT id, customer, CAST(POWER(RAND(), 3) * 300 AS INT) AS depot, RAND_INTEGER(5000) AS fee_cents,
          RAND_INTEGER(30000) AS grams, SUBSTR(MD5(CAST(customer AS VARCHAR)), 1, 12) || '@example.com' AS email,
          ARRAY['sorted', 'loaded', 'delivered'][1 + RAND_INTEGER(3)] AS status,
          DATE '2027-01-01' + CAST(id * {DAY_COUNT} / {table_row_count} AS INT) AS scan_day
        FROM (SELECT {id_expression} AS id, CAST(POWER(RAND(), 4) * 1e6 AS BIGINT) AS customer FROM numbers)""")


def time_statement(statement, engines_by_name, directory, run_count):
    """Returns the seconds of each engine's runs, after one untimed run."""
    paths_by_name = {name: directory / name for name in ("scans", "small", "large")}
    seconds_by_engine = {name: [] for name in engines_by_name}
    checksums = set()
    for _ in range(run_count + 1):
        for name, run_statement in engines_by_name.items():
            shutil.copytree(directory / "original", paths_by_name["scans"])
            start_seconds = time.monotonic()
            run_statement(statement, paths_by_name)
            seconds_by_engine[name].append(round(time.monotonic() - start_seconds, 2))
            checksums.add(tuple(run_on_keelson(CHECKSUM, paths_by_name)))
            shutil.rmtree(paths_by_name["scans"])
    if len(checksums) > 1:
        raise RuntimeError(f"The tables differ after {statement}: {checksums}")
    return {name: seconds[1:] for name, seconds in seconds_by_engine.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="gets the tables, unless it has them")
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--no-spark", action="store_true")
    arguments = parser.parse_args()
    directory, row_count = arguments.directory.resolve(), arguments.rows
    if not directory.exists():
        generate_table(directory / "original", row_count, "id", row_count, "PARTITIONED BY (scan_day)")
        generate_table(directory / "small", 1000, f"{row_count} + (100 - id) * {row_count // 20_000}", row_count)
        generate_table(directory / "large", row_count * 11 // 100, "id * 10", row_count)
    engines_by_name = {"Keelson": run_on_keelson}
    if not arguments.no_spark:
        options = (
            "-XX:+IgnoreUnrecognizedVMOptions -Dspark.sql.extensions=io.delta.sql.DeltaSparkSessionExtension"
            " -Dspark.sql.catalog.spark_catalog=org.apache.spark.sql.delta.catalog.DeltaCatalog"
            f" -Dspark.databricks.delta.snapshotPartitions=1 -Djava.io.tmpdir={directory}"
        )
        # Spark exits at the end of its input.
        spark = subprocess.Popen(
            [Path(__file__).parent / "queries/spark-session"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=os.environ | {"JDK_JAVA_OPTIONS": options},
        )
        engines_by_name["Spark"] = lambda statement, paths_by_name: run_on_spark(spark, statement, paths_by_name)
    for name, statement in STATEMENTS_BY_NAME.items():
        print(name, time_statement(statement, engines_by_name, directory, arguments.runs), flush=True)


if __name__ == "__main__":
    main()
