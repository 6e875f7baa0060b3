# 1,000 rows that a deferred trigger rejects stalled a stream job

Found by an independent model tester of the Kafka and PostgreSQL fixes, as a regression of services-20.

**Cause.** Each violation applied the whole group again, and then tried 64 pairs.

**Fix.** A commit searches for 16 violators. A limit on the pairs caused final-1, whose fix replaces their search.

**Test.** `PostgresCommitTest.appliesRowsThatADeferredTriggerRejectsABoundedNumberOfTimes`.
