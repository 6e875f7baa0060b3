# Valid pairs of rows are rejected after 100 violations of a deferred trigger

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** 140 of 200 valid rows were stored. 407a589b stores all, and 272d3c3b 76.

**Cause.** The fix of brokers-3 pairs only adjacent rows after `MAX_FAILED_PAIR_COUNT` failures.

**Fix.** Beyond that limit, `findPartners` runs only the new row's deferred checks beside all 64 candidates, with the sentinel of services-20.
An event trigger that forbids the sentinel table counts as a missing privilege. A violator takes one attempt instead of 64. If the checks pass, halving removes the candidates that they do not need, and the rest is applied with the row.
That also accepts bookings of more than two entries. If the checks cannot run, as without the `TEMPORARY` privilege, the row is paired with the latest 8 candidates.
With all 64, the 1,000 violators of brokers-3 took over 120 s again.

**Cost.** A violator inserts 65 rows that are rolled back.

**Test.** `PostgresCommitTest.acceptsBalancedBookingsAfterManyTriggerViolations`.
