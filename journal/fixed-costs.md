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

Most of the time between stages in the table above did not exist. The scheduler stamped a job's start and a task's result with the time of its previous pass, up to 25 ms early.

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
