"""Resumes queries with edited conditions, and compares each accepted edit with a batch job.

FIRST_LAUNCHER names the environment variable of the launcher that starts the jobs. QUERY_PATTERN selects queries by name.
"""

import os
import re
from concurrent.futures import ThreadPoolExecutor

from edit_support import SETTINGS, SetupError, query_rows, read_text_rows, run_batch, stop_after_events
from node_support import run_check, support
from upgrade_support import start_release, submit_stream

COLUMNS = "phase INT, id INT, k INT, v BIGINT, w INT, s VARCHAR, t TIMESTAMP, a ARRAY<INT>"
# {e} is the filtered input. The key condition applies to the output column k.
QUERIES = {
    "sum": "SELECT k, SUM(v) n FROM {e} GROUP BY k",
    "average": "SELECT k, CAST(AVG(v) * 100 AS BIGINT) + MAX(v) n FROM {e} GROUP BY k",
    "distinct_calls": "SELECT k, COUNT(DISTINCT v) + COUNT(DISTINCT id) n FROM {e} GROUP BY k",
    "distinct_call": "SELECT k, COUNT(DISTINCT v) n FROM {e} GROUP BY k",
    "distinct_and_count": "SELECT k, COUNT(DISTINCT v) + COUNT(*) n FROM {e} GROUP BY k",
    "rollup": "SELECT COALESCE(k, 99) k, SUM(v) n FROM {e} GROUP BY ROLLUP(k)",
    "median": "SELECT k, PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY v) n FROM {e} GROUP BY k",
    "union_expression": "SELECT COALESCE(x, 0) k, SUM(v) n FROM (SELECT k x, v FROM {e} UNION ALL SELECT w, v FROM events) GROUP BY COALESCE(x, 0)",
    "joined_expression": "SELECT zone / 10 k, SUM(v) n FROM {e} e JOIN rates USING (k) GROUP BY zone / 10",
    "left_joined_key": "SELECT COALESCE(rate, 0) k, SUM(v) n FROM {e} e LEFT JOIN rates USING (k) GROUP BY COALESCE(rate, 0)",
    "joined_key": "SELECT r.k, SUM(v * rate) n FROM {e} e JOIN rates r ON e.k = r.k GROUP BY r.k",
    "join_after": "SELECT r.k, n * rate n FROM (SELECT k, SUM(v) n FROM {e} GROUP BY k) g JOIN (SELECT k, MAX(rate) rate FROM rates GROUP BY k) r ON g.k = r.k",
    "left_join_after": "SELECT g.k, n * rate n FROM (SELECT k, SUM(v) n FROM {e} GROUP BY k) g LEFT JOIN (SELECT k, MAX(rate) rate FROM rates GROUP BY k) r ON g.k = r.k",
    "unnest": "SELECT x k, SUM(v) n FROM {e} e CROSS JOIN UNNEST(a) u(x) GROUP BY x",
    "unnest_after": "SELECT k, SUM(x) n FROM (SELECT k, ARRAY[SUM(v), MAX(v)] b FROM {e} GROUP BY k) CROSS JOIN UNNEST(b) u(x) GROUP BY k",
    "latest": "SELECT k, v n FROM (SELECT k, v, ROW_NUMBER() OVER (PARTITION BY k ORDER BY t DESC) r FROM {e}) WHERE r = 1",
    "deduplicated": "SELECT k, SUM(v) n FROM (SELECT k, v, ROW_NUMBER() OVER (PARTITION BY id ORDER BY t DESC) r FROM {e}) WHERE r = 1 GROUP BY k",
    "running_sum": "SELECT k, MAX(x) n FROM (SELECT k, SUM(v) OVER (PARTITION BY k ORDER BY t) x FROM {e}) GROUP BY k",
    "session": "SELECT k, SUM(v) n FROM TABLE(SESSION(TABLE filtered PARTITION BY k, DESCRIPTOR(t), INTERVAL '1' DAY)) GROUP BY k, window_start, window_end",
    "tumble": "SELECT k, SUM(v) n FROM TABLE(TUMBLE(TABLE filtered, DESCRIPTOR(t), INTERVAL '1' DAY)) GROUP BY k, window_start, window_end",
    "two_sums": "SELECT k, x + y n FROM (SELECT k, SUM(v) x FROM {e} GROUP BY k) JOIN (SELECT k, COUNT(*) y FROM events GROUP BY k) USING (k)",
    "left_sums": "SELECT k, x + y n FROM (SELECT k, SUM(v) x FROM {e} GROUP BY k) LEFT JOIN (SELECT k, COUNT(*) y FROM events GROUP BY k) USING (k)",
    "full_sums": "SELECT k, x + y n FROM (SELECT k, SUM(v) x FROM {e} GROUP BY k) FULL JOIN (SELECT k, COUNT(*) y FROM events GROUP BY k) USING (k)",
    "scalar_lookup": "SELECT k, SUM(v * (SELECT MAX(rate) FROM rates r WHERE r.k = e.k)) n FROM {e} e GROUP BY k",
    "scalar_after": "SELECT k, n * (SELECT rate FROM rates r WHERE r.k = g.k) n FROM (SELECT k, SUM(v) n FROM {e} GROUP BY k) g",
    "exists": "SELECT k, SUM(v) n FROM {e} e WHERE EXISTS (SELECT * FROM rates r WHERE r.k = e.w AND zone > 10) GROUP BY k",
    "not_in_after": "SELECT k, SUM(v) n FROM {e} GROUP BY k HAVING k NOT IN (SELECT k FROM rates WHERE zone > 30)",
    "above_minimum": "SELECT k, SUM(v) n FROM {e} GROUP BY k HAVING SUM(v) > (SELECT MIN(rate) FROM rates)",
    "two_scans": "SELECT e.k, SUM(v * p.rate * q.rate) n FROM {e} e JOIN rates p ON p.k = e.k AND p.zone IN (0, 10, 20, 30) JOIN rates q ON q.k = e.w AND q.zone > 5.5 GROUP BY e.k",
    "two_scans_rounded": "SELECT e.k, SUM(v * p.rate * q.rate) n FROM {e} e JOIN rates p ON p.k = e.k AND p.zone / 10. < 4 JOIN rates q ON q.k = e.w AND q.zone / 10. > 0 GROUP BY e.k HAVING SUM(v) / 100. > 0",
    "stream_scalar": "SELECT k, (SELECT SUM(v) FROM {e} e WHERE e.k = d.k) n FROM (SELECT DISTINCT k FROM events) d",
    "nested": "SELECT k, SUM(n) n FROM (SELECT w, k, SUM(v) n FROM {e} GROUP BY w, k) GROUP BY k",
    "constant_key": "SELECT k, SUM(v) n FROM (SELECT 1 k, v FROM {e} UNION ALL SELECT 2, id FROM events) GROUP BY k",
    "text_key": "SELECT CAST(s AS INT) k, SUM(v) n FROM {e} GROUP BY s",
    "intersect": "SELECT k, SUM(v) n FROM (SELECT k, v FROM {e} INTERSECT ALL SELECT k, v FROM events) GROUP BY k",
    "limit": "SELECT k, SUM(v) n FROM {e} GROUP BY k ORDER BY 2 DESC LIMIT 4",
}
for query_name in ("rollup", "session", "tumble", "full_sums", "text_key"):  # The planner must prove that k is unique.
    QUERIES[query_name] = f"SELECT k, SUM(n) n FROM ({QUERIES[query_name]}) GROUP BY k"
# name: (input filter, key condition) before and after the resume
EDITS = {
    "unchanged": (("w > 0", "k > 1"), ("w > 0", "k > 1")),
    "input_filter": (("w > 0", "k > 1"), ("w > 1", "k > 1")),
    "added_condition": (("w > 0", ""), ("w > 0", "k > 1")),
    "removed_condition": (("w > 0", "k > 1"), ("w > 0", "")),
}
RATES = f"CREATE TABLE rates (k INT, rate INT, zone INT) {support.format_delta_options('rates')};"


def format_query(name, input_filter, condition, prefix=""):
    return (f"CREATE VIEW filtered AS SELECT * FROM events WHERE {input_filter}; {prefix} "
            f"SELECT k, n FROM ({QUERIES[name].format(e='filtered')}) {condition and 'WHERE ' + condition};")


def format_script(name, edit, step_index):
    return (SETTINGS + support.declare_monitored_events(COLUMNS) + RATES
            + ("SET 'stream.snapshot-tables' = 'rates';" if "rates" in QUERIES[name] else "")
            + f"CREATE TABLE totals (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED) {support.format_delta_options(f'{name}-{edit}')};"
            + format_query(name, *EDITS[edit][step_index], "INSERT INTO totals"))


def write_phase(cluster, phase):
    cluster.write_events(dict(phase=phase, id=index % 140, k=index % 5, v=index + 1, w=index % 4, s=str(index % 5),
                              t=f"2024-01-01 00:{index // 60:02}:{index % 60:02}", a=[index % 5, index % 3])
                         for index in range(phase * 100, phase * 100 + 100))


def check_edits(cluster):
    cases = [(name, edit) for name in QUERIES for edit in EDITS if re.search(os.environ.get("QUERY_PATTERN", ""), name)]

    def start_case(case):
        try:
            job_id = submit_stream(cluster, format_script(*case, 0))
            stop_after_events(cluster, job_id, 100)
            return job_id
        except SetupError as error:
            print("not started", case, str(error)[:250], flush=True)

    def resume_case(case, job_id):
        name, edit = case
        if not job_id:
            return None
        response = cluster.post_job(format_script(*case, 1), job_id)
        if "jobId" not in response:
            return None if "condition" in edit else f"refused: {response}"
        try:
            stop_after_events(cluster, response["jobId"], 200)
        except SetupError as error:
            return f"failed: {error}"
        (old_filter, _), (new_filter, condition) = EDITS[edit]
        expected = query_rows(cluster, f"CREATE TABLE events ({COLUMNS}) {support.format_file_options('events', 'json')};" + RATES
                              + format_query(name, f"phase = 0 AND {old_filter} OR phase = 1 AND {new_filter}", condition))
        actual = read_text_rows(cluster, f"{name}-{edit}")
        return None if actual == expected else f"wrong rows {actual}, expected {expected}"

    start_release(cluster, os.environ.get("FIRST_LAUNCHER", "KEELSON"), 16)
    run_batch(cluster, RATES + "INSERT INTO rates VALUES (0, 1, 0), (1, 2, 10), (2, 3, 20), (3, 4, 30), (4, 5, 40)")
    write_phase(cluster, 0)
    with ThreadPoolExecutor(5) as executor:
        job_ids = list(executor.map(start_case, cases))
        start_release(cluster, "KEELSON", 16)
        write_phase(cluster, 1)
        failed_cases = []
        for case, failure in zip(cases, executor.map(resume_case, cases, job_ids)):
            if failure:
                print(case, failure[:420], flush=True)
                failed_cases.append(case)
    return not failed_cases, f"exact rows or a documented refusal in {len(cases)} cases", failed_cases


run_check(check_edits)
