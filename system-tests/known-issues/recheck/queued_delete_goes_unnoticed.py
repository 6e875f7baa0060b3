"""A DELETE of all rows waits for a client's row lock, while an upsert commit skips that lock and adds a key.

The DELETE spares the new key, so the stream continues without its earlier totals. With --control, the DELETE ends before the commit.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from service_support import IS_CONTROL, run_check, wait_for_job_end
from upsert_stream_support import start_totals_stream


def check_stream(environment):
    postgres, cluster, job_id = start_totals_stream(environment)
    with ThreadPoolExecutor() as executor:
        executor.submit(postgres.run_sql, "SELECT depot FROM totals WHERE depot = 1 FOR UPDATE; SELECT pg_sleep(8)")
        time.sleep(1)
        deletion = executor.submit(postgres.run_sql, "DELETE FROM totals")
        time.sleep(1)
        if IS_CONTROL:
            deletion.result()
        cluster.write_events({"depot": 3, "amount": 1})
        deletion.result()
    cluster.write_events({"depot": 4, "amount": 1})
    status = wait_for_job_end(cluster, job_id, 15)
    return "holds commit" in status.error, "SINK_CONFLICT", f"{postgres.run_sql('TABLE totals')}, {status}"


run_check(check_stream)
