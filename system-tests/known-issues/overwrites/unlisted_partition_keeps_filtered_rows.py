"""An overwrite whose partition list identifies the erased row by another column must erase that row or fail.

With --control, both filters read the same column.
"""

from overwrite_support import OverwriteCase, run_cases

QUERY = "SELECT * FROM scans WHERE id <> 2 AND day IN (SELECT day FROM scans WHERE {})"

run_cases("(1, 10, 1), (2, 20, 2)", "",
          [OverwriteCase(QUERY.format("amount <> 20"), QUERY.format("id <> 2"), ["1,10,1"], allows_refusal=True)])
