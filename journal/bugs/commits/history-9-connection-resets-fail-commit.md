# Ten connection resets failed a decided commit

Found by an independent model tester who checked client histories against the promises. The job was `FAILED` with one of its two
tables published, although no process had died.

**Cause.** Each new registration counted as a crash, and the tenth ended the commit.

**Fix.** Only a new incarnation or the state `LOST` counts, once per process. Ten exits fail a verification, but only pause a
publication, for a minute and then up to an hour. The count is not logged, so a new leader starts it again.

**Test.** `PartialCommitTest.onlyProcessExitsSuspendAPublication`.
