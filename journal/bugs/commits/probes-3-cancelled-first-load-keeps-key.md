# After a restore, a cancelled load into a new Delta table keeps its key

**Found by** an independent model tester of the fix for operations-4.

**Symptom.** The job is `ABANDONED` although none of its tasks has run, and its load key gets `SINK_CONFLICT`. With e39a200f it is `CANCELLED`.

**Cause.** A probe cannot fence a Delta table that does not exist, so the table stays `UNKNOWN`.

**Fix.** The storage's `WriteFence` covers that table. A leader deletes a write intent only once the write has an outcome, so after the probe's fence, no write without an intent can still arrive. A table that does not exist then lacks the commit, and the job is `CANCELLED` or `FAILED`. A restore of the storage loses later intents, but it stops all nodes first. `PublishRequest` has one more field, without which a worker reports `UNKNOWN` as before.

**Open.** A table that does not answer for 15 s, or whose creation was already sent, still makes the job `ABANDONED`. `FAILED` would promise that it has no output, and waiting would let a cancellation hang for as long as the table is down.

**Test.** `PublisherTest.missingDeltaTableLacksALostCommitUnlessAWriteIsPending` and `OutcomeProberTest.probeOfALostCommitReliesOnlyOnTheIntentsOfPendingWrites`. The remainder: `jobOfACopiedLogIsAbandonedIfATableDoesNotAnswer`.
