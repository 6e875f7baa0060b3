# A fenced Kafka broker was taken for a truncated log

Found by an independent model tester of commits and connectors. A restarted task failed the job, and with the advised `scan.on-data-loss` it read events twice.

**Cause.** The reader accepted `OFFSET_OUT_OF_RANGE` from a deposed leader, and rewound to that broker's end.

**Fix.** The error counts only from a confirmed leader (ledger-1), whose epoch a new client checks once more.

**Test.** `KafkaFencingTest.newReaderDoesNotTakeTheOldEndForATruncation`.
