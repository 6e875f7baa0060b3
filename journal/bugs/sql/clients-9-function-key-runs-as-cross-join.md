# clients-9: A join key that calls a Java function ran as a cross join

- **Found by:** an independent model tester of the clients.
- **Symptom:** A join of 200,000 rows per input did not finish.
- **Cause:** `JoinKeys` accepted only deterministic keys, and Java functions count as nondeterministic.
- **Fix:** A key may call a Java function, which then runs once per input row. RAND stays in the condition.
- **Test:** `UserFunctionTest.hashesJoinKeyThatCallsFunction`.
