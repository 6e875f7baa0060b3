# A write that S3 had refused counted as in doubt

Found by an independent model tester who checked recorded requests against the promises. After a 403, the job published its
second table alone and ignored `job cancel`. No release has this bug.

**Cause.** Only a successful fence settled a write that had begun, and that was refused too.

**Fix.** A committer reports a write that has failed for good (`WriteTracker.reportFailedWrite`): a local one, or S3's 4xx
response to a first attempt, if the version or directory is absent afterwards. Kafka's write begins after its intent is stored.

**Test.** `DeltaWriteFailureTest` and `PublisherTest.failedWriteDoesNotSettleAnEarlierOne`.
