"""A resume accepts a self-join whose condition has exchanged operands, and retracts rows that it never added.

  stream: the sum of each parcel's first version becomes that of its latest version.
  table: the same edit in a self-join of a bounded table, which decides whether a total reaches the keyed sink.
With --control, the edit changes the comparison operator instead, which has the same meaning.
"""

from edit_support import SETTINGS, declare_totals, resume_stream, run_batch, run_stream, support
from node_support import IS_CONTROL, run_check

ORIGINAL, EDITED = "a.version > b.version", "a.version < b.version" if IS_CONTROL else "b.version > a.version"
LIMITS = f"CREATE TABLE limits (k BIGINT, version INT, max_cents BIGINT) {support.format_delta_options('limits')};"
# name: (statements, rows of the edited query over all events)
CASES = {
    "stream": ("""INSERT INTO totals SELECT k, SUM(cents) FROM events a
        WHERE NOT EXISTS (SELECT * FROM events b WHERE a.parcel = b.parcel AND {}) GROUP BY k""", [(1, 30)]),
    "table": (LIMITS + """SET 'stream.snapshot-tables' = 'limits';
        INSERT INTO totals SELECT k, n FROM (SELECT k, SUM(cents) n FROM events GROUP BY k) t
        WHERE EXISTS (SELECT * FROM limits a WHERE a.k = t.k AND n < max_cents
          AND NOT EXISTS (SELECT * FROM limits b WHERE a.k = b.k AND {}))""", []),
}


def format_script(name, condition):
    return (SETTINGS + support.declare_monitored_events("k BIGINT, parcel INT, version INT, cents BIGINT")
            + declare_totals(name) + CASES[name][0].format(condition))


def check_resumes(cluster):
    cluster.start_nodes("w1")
    run_batch(cluster, LIMITS + "INSERT INTO limits VALUES (1, 1, 9000), (1, 2, 50)")
    cluster.write_events([dict(k=1, parcel=7, version=1, cents=10), dict(k=1, parcel=7, version=2, cents=500)])
    job_ids = {name: run_stream(cluster, format_script(name, ORIGINAL), 2) for name in CASES}
    cluster.write_events([dict(k=1, parcel=7, version=3, cents=30)])
    results = {name: resume_stream(cluster, format_script(name, EDITED), job_id, 3, name) for name, job_id in job_ids.items()}
    wrong_results = {name: rows for name, rows in results.items() if "cannot resume" not in rows and rows != CASES[name][1]}
    return not wrong_results, "refusals, or {'stream': [(1, 30)], 'table': []}", wrong_results


run_check(check_resumes)
