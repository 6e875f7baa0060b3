# Final rows were appended again

**Found by.** An independent model tester of stream state.

**Symptom.** A `TUMBLE` sum gave 96,000 rows for 62,000 after a resume or a worker kill, and up to nine copies of a row once its state left
memory.

**Cause.** A merge that excluded the oldest run dropped every entry with an expired key, including tombstones. A buffered row expires when
it is emitted, so its older entry reappeared. Tests had such small state that every merge included the oldest run.

**Fix.** Only a merge that includes the oldest run drops entries, so expired entries stay in storage longer.

Stored checkpoints may have uncovered rows. Discarding all rows up to the stored watermark would lose windows, because that watermark had
not yet taken effect. A merged run keeps the key ranges of its inputs, so `UncoveredKeyCursor` finds the rows whose time a newer run once
had and has lost. All other rows are valid. If a suspect row is final at the stored watermark, only the sink shows whether it was emitted:
the job fails resumably until `stream.resume.last-final-time` is set. If the job that wrote the checkpoint had `stream.watermark.reset-to`, that also applies to
suspect rows after the watermark.

After such a reset, the earlier release may have merged an uncovered row with later entries before the upgrade. The files then equal those of a valid row, and the
checkpoint before the reset is deleted, so no repair is possible. That row is appended again, as that release would have done.

**Test.** `KeyedStateStoreTest.partialMergeKeepsExpiredEntryThatHidesOlderValue`, `FinalRowRepairTest`, and the `StreamQueryTest` cases with
evicted and partly merged state.
