"""TO_TIMESTAMP with a Java pattern that is not a literal returns an instant, so AT TIME ZONE shifts in the wrong direction.

--control uses a literal.
"""

from answer_support import IS_CONTROL, compare_rows, run_check


def check_rows(cluster):
    pattern = "'yyyy-MM-dd HH:mm'" if IS_CONTROL else "CASE WHEN country = 'DE' THEN 'dd.MM.yyyy HH:mm' ELSE 'yyyy-MM-dd HH:mm' END"
    query = f"""SELECT HOUR(TO_TIMESTAMP(local_time, {pattern}) AT TIME ZONE 'Europe/Warsaw')
                FROM (VALUES ('PL', '2027-01-01 10:00')) t(country, local_time)"""
    yield compare_rows(cluster.run_sql(query), ["9"])


run_check(check_rows)
