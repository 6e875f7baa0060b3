"""An unchanged script cannot resume after a column of its retained table has changed from BIGINT to INT.

The job has a copy of the retained rows, so it does not need the table. With --control, the new type is DOUBLE.
"""

from edit_support import SETTINGS, declare_totals, resume_stream, run_batch, run_stream, support
from node_support import IS_CONTROL, print_step, run_check

SCRIPT = f"""{SETTINGS} {support.declare_monitored_events('parcel INT, version INT, k BIGINT, weight BIGINT')} {declare_totals()}
    SET 'stream.snapshot-tables' = 'rates'; CREATE TABLE rates {support.format_delta_options('rates')};
    INSERT INTO totals SELECT k, SUM(weight * rate)
    FROM (SELECT * FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY parcel ORDER BY version DESC) = 1)
    JOIN rates USING (k) GROUP BY k;"""


def replace_rates(cluster, rate, rate_type):
    run_batch(cluster, f"""CREATE OR REPLACE TABLE rates {support.format_delta_options('rates')}
        AS SELECT CAST(1 AS BIGINT) AS k, CAST({rate} AS {rate_type}) AS rate""")


def check_resume(cluster):
    cluster.start_nodes("w1")
    replace_rates(cluster, 2, "BIGINT")
    cluster.write_events([dict(parcel=1, version=1, k=1, weight=1)])
    job_id = run_stream(cluster, SCRIPT, 1)
    replace_rates(cluster, 3, "DOUBLE" if IS_CONTROL else "INT")
    cluster.write_events([dict(parcel=1, version=2, k=1, weight=10)])
    result = resume_stream(cluster, SCRIPT, job_id, 2)
    if isinstance(result, str):
        for mode in ("true", "unchanged"):
            print_step(mode, resume_stream(cluster, SCRIPT, job_id, 2, options={"stream.resume.reload-tables": mode}))
    return result == [(1, 20)], [(1, 20)], result


run_check(check_resume)
