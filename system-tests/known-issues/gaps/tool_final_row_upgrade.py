"""Upgrades a job that appends final rows to PostgreSQL, follows the documented upgrade step, and compares its tables with a model.

RELEASE_VARIABLE names the variable with the old launcher. With HAS_OUTAGE=1 (the default), PostgreSQL is down from before the last
window closes until the upgraded job has failed or restored. QUERY_NAMES selects the queries. --control leaves the outage out.
"""

import os
import time
from billing_support import Cluster, EventDirectory, PostgresServer, describe_job, format_time, print_step, run_scenario

KEY_COUNT, START_SECONDS = int(os.environ.get("KEY_COUNT", 2000)), 1704067200
MINUTES = """SELECT k, window_end, SUM(cents) AS cents FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' MINUTE))
    GROUP BY k, window_end"""
QUERIES = {
    "minutes": MINUTES,
    "running": f"SELECT k, window_end, SUM(cents) OVER (PARTITION BY k ORDER BY window_end) FROM ({MINUTES}) m",
    "cascaded": f"SELECT k, DATE_TRUNC('hour', window_end) + INTERVAL '1' HOUR, SUM(cents) FROM ({MINUTES}) m GROUP BY k, DATE_TRUNC('hour', window_end)",
}
EXPECTED = {"minutes": (48 * KEY_COUNT, 48 * KEY_COUNT), "running": (48 * KEY_COUNT, 1176 * KEY_COUNT), "cascaded": (KEY_COUNT, 48 * KEY_COUNT)}


def check_behavior(environment, is_control):
    names, has_outage = os.environ.get("QUERY_NAMES", "minutes").split(), os.environ.get("HAS_OUTAGE", "1") == "1" and not is_control
    cluster = Cluster(environment, launcher_variable=os.environ.get("RELEASE_VARIABLE", "KEELSON_272D"), slot_count=int(os.environ.get("SLOT_COUNT", 1)),
                      worker_memory="1g")
    postgres, events = PostgresServer(environment), EventDirectory(environment)
    script = f"""SET 'execution.checkpointing.interval' = '400 ms';
        CREATE TABLE events (k VARCHAR, cents BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '30' MINUTE) {events.options};"""
    for name in names:
        script += f"CREATE TABLE {name}_totals (k VARCHAR, end_time TIMESTAMP(3), cents BIGINT) {postgres.format_options(name + '_totals')}; INSERT INTO {name}_totals {QUERIES[name]};"
    event_count = 0

    def write_minutes(minutes, prefix="depot", key_count=KEY_COUNT):
        nonlocal event_count
        events.write_events(*({"k": f"{prefix}-{key}", "cents": 1, "t": format_time(START_SECONDS + 60 * minute + 30)}
                              for minute in minutes for key in range(key_count)))
        event_count += len(minutes) * key_count

    def read_totals():
        return {name: tuple(map(int, postgres.run_sql(f"SELECT COUNT(*), COALESCE(SUM(cents), 0) FROM {name}_totals WHERE k LIKE 'depot%'")[0])) for name in names}

    job_id = cluster.wait_for_nodes().submit_job(script)
    for minute in range(48):
        write_minutes([minute])
        cluster.wait_for_events(job_id, event_count, 0)
    if has_outage:
        postgres.stop_server()
        time.sleep(2)
    print_step("before the upgrade", cluster.get_stream(job_id))
    cluster.slot_count = 3
    cluster.upgrade_nodes()
    job = cluster.wait_for_job(job_id, 40 if has_outage else 8)
    print_step("after the upgrade", describe_job(job))
    if has_outage:
        postgres.start_server()
        job = cluster.wait_for_job(job_id, 10)
    print_step("before the resume", read_totals())
    if "last-final-time" in describe_job(job):
        last_time = max(postgres.run_sql(f"SELECT COALESCE(MAX(end_time), '2024-01-01') FROM {name}_totals")[0][0] for name in names)
        print_step("last-final-time", last_time)
        job_id = cluster.submit_job(script, job_id, {"stream.resume.last-final-time": str(last_time)})
    for minutes in (range(48, 80), range(80, 110)):
        write_minutes(minutes, "clock", 20)
        job = cluster.wait_for_events(job_id, event_count, 4)
    expected = {name: EXPECTED[name] for name in names}
    return read_totals() == expected, f"(rows, cents) {expected}", f"{read_totals()}, {describe_job(job)}"


run_scenario(check_behavior)
