# Elapsed time decided whether repeated text was input

**Found by** the project's own documented limits; an independent model tester reproduced it.

**Symptom.** A slow move counted twice, and a new file with the path and text of a deleted one was skipped.

**Cause.** The reader guessed where the directory gave no evidence.

**Fix.** `CopyDetector` stops the job with both names, and `source.on-repeated-text` states the decision. Jobs whose producers write equal
files of 1 KiB or more now need `read`; files-1 has the rules for shorter ones.
A new file whose identical original is deleted within 60 s is still a move: the file operations are the same, so no
reader can tell them apart.

**Test.** `DirectoryReaderTest.stopsAtRepeatedTextUntilPolicyIsSet`.
