# Delta: deleting log files without losing the fence

## Problem

Log files were never deleted, because put-if-absent is the fence: once version N + 1 is deleted, a leader that was paused at N can create it
again. Readers start at a later checkpoint and never see that file, but its writer takes the commit for applied. Removed data files stayed
unless an option was set, files of 1 MiB were never merged again, and a crashed leader's rewrites stayed.

## Options

None of the rejected ones was built.

| Check after the put | Verdict |
|---|---|
| None, if little time has passed | A paused virtual machine's clocks do not show the pause |
| Read `_last_checkpoint` | A paused leader can overwrite it with an old version |
| List the log for a later checkpoint | Correct for any deletion order, but a listing per commit, of up to 30 days of files |
| Read version N again, and delete oldest first | Chosen: one GET, after the commit is visible |

If version N is gone, the outcome is unknown, and the committer reloads the table and looks for its marker and the epoch. Deleting in order
rules out batch deletes for the log, so a stream job does it in the background. Readers list from the hint instead of trusting it.

An upsert can rewrite a table every 2 s, so Delta's default of 7 days would keep 300,000 copies. A table that a stream job creates gets
15 minutes, as table properties that other engines honor. An existing table keeps its own, because its history is not the job's to shorten;
only the job's own rewrites expire early there.

## A month of commits

`DeltaHistoryBenchmark` made 1,296,000 commits of 100 rows in 22 minutes, on a tmpfs of a loaded host. Its retention of 1 s holds 500 to 1,200 commits,
where 15 minutes at a 2 s interval hold 450. One run; the first plan is cold.

| Commits | Live files | Stored files, with the log | Log files | Stored MB | Plan | Scan |
|---|---|---|---|---|---|---|
| 259,200 | 115 | 1,623 | 812 | 210 | 438 ms | 1.2 s |
| 518,400 | 71 | 2,017 | 975 | 420 | 29 ms | 1.1 s |
| 777,600 | 75 | 2,285 | 1,122 | 629 | 85 ms | 1.1 s |
| 1,036,800 | 84 | 2,481 | 1,245 | 836 | 65 ms | 1.2 s |
| 1,296,000 | 88 | 2,193 | 1,049 | 1,045 | 39 ms | 1.7 s |

The rows themselves are 1,037 MB. A table with a log retention of 30 days would keep all 1.3 million log files, and was not measured.

## Sharing the table with other engines

The table properties of 15 minutes were a mistake. Another engine's `VACUUM` applies `delta.deletedFileRetentionDuration` to uncommitted files too, so it
deleted the files of a commit that had waited 16 minutes for another sink. We also vacuumed other engines' files, and swept a job's directory by
a snapshot whose protocol we had not checked.

| Option | Verdict |
|---|---|
| Keep everything for 7 days | 300,000 copies of an upserted table |
| Stage files outside the table and copy them at the commit | Doubles the writes on S3, and delays the commit |
| Keep the short retention, but only for Keelson and only for its own superseded files | Chosen |

A stream's upsert or compaction tags its `remove` actions, and only those expire after 15 minutes. Files that an overwrite or a `RESTORE` removed stay for 7
days, so that it can be undone. An engine that drops the tag from its checkpoint only makes a file stay longer. A stream alone therefore
deletes the same files at the same times as before, which is what lets storage level off. The next commit to an older table removes the two properties.

The log is deleted oldest first, so it cannot skip another engine's commit, and by default it stops there. Such a log grows until that engine cleans it or
a log retention is set. We accepted that over deleting history that is not ours.
