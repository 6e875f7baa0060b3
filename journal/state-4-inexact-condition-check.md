# The check of edited conditions is inexact

**Found by.** An independent model tester of the stream fixes, as state-4 and state-6.

**Symptom.** An edit inside a bounded subquery, or a `HAVING` on a group key, is accepted and leaves a stale sink row. Reading another aggregate of a joined table is refused.

**Cause.** `StateDescriber` derived every column of a batch operator from the whole node. It omitted the build keys from a condition to limit the resulting refusals.

**Fix.** Each call of a bounded aggregate has its own digest, and a condition covers the whole build side. A removed filter is accepted only where that cannot remove rows.
A `HAVING` on a group key remains accepted: its plan equals that of a filter on the input, which must stay editable.

**Test.** `ResumedStreamTest.comparesConditionsOnBoundedTables`, and `system-tests/known-issues/run state-4`, which is expected to fail.
