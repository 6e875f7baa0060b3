# Publication on workers

## Problem

In f316c2a the leader verified and published every commit. An insert of 159,000 Delta files crashed three 512 MB masters in turn,
and an export of 24M rows to PostgreSQL killed the leader, because each of 2,000 tasks sent it up to 512 KiB of rows. One row that
PostgreSQL rejected was retried forever, and neither `stop` nor `cancel` ended the job.

## Choices

Only the chosen options were built. The others were rejected by reasoning, so they have no numbers.

- **One attempt counter per epoch.** A counter per job fails when two jobs write one table: the job with the lower number is rejected for good.
  A new number for every publisher would make each batch job fence the stream beside it. So all jobs share a counter that rises only when a publisher
  that may still write is abandoned, and a publisher that another job has fenced restarts with the current value.
- **One queue for all commits.** It replaces the table reservations and the wait for earlier commits. A batch job keeps its position from its
  verification to its publication, so it can precede a checkpoint that was decided meanwhile. A new leader uses log order; the markers make either order safe.
- **One request per commit**, not per sink, which keeps a round trip per sink off the stream's lag.
- **Rejected rows get their own commit to the dead-letter table.** Adding them to the checkpoint's commit would change its digest between
  attempts, and adding them to the next checkpoint would lose them when the job ends first.
- **An ended stream job leaves its decided checkpoints to its successor.** Giving them up would make the state disagree with the sink.
- **A partly published batch job retries for five minutes.** Failing at once would break atomicity for a missing permission that an operator can grant.

## Measurements

f316c2a against this change together with the other changes of the same period, alternately, on four cores of a busy machine.

| Three runs each | f316c2a | After |
|---|---|---|
| Billing lag, median, ms (100,000 events/s, 2 s interval, 15 s) | 369, 369, 368 | 390, 388, 406 |
| Billing lag, 99th percentile, ms | 625, 631, 623 | 642, 642, 675 |
| Aggregation of 100,000 rows, median of 30, ms | 32, 27, 24 | 35, 29, 27 |
| The same into Delta | 63, 56, 55 | 86, 76, 76 |
| The same into PostgreSQL | 72, 68, 72 | 127, 117, 112 |

All are worse. A request to a publisher costs 2 to 4 ms beyond the committer's own time, and a batch job makes three. A query makes none.
At first a small job connected to its sink twice, for its submission and for its commit. Keeping the submission's publisher for 2 s
cut the difference from about 30 to 22 ms for Delta and from 65 to 48 ms for PostgreSQL. What remains is mostly in the submission: 21 and 30 ms. The share
of the connectors' new checks in that, and the cause of the stream's 20 to 40 ms, were not isolated.

## Removing the overhead

PostgreSQL's statement log showed 56 ms of statements per job, mostly lock waits and catalog queries in new server processes. A profile
of the Delta publisher showed nearly half of its time in the replay of the log. Medians of 30 jobs in ms, alternating, on a busy machine:

| Version | Query | Into Delta | Into PostgreSQL |
|---|---|---|---|
| f316c2a; and before these changes, one run | 46; 39 | 60; 72 | 68; 107 |
| f316c2a, three runs | 37, 50, 46 | 47, 48, 49 | 60, 68, 70 |
| A pool of idle connections | 30, 29, 36 | 59, 55, 65 | 58, 78, 69 |
| And replay from the listing (Delta); fewer catalog queries (PostgreSQL) | 27, 27, 33 | 46, 51, 64 | 51, 60, 76 |
| Later: f316c2a | 45, 76 | 55, 65 | 97, 94 |
| Later: all changes | 33, 42 | 69, 81 | 97, 78 |

PostgreSQL is level with f316c2a, and so is the stream's median lag: 368 and 397 ms against 379 and 389. Delta is not: it took from 1 ms less
to 16 ms more. Each job still loads the snapshot on a worker and makes three requests. A snapshot cache that outlives the publisher was not built.

## What went wrong

- A closed publisher was first interrupted. That aborted a held S3 request, so a test could no longer show the table rejecting it.
  A publisher now stops at its next sink or pending write.
- The first sweep of a job deleted the manifests that the deletion of its staged files then needed. A commit of a million files showed it.
- Reads were blocked for a commit before the command that unblocked them for its predecessor had run. The history check found a query that saw two different commits.
