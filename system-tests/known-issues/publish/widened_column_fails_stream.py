"""Widening the scale of a column changes no value, but fails the upsert stream. With --control, only the precision grows."""

from service_support import IS_CONTROL, run_check
from upsert_stream_support import check_next_commit, start_totals_stream


def check_stream(environment):
    postgres, cluster, job_id = start_totals_stream(environment)
    postgres.run_sql(f"ALTER TABLE totals ALTER total TYPE numeric(24, {2 if IS_CONTROL else 4})")
    return check_next_commit(postgres, cluster, job_id)


run_check(check_stream)
