# topics-2: retention makes the copy of a compacted topic start again

**Found by** an independent tester of the fix for L9.

**Symptom.** A bounded read of a `compact,delete` topic started at a timestamp before its first record. Each attempt during which retention deleted a copied record ended with `INPUT_CHANGED` and the advice to raise `delete.retention.ms`. e39a200f returned the rows.

**Cause.** `TopicCopier` moves a view's start past deleted records only for `earliest-offset`. For other starts, `ExpiredTombstoneCheck` takes them for compacted records without a successor.

**Fix:** open.

**Test.** `system-tests/known-issues/kafka/retention_fails_compacted_copy.py`. It takes minutes, so the index does not list it.
