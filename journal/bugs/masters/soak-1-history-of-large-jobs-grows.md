# soak-1: a master's heap and disk grow with each batch run

**Found by** a model's run of the [soak test](../../soak.md) for an hour.

**Symptom.** Both grew by about 50 KiB per run of the nightly batch, through all 852 runs.

**Cause.** In a snapshot, the record of a small run has 21 KB: 13 for the figures of its stages, 4.6 for its commit and 3.5 for its submission. A master holds it parsed in its heap, and in two snapshots.
The history was bounded only by 1,000 jobs and by 1/32 of the heap, which is 46 MiB there, so an hour reached neither.

**Fix.** `LargeJobHistory` gives batch jobs with records over 8 KiB an allowance of 4 KiB times `jobs.max-history`, and keeps at least 100 of them. Smaller jobs are kept as before. The test's load and tolerances are unchanged.

Compressing the figures would halve a record, but not end the growth within the hour. Moving them to the storage would add a file per job there.

Cost: the default history keeps about 160 nightly runs instead of 1,000.

**Test.** `GarbageCollectorTest.largeBatchJobsHaveAByteAllowanceThatExpiresNoSmallJob`. An hour of the soak test at 82147f4b confirmed the fix.
