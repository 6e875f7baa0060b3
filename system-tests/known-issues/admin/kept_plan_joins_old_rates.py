"""After a joined Delta table has got new rates with a wider type, a resume of the unchanged script silently bills at the old rates.

The job does not retain the table, and the resume has 'stream.resume.reload-tables' = 'true'. --control keeps the type.
"""

from node_support import IS_CONTROL, require_success, run_check, support
from upgrade_support import submit_stream, wait_for_rows

RATES = f"TABLE rates {support.format_delta_options('rates')}"
SCRIPT = f"""{support.STREAM_SETTINGS} SET 'stream.snapshot-tables' = 'rates';
    {support.declare_monitored_events('depot INT, weight INT')} CREATE {RATES};
    CREATE TABLE totals (depot INT, amount DECIMAL(38, 2), PRIMARY KEY (depot) NOT ENFORCED) {support.format_delta_options('totals')};
    INSERT INTO totals SELECT depot, SUM(weight * rate) FROM events JOIN rates USING (depot) GROUP BY depot;"""


def check_resume(cluster):
    cluster.start_nodes("w1")
    require_success(cluster.run_sql(f"CREATE {RATES} AS SELECT 1 AS depot, {'CAST(9 AS DECIMAL(4, 2))' if IS_CONTROL else '9.00'} AS rate"))
    job_id = submit_stream(cluster, SCRIPT)
    cluster.write_events([{"depot": 1, "weight": 1}])
    support.assert_control("first event", [(1, 9)], wait_for_rows(cluster, job_id, "totals", [(1, 9)]))
    cluster.stop_job(job_id)
    require_success(cluster.run_sql(f"CREATE OR REPLACE {RATES} AS SELECT 1 AS depot, 12.00 AS rate"))
    result = cluster.submit_job(SCRIPT, "--resume", job_id, "-D", "stream.resume.reload-tables=true")
    if result.is_refusal("rates"):
        return True, "the amount 1209 or a refusal", result
    job_id = require_success(result).get_job_id()
    cluster.write_events([{"depot": 1, "weight": 100}])
    rows = wait_for_rows(cluster, job_id, "totals", [(1, 1209)], timeout_seconds=15)
    return rows == [(1, 1209)], "the amount 1209 or a refusal", f"{rows[0][1]}, {cluster.describe_job(job_id)}, warnings {result.stderr!r}"


run_check(check_resume)
