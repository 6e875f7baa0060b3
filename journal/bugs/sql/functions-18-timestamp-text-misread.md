# functions-18: Timestamp text became another instant

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** A time in the repeated hour was an hour early despite its offset, and a seventh fractional digit was dropped.
- **Cause:** The parser preferred the zone to the offset, and casts truncated nanoseconds.
- **Fix:** The parsed instant is used if there is one. CAST rounds to microseconds, and an implicit conversion fails. A
  stream job of an earlier release keeps the earlier behavior through its SQL version (`InitialSqlVersionTest`).
- **Test:** `FunctionTest`.
