"""Runs stream jobs with large row lists while batch jobs change the tasks' memory share, and compares them with DuckDB."""

import random
import threading

import duckdb

from edit_support import SETTINGS, declare_totals, get_event_count, read_rows, run_batch, stop_after_events, submit_stream, support, wait_for_job
from node_support import print_step, run_check

FILE_COUNT, EVENTS_PER_FILE = 5, 50_000
LATEST = "(SELECT * FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY parcel ORDER BY id DESC) = 1)"
QUERIES = {
    "maximum": f"SELECT k, MAX(v) + LENGTH(MAX(s)) + COUNT(*) FROM {LATEST} GROUP BY k",
    "ranks": f"SELECT k, SUM(r * v + LENGTH(s)) FROM (SELECT k, v, s, RANK() OVER (PARTITION BY k ORDER BY v) r FROM {LATEST}) GROUP BY k",
    "joined": f"SELECT k, SUM(n + v + LENGTH(s)) FROM {LATEST} LEFT JOIN (SELECT k, COUNT(*) n FROM events GROUP BY k) USING (k) GROUP BY k",
    "distinct": "SELECT k, COUNT(*) FROM (SELECT DISTINCT k, s FROM events) GROUP BY k",
}


def check_results(cluster):
    generator, is_done = random.Random(1), threading.Event()

    def run_batch_load():
        while not is_done.wait(0.2):
            run_batch(cluster, support.declare_range("numbers", 200_000) + "SELECT COUNT(*) FROM (SELECT DISTINCT id * 7 % 150001 FROM numbers)")

    cluster.start_nodes("w1", slot_count=12, memory="1g")
    scripts = {name: f"""{SETTINGS} {support.declare_monitored_events('id BIGINT, parcel INT, k BIGINT, v BIGINT, s VARCHAR')}
        {declare_totals(name)} INSERT INTO totals {query}""" for name, query in QUERIES.items()}
    job_ids = {name: submit_stream(cluster, script) for name, script in scripts.items()}
    threading.Thread(target=run_batch_load, daemon=True).start()
    for file_index in range(FILE_COUNT):
        event_count = (file_index + 1) * EVENTS_PER_FILE
        cluster.write_events(dict(id=index, parcel=generator.randrange(150_000), k=int(generator.expovariate(0.6)),
                                  v=generator.randrange(10_000), s=str(generator.randrange(99_999)) * 12)
                             for index in range(event_count - EVENTS_PER_FILE, event_count))
        for name, job_id in job_ids.items():
            wait_for_job(cluster, job_id, lambda job: get_event_count(job) >= event_count)
            if file_index in (2, FILE_COUNT - 1):
                stop_after_events(cluster, job_id, event_count)
            if file_index == 2:
                job_ids[name] = submit_stream(cluster, scripts[name], job_id)
        print_step("events:", event_count)
    is_done.set()
    database = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 2})
    database.execute(f"CREATE TABLE events AS FROM read_json('{cluster.directory}/events/*.json')")
    wrong_names = [name for name, query in QUERIES.items()
                   if sorted(database.execute(query).fetchall()) != sorted(read_rows(cluster, name))]
    return not wrong_names, "no wrong table", wrong_names


run_check(check_results)
