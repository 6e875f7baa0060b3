# The fixed cost of a job and of a stage

[docs/short-queries.md](../docs/short-queries.md) has the design. `benchmarks/small-queries.py` is the load; no two of its queries have the same text.
`benchmarks/query-run --stages` prints the time outside stages. "Quiet" is a machine with 32 cores that ran nothing else. "Loaded" is 4 cores of a
machine with a load of 40 to 110, where only CPU times can be compared.

## Roofline

With 3 masters, 2 workers and the clients on 4 cores, 1,000 queries per second allow 4 ms of CPU time per query in all processes together.
One query cannot take less than one append, which is 5 to 6 ms on the quiet machine. Its operators need about 1 ms.

At caed4d68 (quiet, 3 runs, 128 clients in the third phase of 7 s), a query took 6.4 to 8.3 ms on the leader, 1.5 to 1.8 ms on the followers, 2.0 to 2.3 ms on the
workers and 0.5 ms in the client. One client saw a median of 15 to 21 ms.

The odd TPC-DS queries at scale factor 2 (quiet, 32 cores, 3 runs), in ms per query:

| caed4d68 | Submission | Between stages | Result | Geometric mean of the total |
|---|---|---|---|---|
| First pass | 66, 69, 77 | 45, 43, 53 | 17, 18, 21 | 235, 205, 235 |
| Second pass | 40, 42, 49 | 35, 35, 36 | 6, 6, 14 | 139, 139, 167 |

## Running ahead of the log

[leader.md](leader.md) rejects running a plan step before it is logged, because a failover could then rerun finished tasks. That still holds for jobs with
sinks. For a query, only the stages of a step that a deposed leader could not log run again.

Each REST request also confirmed the leadership with an empty append, so a query with one status request took at least five appends in sequence. It now takes two: the
confirmation before the submission, which lets a leader without a quorum refuse it instead of reporting an unknown outcome, and the record with the result.

Much of the time between stages in the table above did not exist. The scheduler stamped a job's start and a task's result with the time of its previous pass, up to 25 ms early.

Smaller changes from the leader's profile: the garbage collector and the table pins no longer scan the finished queries, the workers learn of ended queries in one
message per 50 ms, the cluster's shape is cached for 50 ms, a query writes no log line, and the planner's allocation counter is read at up to every 16th poll.

After these, planning is 45% of the leader's CPU time for the `range` workload (loaded, C1 only): binding 11%, optimization 9.5%, translation 5.7%, plan steps 4.8% and
parsing 3.9%. HTTP and the REST handlers take 24%, Ratis 11%, and the scheduler with its messages 13%. No method stands out.

## The masters' compilers

Three masters compile the same code on the cores that run the queries. Queries per second in three phases of 7 s on a new cluster (quiet, caed4d68, 3 runs):

| Masters | 16 clients | 16 clients | 128 clients |
|---|---|---|---|
| Both compilers | 89, 73, 56 | 144, 142, 134 | 375, 307, 328 |
| `TieredStopAtLevel=1` | 180, 176, 101 | 377, 349, 169 | 505, 399, 329 |

In 36 s of this load (loaded, one run each), the leader's C2 took 17.3 s and its C1 15.6 s. With less inlining and `LoopOptsCount=5`, C2 took 7.6 s; the inlining limits are
now the default. `CICompilerCount=2` made no clear difference. On a cold leader, 19% of the CPU time is C1's scan of its queue, because thousands of methods reach
their threshold in the same query.

## Reusing plans

A cache that compares table versions would need every connector to define a version that covers its schema, its splits and its side effects on pins and read isolation.
`PlanCache` instead records the planner's calls to the connectors and repeats them, so a connector needs no support, and a result without value equality only causes a miss.

Not built: sharing a plan between queries that differ in literals. Types, constant folding, pruning and the join order all depend on literals. Only parsing and a part of
binding could be shared safely, which are at most 16% of the leader's time.

## The nightly job's submission and commit

With a delay in every storage call, planning the nightly job made 26 round trips in sequence: a listing and a round of footers for each of 5 inputs, and 4 requests for
each of 4 new sinks. A worker then verifies the sinks, and the leader stores the plan and the first step, one after the other.
`SchemaPrefetcher` now overlaps the inputs, which leaves 18 round trips. It omits Delta tables, because only the planner's own thread has a memory budget.
The commit lists its staged files with concurrent requests. Neither change has been measured on separate machines.

Not built: the publisher verifies 4 sinks at once, but publishes them in sequence. Only the first publication has to precede the others, because its failure leaves all tables unchanged.

## Results

All are from the quiet machine at 14920da2, three runs each.

`small-queries.py --poll --clients 16,16,128 --seconds 19`, then one client for 2 s, on a new cluster with 3 masters and 2 workers of 2 slots. The four clusters below ran at the same time,
each with its client on 4 of the 32 cores, so the rates cannot be compared with those of a cluster that has the machine to itself.

| Queries per second | 16 clients, cold | 16 clients | 128 clients | Median of one client, ms |
|---|---|---|---|---|
| 6661d097 | 87, 85, 87 | 151, 152, 154 | 139, 169, 134 | 22, 21, 24 |
| 14920da2 | 134, 164, 151 | 320, 329, 326 | 417, 449, 465 | 11, 11, 13 |
| With the JVM's inlining limits on the masters | 144, 120, 119 | 280, 264, 240 | 375, 403, 391 | 11, 12, 13 |
| With `TieredStopAtLevel=1` on the masters | 265, 316, 292 | 338, 363, 339 | 378, 400, 376 | 12, 15, 15 |

Less inlining gains 15 to 23% after the first phase. C1 alone doubles the cold rate, but loses within a minute, so it was not adopted. With 128 clients a query takes
4.5 ms of CPU time on the leader, 1.1 ms on the followers, 2.2 ms on the workers and 0.4 ms in the client. Five times the earlier rate needs about 3 ms less, which is more than all planning.

The remaining figures are from 4 workers of 8 slots and 8 GB. The odd TPC-DS queries at scale factor 2 followed one nightly job. The totals also reflect other changes since caed4d68.

| ms per query | Submission and result | Between stages | Geometric mean of the total |
|---|---|---|---|
| First pass | 64, 68, 69 | 7, 7, 7 | 160, 166, 166 |
| Second pass, which records the plans | 52, 52, 53 | 6, 5, 5 | 123, 124, 127 |
| Third pass, which reuses them | 36, 33, 34 | 5, 5, 5 | 106, 97, 101 |

Repeating the connector calls takes about 4 ms of CPU time (loaded, scale factor 0.3), and two appends about 10 ms. The rest of the third pass's 34 ms is unexplained; it includes a
client JVM that is new in each pass.

With 1,000 clients at an interval of 5 s for 15 s, beside consecutive nightly jobs over 100M scans, the median was 50, 49 and 56 ms and p99 337, 245 and 324 ms. Those
jobs took 5.2 to 6.5 s, and the one before the load 6.5, 5.3 and 5.6 s. No stream job ran, and no fault was injected.

The nightly job's submission, on local files, took 1,048, 758 and 707 ms as the first job of a cluster, and 33 to 68 ms after the TPC-DS queries.

## Detailed rules of logging and of reused plans

- The first stages start before the submission is logged, if the plan has at most 64 KiB, no warning and no stored file, and
  if those stages are deterministic.
- If the estimated task time is at most 1 s, the acknowledgement waits up to 250 ms for the result. One log record then holds
  the submission and the result. The job is not listed before that record. The response has its final `state`, so a client needs no status request.
- Other requests confirm the leadership with an empty record. Those for the status or the result of a finished query do not, because neither can change.
- A later plan step with deterministic stages runs while its record is in flight. Its stages carry the epoch that planned them,
  so a new leader discards the outputs of a step that never reached the log, and plans it again.

The acknowledgement always follows a durable record, so [P5](../docs/promises.md) holds. A query that was not acknowledged may have run in
part; a retry with its request id runs it again. Jobs that write tables log each step before it runs.

The leader keeps the plan of a query from its second submission on, in at most 1/64 of its heap. A later submission uses the plan if

- it has the same script, options and base directory,
- the catalog has not changed, and
- every table gives the same columns, splits and warnings as before.

For the last condition, the leader repeats the planner's calls to the connectors. Each query therefore lists its directories,
reads the Delta logs and pins the current versions. Only parsing and optimization are saved; results are never cached.

No plan is kept for a script that reads the current time, describes the catalog, adds a JAR, copies a table, or scans so many files
that it needs a manifest. Every job gets its own random seed. Queries that differ in a literal do not share a plan.
