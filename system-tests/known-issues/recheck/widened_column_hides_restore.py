"""An upsert table is reloaded from an older backup, and a column is widened. The stream continues on the stale totals.

With --control, the column keeps its type.
"""

from service_support import IS_CONTROL, run_check, support, wait_for_job_end
from upsert_stream_support import start_totals_stream

QUERY = "SELECT depot, total::int FROM totals ORDER BY depot"


def check_stream(environment):
    postgres, cluster, job_id = start_totals_stream(environment)
    postgres.run_sql("CREATE TABLE backup AS TABLE totals")
    cluster.write_events({"depot": 1, "amount": 1000})
    support.assert_control("second commit", ["1,1001", "2,1"], postgres.wait_for_rows(QUERY, ["1,1001", "2,1"]))
    postgres.run_sql("TRUNCATE totals; INSERT INTO totals TABLE backup;" + "ALTER TABLE totals ALTER total TYPE numeric(24, 2)" * (not IS_CONTROL))
    cluster.write_events({"depot": 3, "amount": 1})
    status = wait_for_job_end(cluster, job_id, 15)
    return "holds commit" in str(status), "SINK_CONFLICT", f"{postgres.run_sql(QUERY)}, {status}"


run_check(check_stream)
