# A stream job detects changes of the bounded tables that it joins

## Problem

A stream job pins a joined table at its submission. Events of a tariff that was added later found no match and were never billed (pipelines-2, N2).
A resume read most tables again without a word, so one sink had totals from two versions (N10).

## Events without a match

Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Poll the table, and report a change | Events between the change and the poll are still lost. |
| Compare the table's version with the pinned one | A compaction, a touched file or a restored backup would stop the job, and stored plans have no version of a PostgreSQL table. |
| Dead-letter the event | Only source stages have a dead-letter sink, and after an aggregation the row is no event. A failure loses nothing, because the resumed job reads the event again. |
| At a barrier after an unmatched row, compute the join's bounded input from the current tables, and compare a checksum of the columns in the join condition | Chosen. It needs no stored data, so it also protects running jobs of earlier releases. Changed prices and filtered rows do not count. |

The version only saves work: a task reads the rows again if the version differs from the last one that it has verified. PostgreSQL has no version, so the server hashes the table.
Each task checks by itself. A join that filters by a large PostgreSQL table thus costs one scan per task and barrier, about 0.2 s per million narrow rows; sharing the check among a worker's tasks is open.

## Events with a match

The first version checked only after a row without a match. An independent model tester showed that an outdated row drops events too: in an anti join, in a filter above an outer join,
as the key of a second join, and in `HAVING`. `DecidingColumns` now traces the table's columns to every later condition, and each condition has its own checksum.

| Option | Result |
|---|---|
| Compare all columns at every barrier | A new price would stop every billing job. |
| Trace only to the next stateful operator | Built first. `HAVING BOOL_OR(is_billed)` still lost a depot. |
| Trace the whole plan | Chosen. Row counts show whether a node of the same task has dropped a row. A task cannot see that for a later stage, so there any joined row starts the check, which can stop a job that has dropped nothing. |

Ranks and limits are not traced: a top 10 by revenue uses the old prices, as the sums do.

## Resumes

Retaining every table would have changed a documented procedure silently: a job that is resumed to pick up new rates would keep the old ones. So a table that is joined with append-only rows
is still read again, but must match the checkpoint's checksum unless `stream.resume.reload-tables` is `true`. Earlier releases stored no such checksum, so the first resume of their jobs is not verified.
Tables that are joined with updated rows are all retained.
