# A valid pair was rejected beside an invalid entry of its booking

**Found by** an independent model tester of the fixes to PostgreSQL commits.

**Symptom.** After 20 violations of a deferred trigger, 4 of 20 valid rows were stored.

**Cause.** The first fix of final-1 ended the search of all pairs after 16 violations.

**Fix.** It ends only after 4,096 invalid pairs again. Running both searches exceeded the bound of brokers-3. Between the two limits, groups of three rows stay under services-20.

**Test.** `PostgresCommitTest.acceptsBalancedBookingsAfterManyTriggerViolations`.
