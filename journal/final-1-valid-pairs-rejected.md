# Valid pairs of rows are rejected after 100 violations of a deferred trigger

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** 140 of 200 valid rows were stored. 407a589b stores all, and 272d3c3b 76.

**Cause.** The fix of brokers-3 pairs only adjacent rows after `MAX_FAILED_PAIR_COUNT` failures.

**Fix.** Not attempted.

**Test.** The known issue `final/valid_pairs_are_rejected.py`.
