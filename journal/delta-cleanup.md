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
