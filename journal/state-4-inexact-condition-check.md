# The check of edited conditions is inexact

**Found by.** An independent model tester of the stream fixes, as state-4 and state-6.

**Symptom.** An edit inside a bounded subquery, or a `HAVING` on a group key, is accepted and leaves a stale sink row. Reading another aggregate of a joined table is refused.

**Cause.** `StateDescriber` derives every column of a batch operator from the whole node. It omits the build keys from a condition to limit the resulting refusals.

**Fix.** None yet. It needs a digest per aggregate call, after which a condition can cover the whole build side.

**Test.** `system-tests/known-issues/run state-4 state-6`, which are expected to fail.
