# A new monitored file lost the lines that it shared with a deleted small file

**Found by** an independent model tester of the SQL and file fixes.

**Symptom.** The sink had two of three rows after a deletion 20 s later.

**Cause.** The fix of K5 let every possible copy wait 60 s for the deletion of its original.

**Fix.** A file that adds lines to an unchanged file under 1 KiB with an unrelated name waits 2 s again. Then it is read if one line repeats,
and otherwise `source.on-repeated-text` applies. An equal file still waits 60 s, because its file operations are those of a move.

**Test.** `DirectoryReaderTest.readsFileThatStartsLikeOneLineFileDeletedLater` and `stopsAtExtensionOfShortFileWithoutWaitingForItsDeletion`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
