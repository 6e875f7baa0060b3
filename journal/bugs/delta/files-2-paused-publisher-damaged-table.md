# A paused publisher damaged a recreated or restored Delta table

**Found by** an independent model tester of tables, directories and storage, by reading the code.

**Symptom.** After a pause, it wrote a commit, a checkpoint or the hint into a new table at the same path, deleted that table's first log
files, or deleted data files that a `RESTORE` had made live.

**Cause.** Writes and deletions addressed files by name, on the evidence of a snapshot from before the pause.

**Fix.** A checkpoint never replaces a file, and is written only while its commit file is unchanged. A commit, checkpoint or hint that lands
in another table is deleted again. Log cleanup compares each file with its listed version, and the vacuum reads later commits before each
batch of deletions. Storage has no write that depends on another object, so a pause between that last check and the deletion, or a crash
before the withdrawal, remains unprotected, as in other engines. A checkpoint costs three more reads, and each deleted log file one.

**Test.** `DeltaPausedPublisherTest`.

**Why the rest has no fix.** The publisher sends the same deletion whether the file is garbage, or another engine restores it just after the last check. A condition on the file itself cannot tell those apart, because `RESTORE` does not touch data files, and other engines take no lock. Moving the file aside and checking the log again fails too, because the `RESTORE` can verify the file before the move and commit after the check. `DeltaPausedPublisherTest.deletesFileThatAnotherEngineRestoresAfterTheLastCheck` asserts the loss.
