# A resume through a symbolic link committed wrong file names

**Found by.** An independent model tester of the operator's procedures, before the release of moved sinks.

**Symptom.** A Delta table became unreadable after a job with an unpublished checkpoint was resumed with another spelling of its path.

**Cause.** An equal canonical identity skipped the check for staged files. The commit then cut the new path's length from the old file names.

**Fix.** Staged files need the old spelling. A Delta commit also fails for any staged file that is not below its table's path.

**Test.** `ResumedStreamTest.acceptsAliasOfSinkPathOnlyWithoutStagedFiles`.
