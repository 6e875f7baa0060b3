# restore-8: RESTORE names a file that a paused publisher then deletes

A publisher with a shorter retention than the `RESTORE` (`VACUUM RETAIN`, or its own `vacuum.retention`) checked the log, paused, and deleted files that the `RESTORE` had meanwhile made live.
The reverse order had the same result: `RESTORE` checked its files, paused before its write, and a `VACUUM` that had already committed deleted them. The table was then unreadable.

| Option | Why not |
|---|---|
| Record the deletion's time cutoff in the log | It needs a further version for each cleanup. A stream's 15 minutes would refuse the `RESTORE` of files with a retention of 7 days, and one tombstone from a wrong clock would refuse all later ones. |
| Record the first restorable version | A checkpoint does not say which version wrote a tombstone. |
| Copy the restored files | The cost grows with the table. |
| **Intent objects in `_delta_log/_keelson_intents`** | Chosen. It uses no clock, refuses only the affected files, and adds three requests per 10,000 deleted files and one per cleanup. |

Each side writes its intent and then lists the other's, as in Dekker's algorithm. That of a `RESTORE` names the version that it creates, so any commit ends it, and a dead publisher blocks no cleanup.
The sweeps of uncommitted files write no intent, so `RESTORE` refuses a file that has lost its tombstone.

Test: `DeltaRestoreRaceTest`.
