# A resume without `skip` lost the rejected rows of an unpublished checkpoint

Found by an independent model tester who checked recorded requests against the promises. The row was in no table and no file. No
release has this bug.

**Cause.** The stored list of rejected rows was read only if the resuming job omitted such rows itself.

**Fix.** The list is read for every commit of a predecessor, and its rows go to `skipped-rows/`. An attempt that applies all
rows stores an empty list.

**Test.** `PublisherTest.storesTheRowsThatAResumedJobHasSkipped`.
