"""An unchanged script of 272d3c3b cannot resume if it reads a table twice, with filters that this version plans differently.

With --control, the filters have the literal 100.0 instead of 100., which both versions plan equally.
"""

from edit_support import SETTINGS, declare_totals, resume_stream, run_batch, run_stream, support
from node_support import IS_CONTROL, print_step, run_check
from upgrade_support import start_release

DIVISOR = "100.0" if IS_CONTROL else "100."
RATES = f"CREATE TABLE rates (depot BIGINT, cents BIGINT) {support.format_delta_options('rates')};"
SCRIPT = f"""{SETTINGS} {support.declare_monitored_events('origin BIGINT, destination BIGINT')} {declare_totals()} {RATES}
    SET 'stream.snapshot-tables' = 'rates';
    INSERT INTO totals SELECT origin, SUM(o.cents + d.cents) FROM events
    JOIN rates o ON o.depot = origin AND o.cents / {DIVISOR} >= 1
    JOIN rates d ON d.depot = destination AND d.cents / {DIVISOR} < 50 GROUP BY origin;"""


def check_resume(cluster):
    start_release(cluster, "KEELSON_272D")
    run_batch(cluster, RATES + "INSERT INTO rates VALUES (1, 100), (2, 200)")
    cluster.write_events([dict(origin=1, destination=2)])
    job_id = run_stream(cluster, SCRIPT, 1)
    start_release(cluster, "KEELSON")
    cluster.write_events([dict(origin=1, destination=1)])
    result = resume_stream(cluster, SCRIPT, job_id, 2)
    if isinstance(result, str):
        print_step("with options:", resume_stream(cluster, SCRIPT, job_id, 2, options={
            "stream.resume.reload-tables": "true", "stream.resume.allow-stale-rows": "true"}))
        print_step("with a comment:", resume_stream(cluster, SCRIPT + " -- edited", job_id, 2))
    return result == [(1, 500)], [(1, 500)], result


run_check(check_resume)
