"""A client's lock on the table's first row blocks the commits of all other keys. With --control, it locks the second row."""

import psycopg
from service_support import IS_CONTROL, LOOPBACK_ADDRESS, run_check
from upsert_stream_support import check_next_commit, start_totals_stream


def check_stream(environment):
    postgres, cluster, job_id = start_totals_stream(environment)
    depot = postgres.run_sql("SELECT depot FROM totals ORDER BY ctid")[1 if IS_CONTROL else 0]
    with psycopg.connect(hostaddr=LOOPBACK_ADDRESS, port=postgres.port, user="test", dbname="postgres") as connection:
        connection.execute(f"SELECT total FROM totals WHERE depot = {depot} FOR UPDATE")
        return check_next_commit(postgres, cluster, job_id)


run_check(check_stream)
