# rewrites-8: EXISTS and IN shared random values between outer rows

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** A correlated `EXISTS (... AND RAND() < 0.5)` kept all or none of the outer rows with one key.
- **Cause:** The direct semi join filtered its inner input once.
- **Fix:** Such a subquery takes the general path, which evaluates it per outer row.
- **Test:** `QueryStructureTest.givesExpectedRows`.
