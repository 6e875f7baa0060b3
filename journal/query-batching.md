# Batching small queries

This continues [fixed-costs.md](fixed-costs.md), with its load: `benchmarks/small-queries.py --poll`, 3 masters, 2 workers and 128 clients on 4 cores.
Five times the 155 queries per second that were recorded for 6661d097 allow about 5 ms of CPU time per query. Except under [Results](#results), each figure is from one run on a machine with a load of 65 to 110.
There the same build varied by 20%, so the counts of thread wakeups (`/proc/PID/task/*/schedstat`) are more reliable than the times.

## Where the time went

| ms of CPU time per query, in a cluster's 31st to 45th second of load | 182e5978 | After |
|---|---|---|
| Leader: planning | 1.57 | 1.26 |
| Leader: HTTP and request threads | 0.78 | 0.53 |
| Leader: log, scheduler and their connections | 0.87 | 0.36 |
| Leader: compilers and collector | 0.68 | 0.38 |
| Both followers | 1.01 | 0.28 |
| Workers: tasks | 0.99 | 0.75 |
| Workers: messages, slots and compilers | 0.80 | 0.56 |
| Client | 0.30 | 0.19 |
| Total | 7.0 | 4.3 |

The roofline of this design is about 1.5 ms, or 2,700 queries per second: 0.65 ms for the planner in a loop of its own after 16,000 plans, 0.45 ms for the operators, 0.2 ms for the
client and 0.2 ms for its two requests. The rest was mostly a cost per message: each query woke 30 threads on the leader, and the log wrote a batch for every 2.7 queries, at about 4 ms per batch on the three masters.

## Changes

| Change | Its own gain |
|---|---|
| While planners are queued, leadership confirmations and query results wait for a common log batch | About 1.1 ms. The followers' wakeups fell from 7.7 to 1.9 per query. |
| Queries then also start together, so they share a scheduler pass and the messages to the workers | 0.37 ms on the event loops and connections of the leader and the workers (0.96 to 0.59); 7.2 to 4.8 wakeups |
| The planner of a small query also plans its first step | 14.3 to 10.3 wakeups of request and planner threads |
| An integer is divided by a positive constant through the reciprocal | 11.7% to 5.5% of the workers' profile |
| No stack trace at the lexer's end of text | 1.6% of the leader's profile |
| No streams for empty lists in `TypeCodec` and in the tests for determinism; no format string per task | Not measured; about 3% of the planner's profile and 2% of the workers' |

The delay is 1 ms per queued planner, and at most 25 ms. A plan takes about 1 ms, so the planners still have work when the delay ends. Two other rules were rejected
by calculation. A delay that grows with the running submissions limits the rate of a leader with idle cores, and a delay that grows with a query's own duration also delays a single client.

Skipping the confirmation after a recent append would save one more wait. A leader that has just lost its quorum would then report an unknown outcome where P5 promises a refusal.

With 128 clients and three kills of the leader, all 3,783 acknowledged queries had their results afterwards, and so had the 384 interrupted ones after a retry.

## What failed

- Starting a query at the event loop's next iteration batched nothing, because the workers' reports start an iteration per query. The start needs its own deadline.
- A wrong guess: that the planner is slow because other processes evict it from the caches. Alone and compiled by C1, it takes the same 1.4 ms. It allocates 530 KB per plan, and apart from the parser no method has 4% of its time.
- `UseTransparentHugePages` on the masters made no visible difference. `Tier2ProfileDelayFactor=250` gave 120, 275, 652 and 897 queries per second in four phases of 15 s, against 143, 470, 821 and 922.

## What is left

A query of the `table` workload takes 16 ms, of which 7 ms are planning. Resolving symbolic links and handing local file requests to virtual threads take about a fifth of that.
On 4 cores, the compilers and the code that they have not reached dominate a cluster's first 30 s.

## Results

Three alternating runs on a machine that ran nothing else, but whose host did. Each starts a new cluster with `--workers 2 --slots 2 --memory 1g`, and runs
`small-queries.py --poll --clients 16,16,128,1 --seconds 19` on the same 4 cores. The last column is from another cluster on 4 other cores, with masters of 900m and a separate client for the same query, in its 61st to 80th second.

| Queries per second | 16 clients, cold | 16 clients | 128 clients | Median of one client, ms | 128 clients, other cluster |
|---|---|---|---|---|---|
| 6661d097 | 63, 102, 122 | 115, 231, 229 | 154, 241, 291 | 26, 26, 19 | 178, 193, 309 |
| fc80fb04 | 136, 174, 261 | 359, 453, 427 | 644, 879, 785 | 18, 11, 14 | 604, 886, 714 |

The ratios of the medians are 3.3 and 3.7, so the target of 5 is missed. The budget of 5 ms was met, with 4.9 ms, but it assumed 155 queries per second for 6661d097, which reached 241 here.
The earlier ratio of 3.2 had a baseline of 139, and one of 2.2 at 5e48cd2a had 195 (against 431), so the three cannot be compared. 182e5978 was not run on this machine.

## Detailed rules

The leader starts four planners at a time per resource group. While further ones are queued, a request's leadership confirmation, a query's start and its result record each wait
for others, so that they share a log batch or a message to a worker. Each delay is 1 ms per queued planner of any group, and at most 25 ms; a start can take one scheduler tick longer.
Without such a queue nothing waits. Commits and checkpoints never wait.
