# restore-1: the documented downgrade loses a stream job's state

**Found by** an independent model tester of backups and restores.

**Symptom.** After the copy of the masters' directories was put back, f316c2a failed the job and swept the newer checkpoint too.

**Cause.** The procedure named only the masters' directories, but their checkpoint's files are deleted as soon as the job continues.

**Fix.** The sweep of a released version cannot be changed, so the procedure is: masters, storage and sinks are copied and restored together. From this version on, a leader with an older log also deletes
nothing (operator-2).

**Test.** `BackupTest`. The finder's script also passes with f316c2a once it follows the new procedure.
