"""An overwrite whose WHERE removes the only row of day 2 must erase that row or fail."""

from overwrite_support import OverwriteCase, run_cases

QUERIES = [
    "SELECT p.id, amount, p.day FROM parcels p {} JOIN scans s ON s.id = p.id AND s.day = p.day WHERE p.id <> 2",
    "SELECT id, amount, day FROM parcels {} JOIN scans USING (id, day) WHERE id NOT IN (SELECT id FROM erasures)",
    "SELECT s.id, amount, p.day FROM parcels p {} JOIN scans s ON s.id = p.id WHERE p.id <> 2",
]

run_cases("(1, 10, 1), (2, 20, 2)",
          "CREATE VIEW parcels (id, day) AS VALUES (1, 1), (2, 2); CREATE VIEW erasures (id) AS VALUES (2);",
          [OverwriteCase(query.format("LEFT"), query.format("INNER"), ["1,10,1"], allows_refusal=True) for query in QUERIES])
