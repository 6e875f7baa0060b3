# A stream job skips new records of a restored source topic

**Found by** an independent model tester of backups and restores.

**Symptom.** Five records that took offsets below the stored position were never read.

**Cause.** A replaced last batch with another leader epoch was left to the broker's divergence check, which passes if the restored log
reaches the stored epoch again. A position at which nothing had been read had no last batch.

**Fix.** A replaced batch is reported unless the next response locates the truncation. A reader fetches the batch before a position that has
none, and stores its identity. Where the broker cannot locate the truncation, `skip` continues at the stored offset, because nothing shows
how far back the records were replaced.

**Test.** `KafkaTest.detectsRestoredLogThatRepeatsLeaderEpoch` and `detectsTruncationBeforeStartOffsetOfIdlePartition`.
