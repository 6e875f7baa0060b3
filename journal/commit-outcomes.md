# The outcome of an abandoned commit

## Problem

`job resolve` ended a batch job as `FAILED` although some tables held its commit, or got it later. A scheduler that reruns failed jobs then wrote those rows twice.
Delta tables and directories have no prepared state, and a sent write cannot be recalled, so the partial outcome itself cannot be prevented. It needs its own state and an exact report.

## Finding each table's state

| Option | What it cannot decide |
|---|---|
| The leader's sets of published and in-doubt tables | Anything after a failover, a lost worker or during an attempt |
| Fence the table, then read the commit's marker | A sink that is gone for good, which is the usual reason to resolve. A Delta table without a first version has nothing to fence. |
| Log a record before each table's write | Nothing more than the next option, but it adds a round trip through the leader and the quorum per table |
| A write intent and a fence in the cluster's storage | Only tables to which a write may really have been sent |

The first, second and fourth are combined. An intent costs one empty object per table of a batch commit; stream checkpoints store none. Its latency was not measured.
The fence has one object per token, because a delayed overwrite of a single object would lower it.

Fencing a missing Delta table by creating an empty first version was rejected: `CREATE TABLE AS` would then fail on its rerun.

A missing marker counts only within 7 days of the decision, the shortest time for which a Delta table must keep it. Later it leaves the table unknown.

## Other paths from a failed job to output

Each record that ends a decided batch commit was traced back to its evidence.

- The leader inferred from "the first table lacks the commit" that no attempt had reached the others. That is false if the table was dropped or restored after a lost attempt.
  The publisher now probes the other tables in doubt. Thanks to the intents, this needs no answer from a table that was never written.
- The Kafka committer reported a commit as absent before it had checked whether the broker was a deposed leader, which shows committed records as lost.
  Lost records no longer prove the absence of a batch commit. This was found by reading, and has no test.
- A master log that is restored from an older copy runs a committed job again, and that run can fail. Its tables are then probed before it gets its final state.

## Tests

`AbandonedJobTest` replaces the scripts `history/resolved_job_keeps_first_table.py` and `history/commit_appears_after_resolve.py`. They required "output only if `SUCCEEDED`", which an
abandoned job cannot meet. The replacements use the same faults, and compare each table's reported state with its rows. `CommitFaultTest.operatorResolvesACommitThatASinkRefuses` now expects
`ABANDONED` and the table states, and the resolved job of `CommitProtocolTest` is `ABANDONED` too. In `PartialCommitTest`, one assertion on the text of the old error now checks the logged tables, and one that kept all staged files of a resolved job now
requires those of an unpublished table to be deleted.

## The steps of a commit in detail

1. At submission, a worker verifies each sink without rows.
2. When a batch job's tasks have finished, the leader reserves its tables, waits for earlier commits to them, and
   has a worker verify the whole commit.
3. One record decides the commit. A stream job decides each checkpoint in the same way, without step 2.
4. A worker fences and publishes the tables. Those that an outside change is most likely to block come first: tables that the job has read,
   output directories, PostgreSQL, Delta, Kafka. Once one has changed, the attempt continues past failures.
5. After a failed attempt, a record stores which tables are published. They are released, and not written again. If no write is in doubt, and
   a batch job has changed no table, the record suspends the commit: workers only probe the sinks until another record resumes it.
   [Operations](../docs/operations.md#jobs) says which errors end the job.
6. A last record marks the commit as published. Until then, a new leader repeats step 4, with batch commits first.

Before a publisher sends a batch commit to a table, it stores a *write intent* in the job's directory, and then checks the job's fence in the cluster's storage (`WriteFence`).
To learn the outcome of a lost attempt, a later publisher raises that fence and looks for the intent. Without one, the table is unchanged, even if it is unreachable. Otherwise it fences
the table and reads the commit's marker. A batch job fails only after that probe of every table in doubt. For an abandoned job, `OutcomeProber` repeats the probes and logs their results.

Tables that can share rows take one commit at a time (`TableIdentities`). That covers symbolic links, the leader's bind mounts, parent directories, other host names
and broker lists, views and partitions. An operation that waits for a failing one does not reserve its other tables. After a sink
has timed out in a verification, retries reserve only that sink until it answers.

Keelson's reads see all of a job's tables change or none (`ReadIsolation`). A submission that pins an input waits for a running
publication to that table. A publication does not wait for submissions; one that it overlaps and that reads two of its tables
is planned again (`InputPinner`). That retry defers the job's next publication for at most 0.5 s plus twice the time that pinning
took, and never for more than 30 s. Pinning a PostgreSQL table only opens a snapshot on a worker, so the time to copy its rows does not count.
Other readers see each table change in one step.
