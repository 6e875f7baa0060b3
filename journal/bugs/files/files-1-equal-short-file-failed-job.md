# A producer's second equal file failed its stream job

**Found by** the project's own isolation cases, whose producer writes one constant event per file.

**Symptom.** The file waited for 60 s, and then the job failed unless `source.on-repeated-text` was set. 272d3c3b read it after 2 s.

**Cause.** The fix of K5 treated all repeated text as undecidable, although equal short files are ordinary input.

**Fix.** Text cannot tell a copy from a producer's next file. Neither can the inode or the times: both files get new ones, and two writes
within one clock tick share a modification time. Names and counts can. A file that repeats under 1 KiB is input after 2 s if its path
differs only in numbers, and at once if a third file has the text, because a move makes one copy. With any other name of its own, an equal
file is input once it has existed beside its original for the 60 s of a move. The job still stops for 1 KiB or more, for a reused path, and
for the original's name in another directory or with other extensions.

A recurring text no longer identifies a file, so a position now stores the inode number and creation time, which show a rename even if the
file has grown. A one-line copy that a scan has seen equal keeps its 60 s when it grows. Restoring the 2 s of 272d3c3b for all names was
rejected, because a move of 5 s would count twice again. The cost: a short copy under an unrelated name counts twice if its original
outlasts the wait, as it does in a batch query at that time.

**Test.** `DirectoryReaderTest.readsEqualShortFileByDefault`, `readsThreeEqualShortFilesAtOnce`, `readsNumberedFilesThatRepeatOneEvent`,
`stopsAtShortBytesWithNameOfOriginal`, `continuesRenamedAndGrownFileWhoseTextHasRepeated` and
`continuesOneLineCopyThatGrowsBeforeDeletionOfOriginal`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
