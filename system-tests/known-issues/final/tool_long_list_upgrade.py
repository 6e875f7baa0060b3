"""Updates long lists of a join and of MIN and MAX across an upgrade, a worker kill and rescales, and compares the sink with a model.

RELEASE_VARIABLE names the variable with the old launcher.
"""

import os
import random
from billing_support import Cluster, EventDirectory, PostgresServer, describe_job, poll_until, print_step, run_scenario

PARCEL_COUNT = 30_000


def check_behavior(environment, is_control):
    cluster = Cluster(environment, launcher_variable=os.environ.get("RELEASE_VARIABLE", "KEELSON_272D"), slot_count=4, worker_memory="1g")
    postgres, scans, depots = PostgresServer(environment), EventDirectory(environment, "scans"), EventDirectory(environment, "depots")
    script = f"""SET 'execution.checkpointing.interval' = '500 ms';
        CREATE TABLE scans (id BIGINT, parcel BIGINT, depot BIGINT, address VARCHAR) {scans.options};
        CREATE TABLE depots (depot BIGINT, name VARCHAR) {depots.options};
        CREATE TABLE totals (name VARCHAR, n BIGINT, low VARCHAR, high VARCHAR, PRIMARY KEY (name) NOT ENFORCED) {postgres.format_options('totals')};
        CREATE VIEW latest AS SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY parcel ORDER BY id DESC) AS r FROM scans) s WHERE r = 1;
        INSERT INTO totals SELECT name, COUNT(*), MIN(address), MAX(address) FROM latest JOIN depots USING (depot) GROUP BY name;"""
    generator, latest_rows, depot_names, event_count, results = random.Random(1), {}, {}, 0, []

    def check_round(row_count):
        nonlocal event_count
        rows = [{"id": event_count + index, "parcel": generator.randrange(PARCEL_COUNT), "depot": generator.choice([0, 0, 0, 1, 2]),
                 "address": generator.randbytes(20_000 if index % 500 == 0 else 150).hex()} for index in range(row_count)]
        latest_rows.update({row["parcel"]: row for row in rows})
        scans.write_events(*rows)
        name = f"name-{len(results)}"
        depot_names[name] = len(results) % 3
        depots.write_events({"depot": depot_names[name], "name": name})
        event_count += row_count + 1
        addresses = {name: [row["address"] for row in latest_rows.values() if row["depot"] == depot] for name, depot in depot_names.items()}
        expected = sorted((name, len(values), min(values), max(values)) for name, values in addresses.items())
        job = cluster.wait_for_events(job_id, event_count, 2, 200)
        results.append(poll_until(lambda: sorted(postgres.run_sql("TABLE totals")) == expected, 30, 0.5))
        print_step(results[-1], describe_job(job), job["stream"]["restartCount"])

    job_id = cluster.wait_for_nodes().submit_job(script, None, {"parallelism.default": "2"})
    check_round(PARCEL_COUNT)
    check_round(3000)
    cluster.upgrade_nodes()
    check_round(10_000)
    for parallelism in "131":
        cluster.stop_job(job_id)
        job_id = cluster.submit_job(script, job_id, {"parallelism.default": parallelism})
        check_round(10_000)
    cluster.kill_node("w0")
    cluster.start_node("w0")
    check_round(3000)
    return all(results), "exact rows in each round", results


run_scenario(check_behavior)
