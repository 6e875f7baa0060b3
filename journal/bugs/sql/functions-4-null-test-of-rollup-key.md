# functions-4: HAVING key IS NOT NULL kept the totals of ROLLUP

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** With a key that is never NULL in the input, the total row passed the test.
- **Cause:** Calcite's `isAlwaysTrue`, `conjunctions` and `composeConjunction` drop a NULL test of an expression whose type
  is NOT NULL.
- **Fix:** The binder and the translators split and combine conditions with `RexNodes`, which ignores nullability. A nullable
  key type alone would not cover `key + 1 IS NOT NULL`.
- **Test:** `QueryStructureTest`, the ROLLUP queries.
