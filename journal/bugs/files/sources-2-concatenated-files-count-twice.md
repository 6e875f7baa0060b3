# Concatenated files of a monitored directory counted twice

**Found by** an independent model tester of clients and connectors.

**Symptom.** After `cat a b c > day.json; rm a b c`, a running job had 500 rows for 300 events. 272d3c3b has the bug too.

**Cause.** The new file counted as the first one, moved and grown. Its further text was compared with nothing.

**Fix.** Each reader keeps the checksums of the first KiB of all readers' files. If such a KiB follows the original's text in a moved or skipped copy, the job
fails with `INPUT_CHANGED`. It cannot skip that text, because another reader may own the second file and its position.

**Cost.** Up to 16,384 checksums per reader, and one more read of a moved file that has new lines.

**Still open.** A second file under 1 KiB or with long first lines is not recognized, because producers repeat such texts in ordinary logs.
Neither is an append to an existing file, which would add a comparison to every growth of a log.

**Test.** `DirectoryReaderTest.stopsAtConcatenatedFilesUntilTheResultIsDeleted`. `readsSecondPartOfConcatenationAgain` shows the short text.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
