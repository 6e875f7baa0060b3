# history-7: the sweep deletes the file list that a resumed job reads

**Found by** an independent model tester of client histories.

**Symptom.** A stream job that joined a Delta table of over 16,384 files failed with `INPUT_CHANGED` after a stop and a resume.

**Cause.** The splits refer to `file-groups/` in the job's directory, and the sweep kept only `snapshots/`. history-7 and operator-12 are one bug.

**Fix.** The sweep keeps both directories. No other source writes to the job's directory during planning.

**Test.** `GarbageCollectorTest.keepsTheFileListsOfTablesThatAResumedJobReads`.
