# The documented repair of a hanging Kafka transaction loses a commit

**Found by** an independent model tester of operator procedures.

**Symptom.** After the operator had aborted the transaction and resumed the job, the topic had the ids 1, 3 and 4.

**Cause.** Commit 2 was logged as published although its records were hanging, so no checkpoint kept them.

**Fix.** A commit is published only once it has ended in every partition, and the job repairs it itself; see
[the skipped commit marker](services-1-kafka-commit-marker-skipped.md). If an operator aborts the transaction first, the job sends the aborted
partitions again.

**Test.** `KafkaCommitFaultTest.resendsThePartitionThatAnOperatorHasAborted`.
