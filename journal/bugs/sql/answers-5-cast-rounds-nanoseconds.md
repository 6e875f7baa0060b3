# answers-5: CAST rounded the nanoseconds that readers truncate

- **Found by:** an independent model tester of the SQL and file fixes.
- **Symptom:** Equal text gave unequal values as a column and through `CAST`, and `CAST('23:59:59.999999999' AS TIME)` was
  midnight.
- **Cause:** The fix of functions-18 added 500 ns in every cast of text.
- **Fix:** Only a cast that declares the precision 6 rounds, and not past the maximum TIME or the year 9999. Other casts and
  `TO_TIMESTAMP` truncate, as the releases do.
- **Test:** `FunctionTest`.
