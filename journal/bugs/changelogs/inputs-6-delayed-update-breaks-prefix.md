# inputs-6: a sink shows a later record of a partition without an earlier update

**Found by** an independent model tester of clients and connectors.

**Symptom.** After a partition was added, one account paid another. The first update omitted a large value. A committed version of the sink had the second update without the first, although both were in one partition.

**Cause.** The fix of cdc-6 delays only the row whose omitted value is unverified. The offsets and the other keys advance meanwhile.

**Fix.** Open.

**Test.** `system-tests/known-issues/kafka/delayed_update_breaks_prefix.py`.
