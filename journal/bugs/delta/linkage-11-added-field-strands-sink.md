# A new field of a ROW column stopped a sink's stream job for good

**Found by** an independent model tester of the links between components.

**Symptom.** After delta-rs had added a field, the commit failed. The unchanged script could not publish it, and an edit was refused until it was published.

**Cause.** `DeltaCompatibility` allowed an append or an upsert to omit columns, but not fields.

**Fix.** It allows both. Compactions and upserts read and write the table's wider type, so they keep the other writer's values, also in an upserted row (adapters-5). `AddedFields` identifies a primary key, a MAP key and an ARRAY element by the job's fields.

**Still open.** An upsert fails if an element with a value in the new field disappears while another one appears, or an equal one stays. The job may have changed or replaced that element, and only a change keeps the value. The commit succeeds once the other engine has set that value to NULL.

**Test.** `DeltaFeatureTest.addsRowsThatLackAFieldWhichAnotherEngineHasAdded` and `upsertKeepsAddedFieldsOfKeyArrayAndMap`.
