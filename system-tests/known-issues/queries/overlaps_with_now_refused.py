"""OVERLAPS refuses a period of TIMESTAMP columns beside a period that starts at NOW().

--control uses LOCALTIMESTAMP.
"""

from query_support import IS_CONTROL, compare_rows, run_check


def check_rows(cluster):
    now = "LOCALTIMESTAMP" if IS_CONTROL else "NOW()"
    yield compare_rows("OVERLAPS", cluster.run_sql(f"""
        CREATE VIEW contracts (id, start_time, end_time) AS VALUES (1, TIMESTAMP '2000-01-01 00:00:00', TIMESTAMP '2999-01-01 00:00:00');
        SELECT id FROM contracts WHERE (start_time, end_time) OVERLAPS ({now}, {now} + INTERVAL '7' DAY)"""), ["1"])


run_check(check_rows)
