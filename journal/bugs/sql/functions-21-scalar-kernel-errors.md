# functions-21: Small errors in eight scalar functions

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** Wrong values of EXTRACT(DAYOFWEEK), the hours of an interval, OVERLAPS with a NULL end, OVERLAY of bytes,
  SUBSTRING_INDEX, REGEXP_COUNT, ILIKE with a letter as escape, and WIDTH_BUCKET.
- **Cause:** Each had an unhandled edge case.
- **Fix:** Each is corrected. An interval type that starts with HOUR or a smaller unit has no days. A sum of DAY TO SECOND
  intervals still carries 24 hours into a day, as the standard says and unlike PostgreSQL. A stream job of an earlier release
  keeps the earlier behavior through its SQL version (`InitialSqlVersionTest`).
- **Test:** `FunctionTest`.
