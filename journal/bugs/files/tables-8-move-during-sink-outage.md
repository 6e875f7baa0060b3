# A move counted twice during a sink outage

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** A copy was read although its original was deleted after 3 s.

**Cause.** The timeout expired against a listing that back pressure had held for a minute.

**Fix.** Timeouts are measured up to the start of the listing that they judge, also for incomplete lines.
They use `MonotonicClock`, so that a step of the wall clock does not expire them.

**Test.** `CopyDetectorTest.skipsCopyWhoseOriginalIsDeletedDuringBackPressure`.
