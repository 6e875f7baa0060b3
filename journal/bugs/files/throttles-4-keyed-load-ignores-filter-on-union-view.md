# throttles-4: a keyed load took its key before the upload of a day that it selects from a union

**Found by** an independent model tester of clients and connectors.

**Symptom.** A view united two directories, and a load read it once with `day = 1` and once with `day = 2`. Before the upload of day 2 the load succeeded without its rows, and kept the key. So did views with a join, `DISTINCT`, `GROUP BY`, a window or `UNNEST`.

**Cause.** The filters stay above the shared union, and `FileSelection` followed a scan only through projections. `RuntimeSelections` accepts a file on any one path.

**Fix.** `ScanPaths` follows the partition and metadata columns through these operators, and through the equalities of an inner join. Each path with a further condition on them needs a file, as it does if the view is used once.

The planner also shares the outer rows of a correlated subquery, whose condition selects no upload. A first attempt looked for the mark of the subquery's domain, which simplification removes. The search now omits each path into the optional side of a join whose other side reads the same scan.

**Cost.** The refusal of digests-1 applies to these views too. A keyed load passes over its listing again for each such path.

**Test.** `FileLoadTest.refusesKeyedLoadUntilEachUseOfAViewWithAnotherOperatorHasAFile`, `refusesKeyedLoadUntilEachUseOfAViewInOneQueryHasAFile`, `runsKeyedLoadWhoseUseOfAViewMissesNoUpload` and `runsKeyedLoadWhoseConditionOnAViewRemovesNoRow`.
