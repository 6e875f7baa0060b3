# An equal file of another partition was lost

**Found by** an independent model tester of file formats and sources.

**Symptom.** `depot=B/1.json` was skipped, also with `read`, if retention deleted the equal `depot=A/1.json` within 60 s.

**Cause.** A file name that only two files shared outweighed a recurring text.

**Fix.** For a recurring text, the name shows a move only if the original disappears within 2 s, as followup-10 requires for `state=new` and `state=done`. An original
that outlasts that records the name in its position, so a later deletion stops the job even after a restart, and `read` reads the file. A slower move of such a
file now stops the job too. A deletion within the 2 s still loses the file (K5).

**Test.** `DirectoryReaderTest.stopsAtLateDeletionOfRecurringTextWithSameFileName`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
