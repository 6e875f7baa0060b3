# answers-3: TO_TIMESTAMP with a computed Java pattern shifted in the wrong direction

- **Found by:** an independent model tester of the SQL and file fixes.
- **Symptom:** With a pattern from `CASE` or a concatenation, `AT TIME ZONE 'Europe/Warsaw'` gave 11:00 instead of 09:00 for the
  local time 10:00.
- **Cause:** The fix of functions-1 took each pattern that is not a literal for a PostgreSQL template.
- **Fix:** The result is a TIMESTAMP_LTZ only if the query's text shows a template.
- **Test:** `FunctionTest`.
