# restore-9: a copy of a cluster deletes the original's state

**Found by** an independent model tester of backups and restores.

**Symptom.** A copy of a stopped cluster ran as a rehearsal, and deleted state files in the original's storage.

**Cause.** The collector deleted the absolute URIs of the log, wherever they were.

**Fix.** It deletes only the same key below its own root. A copy with unfinished jobs also refuses to lead, since it would read the original's files and write its sinks.

**Test.** `GarbageCollectorTest.retainsStateThatTheLogNamesBelowAnotherRootAndDeletesNothingThere`.
