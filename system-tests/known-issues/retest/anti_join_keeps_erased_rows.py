"""An overwrite whose anti join on the row key removes the only row of day 2 must erase that row or fail.

With --control, the anti join follows the join with scans.
"""

from overwrite_support import OverwriteCase, run_cases

SELECT = "SELECT p.id, amount, p.day FROM"
SCANS, ERASURES = "LEFT JOIN scans s ON s.id = p.id", "LEFT JOIN erasures e ON e.id = p.id"
CONDITION = "NOT EXISTS (SELECT 1 FROM erasures e WHERE e.id = p.id)"
QUERY_PAIRS = [
    (f"{SELECT} parcels p {ERASURES} {SCANS} WHERE e.id IS NULL", f"{SELECT} parcels p {SCANS} {ERASURES} WHERE e.id IS NULL"),
    (f"{SELECT} (SELECT * FROM parcels p WHERE {CONDITION}) p {SCANS}", f"{SELECT} parcels p {SCANS} WHERE {CONDITION}"),
]

run_cases("(1, 10, 1), (2, 20, 2)",
          "CREATE VIEW parcels (id, day) AS VALUES (1, 1), (2, 2); CREATE VIEW erasures (id) AS VALUES (2), (9);",
          [OverwriteCase(*queries, ["1,10,1"], allows_refusal=True) for queries in QUERY_PAIRS])
