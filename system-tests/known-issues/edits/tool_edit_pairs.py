"""Resumes queries over equal operators with an edited condition. An accepted edit must give the rows of a batch job."""

import os
from concurrent.futures import ThreadPoolExecutor

from edit_support import SETTINGS, SetupError, query_rows, read_text_rows, resume_stream, run_batch, run_stream, support
from node_support import run_check
from upgrade_support import start_release

COLUMNS = "k BIGINT, kind VARCHAR, v BIGINT"
RATES = f"CREATE TABLE rates (k BIGINT, rate BIGINT, zone INT) {support.format_delta_options('rates')};"
VIEWS = "".join(f"CREATE VIEW {kind}s AS SELECT k, SUM(v) n FROM events WHERE kind = '{kind}' GROUP BY k;"
                for kind in ("charge", "refund"))
LIMIT = "(SELECT k, MAX(rate) rate FROM rates WHERE zone = %d GROUP BY k)"
UNION = "SELECT 1, k, n FROM charges %s UNION ALL SELECT 2, k, n FROM refunds %s"
# name: (query, original text, edited text)
EDITS = {
    "union_added": (UNION % ("WHERE n < 50", "{}"), "", "WHERE n < 50"),
    "union_changed": (UNION % ("WHERE n < 50", "WHERE n < {}"), "500", "50"),
    "union_subquery": (UNION % ("WHERE k IN (SELECT k FROM rates WHERE rate > 60)", "{}"), "", "WHERE k IN (SELECT k FROM rates WHERE rate > 60)"),
    "operands": ("SELECT 1, k, c.n - r.n FROM charges c JOIN refunds r USING (k) WHERE {}", "c.n > r.n", "r.n > c.n"),
    "comparison": ("SELECT 1, k, c.n - r.n FROM charges c JOIN refunds r USING (k) WHERE {}", "c.n > r.n", "c.n < r.n"),
    "difference": ("SELECT 1, k, c.n - r.n FROM charges c JOIN refunds r USING (k) WHERE {} > 5", "c.n - r.n", "r.n - c.n"),
    "operands_then_sum": ("SELECT 1, k / 9, SUM(c.n - r.n) FROM charges c JOIN refunds r USING (k) WHERE {} GROUP BY k / 9", "c.n > r.n", "r.n > c.n"),
    "left_where": ("SELECT 1, k, c.n - r.n FROM charges c LEFT JOIN refunds r USING (k) WHERE COALESCE({}, TRUE)", "c.n > r.n", "r.n > c.n"),
    "left_on": ("SELECT 1, c.k, c.n - COALESCE(r.n, 0) FROM charges c LEFT JOIN refunds r ON c.k = r.k AND {}", "c.n > r.n", "r.n > c.n"),
    "not_exists": ("SELECT 1, k, n FROM charges c WHERE NOT EXISTS (SELECT * FROM refunds r WHERE c.k = r.k AND {})", "c.n > r.n", "r.n > c.n"),
    "self_anti": ("SELECT 1, k, SUM(v) FROM events a WHERE NOT EXISTS (SELECT * FROM events b WHERE a.k = b.k AND {}) GROUP BY k", "a.v > b.v", "b.v > a.v"),
    "two_limits": (f"SELECT 1, k, n + p.rate + q.rate FROM charges JOIN {LIMIT % 1} p USING (k) JOIN {LIMIT % 2} q USING (k) WHERE n < {{}}.rate", "q", "p"),
    "joined_limits": (f"SELECT 1, k, n FROM charges c WHERE EXISTS (SELECT * FROM {LIMIT % 1} p JOIN {LIMIT % 2} q ON p.k = q.k AND {{}} WHERE p.k = c.k)", "p.rate < q.rate", "q.rate < p.rate"),
    "latest_rate": ("SELECT 1, k, n FROM charges c WHERE EXISTS (SELECT * FROM rates p WHERE p.k = c.k AND n < p.rate AND NOT EXISTS (SELECT * FROM rates q WHERE q.k = p.k AND {}))", "q.zone > p.zone", "p.zone > q.zone"),
    "scalar": ("SELECT 1, k, n FROM charges WHERE n < (SELECT MAX(rate) FROM rates WHERE zone = {})", "2", "1"),
    "left_null": ("SELECT 1, k, n FROM charges LEFT JOIN (SELECT k, MAX(rate) rate FROM rates WHERE zone = {} GROUP BY k) USING (k) WHERE rate IS NULL", "3", "1"),
    "constant": ("SELECT 1, k, n FROM charges WHERE {}", "1 = 1", "1 = 0"),
    "constant_removed": ("SELECT 1, k, n FROM charges WHERE {}", "1 = 0", "1 = 1"),
    "other_operator": ("SELECT 1, k, n FROM {}", "charges", "charges WHERE k IS NULL"),
    "except_all": ("SELECT 1, k, COUNT(*) FROM (SELECT k FROM events EXCEPT ALL SELECT k FROM events WHERE kind = 'refund') GROUP BY k {}", "HAVING k > 1", ""),
    "rollup": ("SELECT GROUPING(k), COALESCE(k, 0), SUM(v) FROM events GROUP BY ROLLUP(k) {}", "HAVING GROUPING(k) = 0", ""),
    "any_stream": ("SELECT 1, k, n FROM charges WHERE {}", "n > (SELECT MIN(n) FROM refunds)", "(SELECT MIN(n) FROM refunds) > n"),
}


def format_script(name, text_index):
    query = EDITS[name][0].format(EDITS[name][text_index])
    return f"""{SETTINGS} {support.declare_monitored_events(COLUMNS)} {RATES} {VIEWS}
        {"SET 'stream.snapshot-tables' = 'rates';" if 'rates' in query else ''}
        CREATE TABLE totals (branch INT, k BIGINT, n BIGINT, PRIMARY KEY (branch, k) NOT ENFORCED) {support.format_delta_options(name)};
        INSERT INTO totals {query}"""


def check_edits(cluster):
    def start_case(name):
        try:
            return run_stream(cluster, format_script(name, 1), 4)
        except SetupError as error:
            print(name, "not started:", str(error)[:200])

    def resume_case(name, job_id):
        if not job_id:
            return True
        if isinstance(result := resume_stream(cluster, format_script(name, 2), job_id, 8, name), str):
            print(name, result[:8], result[70:170])
            return result.startswith("refused")
        expected = query_rows(cluster, f"CREATE TABLE events ({COLUMNS}) {support.format_file_options('events', 'json')};"
                              + RATES + VIEWS + EDITS[name][0].format(EDITS[name][2]))
        is_exact = read_text_rows(cluster, name) == expected
        print(name, "exact" if is_exact else f"WRONG {result}, expected {expected}")
        return is_exact

    def write_events(values):
        keys = [(1, "charge"), (1, "refund"), (2, "charge"), (2, "refund")]
        cluster.write_events(dict(k=k, kind=kind, v=v) for (k, kind), v in zip(keys, values))

    start_release(cluster, os.environ.get("FIRST_LAUNCHER", "KEELSON"), 16)
    run_batch(cluster, RATES + "INSERT INTO rates VALUES (1, 5, 1), (1, 50, 2), (2, 5, 1), (2, 5000, 2)")
    write_events([90, 70, 10, 20])
    with ThreadPoolExecutor(4) as executor:
        job_ids = list(executor.map(start_case, EDITS))
        start_release(cluster, "KEELSON", 16)
        write_events([300, 100, 100, 200])
        wrong_names = [name for name, is_correct in zip(EDITS, executor.map(resume_case, EDITS, job_ids)) if not is_correct]
    return not wrong_names, "a refusal or exact rows", wrong_names


run_check(check_edits)
