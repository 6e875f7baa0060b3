# functions-15: Unsupported pattern syntax was matched literally

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `SIMILAR TO 'INV-\d{4}'` and a JSON path with a filter matched no row.
- **Cause:** Every escaped character was quoted, and an unquoted JSON member name accepted operators.
- **Fix:** SIMILAR TO has the character classes, and fails for other escaped letters and digits. A JSON path with a filter or
  a method is an error. A stream job of an earlier release keeps the earlier behavior through its SQL version
  (`InitialSqlVersionTest`).
- **Test:** `FunctionTest`.
