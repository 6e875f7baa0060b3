# throttles-4: a keyed load took its key before the upload of a day that it selects from a union

**Found by** an independent model tester of clients and connectors.

**Symptom.** A view united two directories, and a load read it once with `day = 1` and once with `day = 2`. Before the upload of day 2 the load succeeded without its rows, and kept the key. So did views with a join, `DISTINCT`, `GROUP BY`, a window or `UNNEST`.

**Cause.** The filters stay above the shared union, and `FileSelection` follows a scan only through projections. `RuntimeSelections` accepts a file on any one path.

**Fix.** Open.

**Test.** `system-tests/known-issues/files/keyed_load_ignores_filter_on_union_view.py`.
