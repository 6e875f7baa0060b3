"""A job of 272d3c3b resumes without its HAVING on a key that is computed from a joined column, and totals lack events.

With --control, the key is the joined column itself.
"""

from edit_support import SETTINGS, declare_totals, resume_stream, run_batch, run_stream, support
from node_support import IS_CONTROL, run_check
from upgrade_support import start_release

KEY = "zone" if IS_CONTROL else "COALESCE(zone, 0)"
DEPOTS = f"CREATE TABLE depots (depot BIGINT, zone BIGINT) {support.format_delta_options('depots')};"
SCRIPT = f"""{SETTINGS} {support.declare_monitored_events('depot BIGINT, cents BIGINT')} {declare_totals()} {DEPOTS}
    SET 'stream.snapshot-tables' = 'depots';
    INSERT INTO totals SELECT {KEY}, SUM(cents) FROM events JOIN depots USING (depot) GROUP BY {KEY}"""


def check_resume(cluster):
    start_release(cluster, "KEELSON_272D")
    run_batch(cluster, DEPOTS + "INSERT INTO depots VALUES (10, 1), (20, 2)")
    cluster.write_events([dict(depot=10, cents=1000), dict(depot=20, cents=2000)])
    job_id = run_stream(cluster, f"{SCRIPT} HAVING {KEY} > 1", 2)
    start_release(cluster, "KEELSON")
    cluster.write_events([dict(depot=10, cents=1), dict(depot=20, cents=2)])
    result = resume_stream(cluster, SCRIPT, job_id, 4)
    return "allow-stale-rows" in result or result == [(1, 1001), (2, 2002)], "a refusal or [(1, 1001), (2, 2002)]", result


run_check(check_resume)
