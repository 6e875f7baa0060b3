# functions-7: Generated column names joined unrelated columns and hid real ones

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** NATURAL JOIN matched two aggregates called `EXPR$1`, and the suffix that `*` gave to a second `rate` displaced
  a real `rate0`.
- **Cause:** Generated names were treated as declared ones.
- **Fix:** NATURAL JOIN skips generated names, and is refused if it has no others. A suffix avoids the names of all outputs.
- **Test:** `QueryStructureTest` and `RefusalTest`.
