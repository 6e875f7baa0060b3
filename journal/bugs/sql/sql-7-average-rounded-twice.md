# sql-7: AVG of DOUBLE was rounded twice

- **Found by:** an independent model tester of batch SQL.
- **Symptom:** The average of three values 0.1 exceeded their maximum.
- **Cause:** The rounded sum was divided.
- **Fix:** The quotient is corrected by its exact remainder, and computed with BigDecimal near a tie. No aggregate has a
  rounded REAL result, so `appendFinite` needed no change. A stream job of an earlier release keeps the earlier behavior
  through its SQL version (`InitialSqlVersionTest`).
- **Test:** `QueryStructureTest`.
