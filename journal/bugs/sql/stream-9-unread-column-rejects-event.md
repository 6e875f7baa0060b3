# An unread column made an event a dead letter

**Found by.** An independent model tester of stream state.

**Symptom.** With a dead-letter table, a total was 100 instead of 1000 because of `2.5` in an unused `INT` column.

**Cause.** The source converted all columns in order to print late events.

**Fix.** Unread columns are read as text. Parquet has no such conversion, so its late events list only the columns that the query reads. A
running job gets the fix at its next resume.

**Test.** `StreamPlanTest.readsColumnsThatOnlyDeadLettersNeedAsText`.
