"""MIN over the latest scan of each parcel must spill, also if all parcels are in one group. Each row has about 120 bytes.

PARCEL_COUNT, DEPOT_COUNT and WORKER_MEMORY set the sizes. With --control, the same parcels belong to 1,000 depots.
"""

import duckdb

import os
from billing_support import Cluster, EventDirectory, describe_job, format_delta_options, read_delta_rows, run_scenario

PARCEL_COUNT = int(os.environ.get("PARCEL_COUNT", 3_000_000))


def check_behavior(environment, is_control):
    depot_count = 1000 if is_control else int(os.environ.get("DEPOT_COUNT", 1))
    cluster = Cluster(environment, slot_count=2, worker_memory=os.environ.get("WORKER_MEMORY", "512m"))
    scans, database = EventDirectory(environment), duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
    database.execute(f"""CREATE VIEW scans AS SELECT i id, i parcel, i * {depot_count} // {PARCEL_COUNT} depot,
            repeat(md5(i::VARCHAR), 3) address FROM range({PARCEL_COUNT}) r(i);
        COPY scans TO '{scans.directory}/scans.json'""")
    job_id = cluster.wait_for_nodes().submit_job(f"""SET 'parallelism.default' = '1';
        CREATE TABLE scans (id BIGINT, parcel BIGINT, depot BIGINT, address VARCHAR) {scans.options};
        CREATE TABLE totals (depot BIGINT, address VARCHAR, PRIMARY KEY (depot) NOT ENFORCED) {format_delta_options('totals')};
        CREATE VIEW latest AS SELECT * FROM scans QUALIFY ROW_NUMBER() OVER (PARTITION BY parcel ORDER BY id DESC) = 1;
        INSERT INTO totals SELECT depot, MIN(address) FROM latest GROUP BY depot;""")
    job = cluster.wait_for_events(job_id, PARCEL_COUNT, 40, 400)
    rows = sorted(tuple(row.values()) for row in read_delta_rows(environment.directory / "totals"))
    is_exact = rows == database.execute("SELECT depot, MIN(address) FROM scans GROUP BY 1 ORDER BY 1").fetchall()
    return (job["state"] == "RUNNING" and is_exact, f"RUNNING with exact rows at eventCount={PARCEL_COUNT}",
            f"{describe_job(job)}, eventCount={job['stream']['eventCount']}, restartCount={job['stream']['restartCount']}, {is_exact=}")


run_scenario(check_behavior)
