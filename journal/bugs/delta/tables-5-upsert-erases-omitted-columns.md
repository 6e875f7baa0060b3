# An upsert erased the columns that its column list omitted

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** `INSERT INTO accounts (id, balance)` set `email` to NULL.

**Cause.** The planner filled in NULL before it made the statement an upsert.

**Fix.** `SinkDefinition.omitted_columns` names those columns, and the merge keeps their values. Removing them from the declaration would
have created a new table without them. Stored plans lack the field and behave as before until they are resumed.

**Test.** `DeltaSinkPlanningTest.recordsColumnsThatUpsertOmits` and `DeltaUpsertTest.keepsValuesOfColumnsThatColumnListOmits`.
