# sql-2: A filter above ROW_NUMBER changed which tied row had rank 1

- **Found by:** an independent model tester of batch SQL.
- **Symptom:** Two filters on the latest scan of 1,000 parcels counted 1,000 `delivered` and 1,000 `returned`.
- **Cause:** `ColumnMasking` set columns to NULL in the rows that the filter would drop, and those columns then broke the
  ties.
- **Fix:** A column is masked only in rows in which all later tie-breakers are masked too, so the mask cannot reorder rows
  that differ. Cost: a column that precedes an unmasked one is shuffled in full. Without any masking, the nightly job
  exchanges 1,908 instead of 1,262 MiB at 20 million scans (see stage-planning.md), which bounds the cost.
- **Test:** `StagePlannerTest.breaksTiesIndependentlyOfTheFilterAboveAWindow`.
