# tests-1: the history check's reader split a Kafka commit

**Found by** `HistoryCheckTest`, once.

**Symptom.** One read of a topic with one partition had 8 of a commit's 37 rows. The next read, 200 ms later, had all of them.

**Cause.** Inferred, not reproduced. The reader stops at the broker's last stable offset. Kafka 4.4's `UnifiedLog.lastStableOffset` reads the first unstable offset before the high
watermark, so a concurrent first append gives an offset inside an open transaction. That read took 94 ms instead of 5 ms, as a wait for the commit would.

**Fix.** The reader requests the offset until two responses are equal. An independent model reviewer found the check as strict as before. The product's batch reads could split a commit too; see commits-6.

**Test.** None forces the broker's race.
