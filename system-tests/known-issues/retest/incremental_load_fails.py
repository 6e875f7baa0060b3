"""A load of a new day that looks up stored rows with a LEFT JOIN must succeed and keep the earlier days.

With --control, the condition reads only the day.
"""

from overwrite_support import OverwriteCase, run_cases

QUERY = "SELECT p.id, cents + COALESCE(amount, 0), p.day FROM parcels p LEFT JOIN scans s ON s.id = p.id WHERE "
CONDITIONS = ["p.id > (SELECT MAX(id) FROM scans)", "p.id > 2", "(p.day = 3 AND p.id > 0) OR p.day = 4"]

run_cases("(1, 10, 1), (2, 20, 2)", "CREATE VIEW parcels (id, cents, day) AS VALUES (1, 10, 1), (2, 20, 2), (3, 30, 3);",
          [OverwriteCase(QUERY + condition, QUERY + "p.day = 3", ["1,10,1", "2,20,2", "3,30,3"]) for condition in CONDITIONS])
