# Catching up into a keyed sink

## Problem

Eight million events into one million PostgreSQL rows took 101 s as a stream job, and 12.9 s as a batch job. [The record limit](checkpoint-size.md) gave each checkpoint the rows that the sink takes in 5 s, so
a key's updates were hardly ever combined: the job wrote 7.2 million rows. Above 79,000 events per second the backlog grew without bound, although one commit of all keys takes 10 to 20 s.

## Options

| Option | Judgment |
|---|---|
| Let the publisher merge several decided checkpoints | Rejected by reasoning. Sequence numbers, markers, dead letters and the sinks of one job would all have to skip together, and the publisher would hold all keys. |
| No record limit for keyed sinks | Rejected by reasoning. If keys do not repeat, each commit is larger than the last, which is the bug that the limit fixed. |
| A larger row budget, applied from one checkpoint to the next | Rejected by calculation. A limit takes effect two checkpoints later, and each step of the ramp is a commit of up to all keys. |
| The tasks report their merged keys, and the leader raises the limit and delays the barrier | Built. `UpsertOperator` already merges the changes between two barriers, so no checkpoint, commit or stored format changes. |

A raise is at most twice what a task has read, so the readers stop soon if the leader is away or the keys stop repeating. The barrier waits while the previous checkpoint is published, because a checkpoint that queues
behind it contains the same keys as its successor. It also waits for the end of a backlog that is near, because an intermediate commit delays the last one, and turns its insertions into updates.
That wait may take about as long as a commit, or double the lag, so it does not prolong the recovery from a short fault.

## Results

A job counted and summed a Kafka backlog by key into PostgreSQL 15, with four tasks on one worker of 4 GB. All processes shared four cores of a busy Xeon machine. Each run first timed the same query as a batch job, which writes its rows twice,
because it verifies them first. The stream's time runs from its submission until the table has all events, and every result equalled DuckDB's. The first two series alternated.

| Version | Events; keys | Stream, s | Ratio to the batch job | Rows written, millions |
|---|---|---|---|---|
| Release 0.5.0 | 8 million; 1 million | 147, 129, 137 | 7.0, 6.9, 6.4 | 7.6, 7.1, 7.7 |
| Raised limits and delayed barriers | The same | 22, 24, 27 | 1.0, 1.3, 1.6 | 1.3, 1.3, 1.7 |
| The second barrier also waits for the backlog, on a busier machine | The same | 35, 27, 32 | 1.3, 1.2, 1.2 | 1.3, 1.3, 1.1 |
| Without that wait | 6 million; 3 million | 59 | 1.2 | 3.3 |
| Without that wait | 12 million; 300,000 | 13 | 1.3 | 0.5 |

In the run with 1.6, the second barrier started after 0.6 s, probably because no reader had reported its backlog yet, and its rows became updates in the last commit. The third row fixes that, but three runs do not prove the cause.
The readers need 6 to 12 s, and the last commit takes 15 to 20 s, so the server is now the limit. The gain of the raised limits without the delays was not measured.

## What went wrong on the way

- The first version took 2.7 and 3.3 times the batch job's time, and wrote 3.6 million rows. It took the sink's rate from the job's first, tiny commit, which is all fixed cost, and the second barrier started before any task had reported.
  A commit of under 5 s now proves only a lower bound of the rate, and a job that is far behind waits 1 s for the statuses.
- The first version stopped the readers once a task's changes exceeded its memory, which is some tens of megabytes on a small worker. They now continue into the existing spill files, and a HyperLogLog counts the keys.
- In the fault test, whose keys are skewed, no task reported any merged key, and the readers stopped. The partial aggregation before the exchange had kept all groups until the barrier. It is bounded by memory too, so the limit now rises without a report, and the last checkpoint supplies the estimate.
- The first measurement reported 0.4 times the batch job's time, because it stopped before the publication of the last checkpoint. A measurement must end when the table has all events.

## The server's limit

These are microseconds of the server's CPU time per row, for 400,000 rows of three BIGINT columns in statements of 4,096, on PostgreSQL 15 and a busy Xeon. Each is a single run.

| Statement | All keys stored | A tenth stored |
|---|---|---|
| `INSERT ... ON CONFLICT` with the hash of the old row, as today | 17.2 | 9.7 |
| The same, each statement sorted by key | 13.7 | 7.1 |
| The same, the whole commit sorted | 14.1 | 6.5 |
| The same as today, without the hash | 13.2 | 5.7 |
| One lookup, then `UPDATE` by `ctid` and a plain `INSERT` | 17.1 | 6.9 |

An update costs about 13 microseconds in any form, so the statement was kept.

## What is left

- Sorting each statement's rows by key saved the server 20 to 27% in the table above.
- A large commit whose first keys are new starts a `COPY`, and repeats up to half of its rows after the first stored key. One run wasted 300,000 of 1,000,000 rows that way.
- A plan with a `HoldOperator` keeps the former limit, because that operator spills without a bound and reports nothing. It affects jobs that read updated Delta tables, and views with generated keys.
- Only PostgreSQL was measured, and only with a finite backlog. The same rules apply to keyed Delta and Kafka sinks. The history check has too few keys to delay a barrier, so only `KeyedCatchUpTest` and the simulation cover that under faults.
- If one commit of all keys takes over 60 s, and keys rarely repeat within it, the backlog still grows.
