# edits-1: a filtered COUNT(DISTINCT) beside an unfiltered one cannot be edited

**Found by** a model's review of the project's record.

**Symptom.** An edit that adds, drops or reorders such a count is refused, because it would overwrite the total of the unfiltered one.

**Cause.** The `DISTINCT` calls of one argument share a store, which has one flag per filter and value. Its identity, and so that of each call, covers all filters in their order.

**Fix.** None. A store per filter in `DistinctCallPlanner` let all three edits pass the comparison of plans. It was reverted: it stores each value once per filter, which `StreamPlanTest.sharesStoreAmongDistinctCallsOfOneArgument` forbids, and a stored job has the shared layout, so its plan would no longer match. A fix must convert the stored flags, and identify each call by its own filter.

**Test.** `StateEditTest.refusesEditOfFilteredDistinctCountBesideUnfilteredOne` asserts the refusal.
