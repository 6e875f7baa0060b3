"""A load of one new partition that looks up values in earlier partitions must succeed twice, with equal results."""

from overwrite_support import OverwriteCase, run_cases

VIEWS = """CREATE VIEW arrivals (id, amount, day, hour_index) AS VALUES (1, 17, 3, 72), (2, 29, 3, 75);
    CREATE VIEW dated_arrivals AS SELECT *, day - 1 AS previous_day FROM arrivals;
    CREATE VIEW first_days AS SELECT id, MIN(day) AS first_day FROM scans GROUP BY id;"""
STORED_ROWS = ["1,10,1", "1,11,2", "2,20,2"]
DIFFERENCE_ROWS = STORED_ROWS + ["1,6,3", "2,9,3"]
DIFFERENCE_QUERY = "SELECT a.id, a.amount - s.amount, {} FROM {} a JOIN scans s ON s.id = a.id AND s.day = {}"
CONTROL_QUERY = DIFFERENCE_QUERY.format("a.day", "arrivals", "a.day - 1")
FIRST_DAY_QUERY = "SELECT a.id, first_day, a.day FROM arrivals a {} JOIN first_days f ON f.id = a.id"

run_cases("(1, 10, 1), (1, 11, 2), (2, 20, 2)", VIEWS, [
    OverwriteCase(DIFFERENCE_QUERY.format("hour_index / 24", "arrivals", "hour_index / 24 - 1"),
                  CONTROL_QUERY, DIFFERENCE_ROWS, run_count=2),
    OverwriteCase(DIFFERENCE_QUERY.format("a.day", "dated_arrivals", "previous_day"),
                  CONTROL_QUERY, DIFFERENCE_ROWS, run_count=2),
    OverwriteCase(FIRST_DAY_QUERY.format("INNER"), FIRST_DAY_QUERY.format("LEFT"),
                  STORED_ROWS + ["1,1,3", "2,2,3"], run_count=2),
])
