# answers-9: A Java function in a join equality failed for excluded rows

- **Found by:** an independent model tester of the SQL and file fixes.
- **Symptom:** `ON s.kind = 'number' AND parse_id(s.code) = d.id` failed for a row of another kind.
- **Cause:** The fix of clients-9 computed such a key for every input row.
- **Fix:** The equality is a key only if the join has no other key, and the earlier conjuncts on each input mask its operand.
  Cost: beside another key, the function runs for each matching pair, as in the releases.
- **Test:** `UserFunctionTest.skipsFunctionInJoinEqualityForExcludedRows`.
