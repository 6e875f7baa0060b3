# An upsert that omitted a column ran out of memory after the decision

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** One of a job's two tables was published, and the job failed with `OUT_OF_MEMORY`.

**Cause.** `OmittedColumns` held Java objects for every changed row, and no verification ran the merge.

**Fix.** The values are held in columns, which also keeps the order of map entries. If the reservation is refused, the merge processes one
hash partition of the keys at a time and reads the changed files once more for each. A batch job runs the merge without its writes before
the decision, so it reads those files twice.

**Test.** `DeltaUpsertTest.keepsOmittedValuesThatExceedMemory` and `findsMissingDataFileBeforeDecision`.
