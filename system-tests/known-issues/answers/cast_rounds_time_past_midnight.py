"""CAST rounds nanoseconds and readers truncate them, so equal text gives unequal values. A TIME wraps to 00:00:00.

--control uses six fractional digits.
"""

from answer_support import IS_CONTROL, compare_rows, declare_files, run_check, write_files


def check_rows(cluster):
    fraction = "123456" if IS_CONTROL else "123456789"
    write_files(cluster, {"events/a.csv": f"2027-01-01 10:00:00.{fraction},2027-01-01 10:00:00.{fraction}\n"})
    declaration = declare_files("events", "csv", "event_time TIMESTAMP, time_text VARCHAR")
    end_of_day = "23:59:59.999999" if IS_CONTROL else "23:59:59.999999999"
    for condition in ("event_time = CAST(time_text AS TIMESTAMP)", f"CAST(event_time AS TIME) <= CAST('{end_of_day}' AS TIME)"):
        yield compare_rows(cluster.run_sql(f"{declaration} SELECT COUNT(*) FROM t WHERE {condition}"), ["1"])


run_check(check_rows)
