# An ended job left its Kafka transaction open

Found by a model's review of the Kafka sink, and reproduced by an independent model tester. `read_committed` consumers got
nothing until the timeout of 15 minutes.

**Cause.** A failed attempt left its transaction to the next session, and an ended job has none.

**Fix.** The log records that a job has abandoned a commit, and its sweeps open a session, with retries for about an hour. A
transaction of another job that such a session aborts is sent again.

**Test.** `KafkaCommitFaultTest.abortsTheOpenTransactionOfAnEndedJob` and
`PartialCommitTest.sweepAbortsTheWritesOfAnAbandonedCommit`.
