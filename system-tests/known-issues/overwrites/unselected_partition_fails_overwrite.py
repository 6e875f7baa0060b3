"""A partition that `day IN (subquery)` excludes must not fail the overwrite, whatever the row filter makes of it."""

from overwrite_support import OverwriteCase, run_cases

CONTROL_QUERY = "SELECT * FROM valid_scans WHERE day = (SELECT MAX(day) FROM valid_scans)"
EXPECTED_ROWS = ["1,50,1", "2,20,2", "4,40,3"]

run_cases("(1, 50, 1), (2, 20, 2), (3, -1, 3), (4, 40, 3)",
          "CREATE VIEW valid_scans AS SELECT * FROM scans WHERE amount > 30;", [
    OverwriteCase("SELECT * FROM valid_scans WHERE day IN (SELECT DISTINCT day FROM valid_scans ORDER BY day DESC LIMIT 1)",
                  CONTROL_QUERY, EXPECTED_ROWS),
    OverwriteCase("SELECT * FROM valid_scans WHERE day IN (SELECT day FROM scans WHERE amount < 0)",
                  CONTROL_QUERY, EXPECTED_ROWS),
])
