"""Documented edits are refused as changes of a HAVING that has not changed.

  filter: a job of 272d3c3b deduplicates and then groups; the resume changes a WHERE on the input.
  cast: a column becomes DOUBLE, and the query casts it to its former type REAL.
With --control, the queries have no HAVING.
"""

from edit_support import SETTINGS, declare_totals, resume_stream, run_stream, support
from node_support import IS_CONTROL, run_check
from upgrade_support import start_release


def format_script(case, is_edited):
    is_retyped = case == "cast" and is_edited
    if case == "filter":
        condition = "k > 0"
        query = f"""SELECT k, SUM(weight) FROM (SELECT * FROM events WHERE weight > {int(is_edited)}
            QUALIFY ROW_NUMBER() OVER (PARTITION BY parcel ORDER BY weight DESC) = 1) GROUP BY k"""
    else:
        condition = "COUNT(*) > 0"
        query = f"SELECT k, SUM({'CAST(weight AS REAL)' if is_retyped else 'weight'}) FROM events GROUP BY k"
    events = support.declare_monitored_events(f"parcel INT, k BIGINT, weight {'DOUBLE' if is_retyped else 'REAL'}")
    return f"{SETTINGS} {events} {declare_totals(case)} INSERT INTO totals {query} {'' if IS_CONTROL else 'HAVING ' + condition}"


def check_resumes(cluster):
    start_release(cluster, "KEELSON_272D")
    cluster.write_events([dict(parcel=1, k=1, weight=10)])
    job_ids = {case: run_stream(cluster, format_script(case, False), 1) for case in ("filter", "cast")}
    start_release(cluster, "KEELSON")
    cluster.write_events([dict(parcel=2, k=1, weight=20)])
    results = {case: resume_stream(cluster, format_script(case, True), job_id, 2, case) for case, job_id in job_ids.items()}
    return all(rows == [(1, 30)] for rows in results.values()), [(1, 30)], results


run_check(check_resumes)
