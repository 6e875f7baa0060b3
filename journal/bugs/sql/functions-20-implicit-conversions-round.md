# functions-20: Four implicit conversions changed the value

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** 9007199254740993 equaled 9007199254740992e0 in a row and as text. Text in decimal arithmetic, and a large REAL
  that became a DECIMAL, were rounded.
- **Cause:** The validator's casts counted as explicit, text counted as lossless for floating-point types, and a round trip
  does not prove equality.
- **Fix:** All are exact casts, which keep the value or fail. Cost: text that is compared with a floating-point number or a
  time is checked row by row. A stream job of an earlier release keeps the earlier behavior through its SQL version
  (`InitialSqlVersionTest`).
- **Test:** `FunctionTest` and `QueryStructureTest`.
