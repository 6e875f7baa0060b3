# functions-10: EXISTS evaluated a cast before the conjunct that guards it

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `a.name = r.name AND CAST(a.content AS INT) > 10` failed for an attribute without a rule.
- **Cause:** All uncorrelated conjuncts were applied to the inner table first.
- **Fix:** A conjunct that can fail and follows a correlated one becomes a part of the join condition. If it has a
  subquery, the whole EXISTS is computed per distinct outer value. A stream job of an
  earlier release keeps the earlier behavior through its SQL version (`InitialSqlVersionTest`).
- **Test:** `QueryStructureTest`.
