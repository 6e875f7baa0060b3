"""An unchanged script of 272d3c3b resumes with a HAVING that is planned differently, so rows in its keyed sink keep an old total.

A sink may show the result of either version. --control starts the jobs with KEELSON.
"""

from node_support import IS_CONTROL, print_step, run_check, support, wait_until
from upgrade_support import read_rows, start_release, submit_stream

# name: (condition, result of 272d3c3b, current result), over the weights 60 and 10
QUERIES = {
    "literal": ("SUM(weight) / 100. < 0.5", [(1, 70)], []),
    "rounding": ("CAST(CAST(SUM(weight) / 200.0 AS DECIMAL(10, 0)) AS DECIMAL(20, 6)) > 0", [(1, 70)], []),
}


def check_upgrade(cluster):
    scripts = {name: f"""{support.STREAM_SETTINGS} {support.declare_monitored_events('depot INT, weight INT')}
        CREATE TABLE totals (depot INT, weight BIGINT, PRIMARY KEY (depot) NOT ENFORCED) {support.format_delta_options(name)};
        CREATE TABLE copied (weight INT) {support.format_delta_options(name + '_events')};
        INSERT INTO totals SELECT depot, SUM(weight) FROM events GROUP BY depot HAVING {condition};
        INSERT INTO copied SELECT weight FROM events;""" for name, (condition, *_) in QUERIES.items()}

    def commit_event(weight):
        cluster.write_events([{"depot": 1, "weight": weight}])
        for name in QUERIES:
            support.assert_control("committed events", True, wait_until(
                lambda: len(cluster.read_delta(name + "_events")) == cluster.event_file_count, timeout_seconds=60))

    start_release(cluster, "KEELSON" if IS_CONTROL else "KEELSON_272D")
    job_ids = {name: submit_stream(cluster, script) for name, script in scripts.items()}
    commit_event(60)
    start_release(cluster, "KEELSON")
    for name, job_id in job_ids.items():
        cluster.stop_job(job_id)
        job_ids[name] = submit_stream(cluster, scripts[name], job_id)
    commit_event(10)
    wrong_rows = {}
    for name, job_id in job_ids.items():
        rows = read_rows(cluster, name)
        print_step(name, rows, cluster.describe_job(job_id), cluster.call_api("GET", f"jobs/{job_id}/logs"))
        if rows not in QUERIES[name][1:]:
            wrong_rows[name] = rows
    return not wrong_rows, "each row has the weight 70 or is deleted", wrong_rows


run_check(check_upgrade)
