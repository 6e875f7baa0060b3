# functions-25: Date functions converted text with an offset to UTC

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `YEAR('2027-01-01 00:30+01:00')` was 2026, although its cast to DATE is in 2027. `CONVERT_TZ` and `TO_UTC_TIMESTAMP` shifted such
  text twice.
- **Cause:** Every function converted its text as an instant.
- **Fix:** Functions of a date, and `TO_DATE` with a pattern, read the written date. A conversion from a zone other than UTC fails for an offset, as
  `AT TIME ZONE` does. SQL version 0 keeps its results.
- **Test:** `FunctionTest` and `InitialSqlVersionTest`.

A second model tester found that `WEEKDAY` still read the date in UTC. It now agrees with `DAYNAME` (`QueryStructureTest`).
