# An upsert erased a field that the job does not declare

**Found by** an independent model tester of the fixes of connectors.

**Symptom.** Another engine's value in a field of a ROW column became NULL in each upserted row. e39a200f refused such a job.

**Cause.** The fix of linkage-11 gave the job's rows NULL in such fields, also if they replaced a row.

**Fix.** `OmittedColumns` saves such a column as it does an omitted one, and `AddedFields` copies the further fields. linkage-11 describes further fields in a key, an ARRAY or a MAP.

**Test.** `DeltaFeatureTest.addsRowsThatLackAFieldWhichAnotherEngineHasAdded`.
