# Elapsed time decided whether repeated text was input

**Found by** the project's own documented limits; an independent model tester reproduced it.

**Symptom.** A slow move counted twice, and a new file with the path and text of a deleted one was skipped.

**Cause.** The reader guessed where the directory gave no evidence.

**First attempts.** `CopyDetector` stopped the job for long texts, and `source.on-repeated-text` stated the decision. Short texts got a wait per
kind of name (files-1, readers-1, readers-7, readers-8), and each wait silently decided some other case.

**Fix.** `RepetitionClassifier` gives each pair of a new file and an original one of four outcomes. The file has *moved* if it has the identity of a
missing original, or if the original disappears beside it and only those two share the text, name or time. It is *new input* if the text is short, its
name is its own and the original stays. If it is read before that is certain, it is *unconfirmed*: its position records the time, and a deletion of the
original within 60 s fails the job. Everything else is *undecided*, and fails the job before a row is read. A file that is deleted while it waits
gets a position at offset 0, so it counts as lost input. Each failure repeats after a restart, because its evidence is in the checkpoint.

**What no reader can fix.** Take the operations "write B with the text of A, delete A a second later". A move on S3 makes them, and so does a producer that
replaces its only file with an equal one. They leave the same names, texts and times, so a reader must treat them alike, and stopping would refuse every
rename on S3. They are a move, unless the option is `read` and only the numbers in the names differ. A second such move from a producer's own name stops the job. Likewise, a producer of equal numbered files with a retention job makes the operations of a move of an old file to a
new number. Those are input, so such a move counts twice unless it is a local rename or the option is `skip`.

**Cost.** Producers that repeat 1 KiB or more need `read`. So do those that repeat a short text and delete the earlier file within a minute, unless at least
three numbered files have that text.

**Test.** `DirectoryReaderTest.stopsAtRepeatedTextUntilPolicyIsSet`, `stopsAtCopyAndDeletionOfRecurringText`,
`stopsIfOriginalIsDeletedSoonAfterItsRepetitionWasRead`, `stopsAtOtherFileWithPathAndFirstLineOfDeletedOne`, `reportsFileThatIsDeletedWhileItWaits`,
`readsEqualNumberedFilesThatReplaceOneWhileStopped`, `readsRetainedEqualFilesOnlyOnRequest` and `readsEachNumberedFileOnceUnderRandomArchiving`. `repeated_file_taken_for_move.py` shows the limit.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
