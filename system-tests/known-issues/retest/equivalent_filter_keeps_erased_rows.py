"""An overwrite whose partition list repeats its filter in another form must erase the only row of day 2 or fail.

With --control, both filters have the same text.
"""

from overwrite_support import OverwriteCase, run_cases

QUERY = "SELECT * FROM scans WHERE {} AND day IN (SELECT day FROM scans WHERE {})"
FILTER_PAIRS = [
    ("id NOT IN (2, 9)", "id NOT IN (9, 2)"),
    ("amount < 15", "15 > amount"),
    ("id NOT IN (SELECT id FROM erasures)", "NOT EXISTS (SELECT 1 FROM erasures e WHERE e.id = scans.id)"),
]

run_cases("(1, 10, 1), (2, 20, 2)", "CREATE VIEW erasures (id) AS VALUES (2), (9);",
          [OverwriteCase(QUERY.format(first, second), QUERY.format(first, first), ["1,10,1"], allows_refusal=True)
           for first, second in FILTER_PAIRS])
