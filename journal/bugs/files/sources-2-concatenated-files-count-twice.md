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

**Later fix.** A position has the hash of its last 16 records. A new file that starts like no known file is read at its end first, and stops the job if it ends with those records and they all differ. That covers `tail`, the last part of `split` and a copy with an edited head, before any of their lines counts. The hash of two records was too weak, because footers and events without an id repeat. The cost is one more read of 16 KiB per new file, or of all of a compressed one. `CopyDetectorTest.stopsAtFileThatEndsLikeAKnownOneUnderAnotherPath`, `stopsAtCompressedFileThatEndsLikeAKnownOne` and `readsFilesThatShareOnlyAFooterOrOneRepeatedRecord` show it.

**Still open.** Lines from the middle of a file, fewer than 16 last records, and a tail that is listed before its end is written count again. Recognizing a middle part needs a hash of every record that was ever read, and `sed -n 100,200p a > b` leaves the same bytes as a producer that writes those events again. The script now uses that command.
