# operations-1: a leader with an older log overwrote committed Delta files

**Found by** an independent model tester of the operator's procedures.

**Symptom.** After the masters had run once from an older copy of their directories, an appended Delta table held 800 cents instead of 600, and Keelson could not read it.

**Cause.** A sink file was named by epoch, execution and task. An older log repeats all three, so its tasks replaced committed files before any publication could detect the
conflict. If names and sizes were equal, the commit's digest was equal too, and no conflict was detected at all.

**Fix.** Each writer's name has 48 random bits (`WriterNames`), as state files have. Lineage checkpoints keep their names, which the leader derives; they belong to one unfinished batch job.

**Test.** `BackupTest.olderLogOverwritesNoCommittedFile`, which fails without the fix.
