# A job that joined a PostgreSQL `numeric` failed at every resume after the upgrade

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** The resume of the unchanged script was accepted, and failed with `PATH_NOT_FOUND`.

**Cause.** This version infers another type for the column. The [kept plan](../streams/admin-1-kept-plan-joins-old-rows.md) then referred to its predecessor's deleted table copy.

**Fix.** The leader plans the script again with the table's former columns, so the job copies the current rows with the types that its state was computed from. A declared type never rounds a PostgreSQL value.

**Test.** `StreamFaultTest.resumesWithFormerColumnTypesOfJoinedPostgresTable`.
