# The history check

## Problem

Each fault test injects one fault at one point and asserts what its author expected. The promises concern any mix of
faults, so they need a check that knows nothing of the implementation and sees only what clients see.

## Design

| Choice | Reason |
|---|---|
| Record first, check afterwards with a pure function | The checker can be tested with handmade histories: 23 anomalies, each giving exactly one violation. |
| Inputs that are functions of an index | The checker computes the result of any batch job and any stream prefix itself. Totals per partition reveal the prefix lengths. |
| Every Delta version counts as a read | Polling would miss a wrong state that lasts for one version. |
| One partition per output topic | The last stable offset then ends a transaction, so a read is a committed state. |
| Rounds of three minutes with new tables | Bounds the history's memory, and stays within `jobs.max-history`, so that every request id can be retried at the end. |
| Faults drawn without replacement | A two-minute run has nearly every kind. |
| No bound on lag or latency | The check shares its machine with other work, and would report the machine's load. P4 and P8 are left to the simulator and the night run. |

Two parts exist because reading the code suggested that random faults would not reach the checks in question. Neither
was measured without them.

- **The stale writer.** A deposed leader steps down within 2.6 s and can only repeat decided commits, which the commit
  markers already make harmless. The check therefore sends commits with an old epoch itself, through the connectors.
  This tests the receivers; `CommitFaultTest` tests a real deposed leader.
- **The disk faults** pause one follower, wait for three acknowledged jobs, and then kill the leader and empty or roll
  back the other follower. A disk emptied at a random time is repaired by the leader before it matters.

## Mutations

`system-tests/mutations/check-mutation`, seed 1, three workers, one run each. All three were detected on the first run.

| Disabled | Load | Violations | Examples |
|---|---|---|---|
| The sinks' epoch check | 60 s | 77 of P6 | 45 stale commits applied; the epochs in Delta and Kafka went backward |
| The replay offset (restores from offset 0) | 60 s | 9 of P3 | All four sinks had more events than were appended; repeated dead letters |
| The vote gate | 100 s | 2 of P5, 929 of P2, 12 of P7 | A job was `COMMITTING` again after its end, and its sink refused the second commit (one violation per poll, now one per job); a stream job lost its state files |

## Mistakes in the harness

- The first disk image copied files but no empty directories. Ratis then failed every snapshot, and the masters logged up
  to 17 MB in three minutes. The resource table showed it; no promise was violated.
- The worker-loss tests first ran behind proxies, which turn a refused connection into a closed one. Each loss then took
  the full 35 or 60 s of a silent death.
- With outages of 60 s, `StreamFaultTest` reported a table that was no prefix. Its own producer had dropped an event:
  `send` timed out on metadata, and nothing read the future. A rerun that checked the sends showed that timeout.

## Results

Local clusters of three masters and three or four workers, on a machine that other work overloaded. No run found a violation.

| Seed | Load | Faults from |
|---|---|---|
| 1 | 120 s, twice | The nemesis |
| 2 | 6 rounds of 180 s | The nemesis; 75 epochs |
| 3, 4 | 300 s, 170 s | The nemesis |
| 2, with `--server` and S3 | 70 s | Outside: the leader, S3, PostgreSQL and Kafka were killed |
| 101, 102 | 150 s each | The nemesis |

Over the six rounds (the [soak](soak.md) has since replaced this table), workers stayed at 15 to 20 MB of heap and 175 descriptors. Durable storage grew by about 6 MB per
round; the run ended before the job history was full, so it does not show that this growth stops. The nemesis restarts
every node within a few rounds, so a leak in a long-lived process needs a run with `--no-faults`, which was not made.

## On separate machines

Commit 9595cd9, seed 78, 150 s, on 20 workers, 3 masters and 2 MinIO nodes, each its own machine. The faults came from outside: two power
losses of all masters and one of a worker, which drop unsynced writes; each master partitioned from the other two in turn; a worker destroyed
with its disk; a worker paused for 20 s. The check passed, over 391 acknowledged submissions, 8,154 table reads and 120 rejected stale writes.

An earlier attempt never committed, because the benchmark's single broker had no replication setting for its transaction log. The jobs waited
and named the Kafka timeout as the cause.

# The second check

The second checker wrote none of the product, and listed the promises of the design and the docs before it read the first
check. The list had these, which the first check did not test:

| Promise | Added |
|---|---|
| P3 for joins, windows, top-N and window functions | A job whose one updated table sums the rows of ten queries. One of them counts the events per partition, so any state reveals its prefix, and `StreamQuery` recomputes the other nine. It goes to Delta, PostgreSQL and Kafka, with deletions. |
| A late event is never dropped; replay makes nothing late | A job with final rows. Which delayed events are late depends on timing, so the check is a conservation law: the windows are those of all events minus the dead letters. |
| The source reads committed records | A client that appends in aborted transactions |
| A sink has one stream job, and a job is resumed once | A conflicting submission before each restart |
| P1 with `RAND`, and with each kind of lineage checkpoint | Batch jobs that add a random number on one side of a join and subtract it on the other |
| Delta cleanup, drain, TLS | A retention of 40 s and an audit of the stored files; drains as a fault; `--tls` with access probes |

The fault injectors moved to the package `nemesis`, which the [soak](soak.md) shares. They keep their faults and timing. The disk faults now count
acknowledged jobs in the leader's job list instead of the history.

## Faults found

| How | Fault | Outcome |
|---|---|---|
| A warning in a passing run: "holds commit 0; expected commit 161" | The Kafka sink read its marker and epoch with `requireStable`, assuming that this waits for an open transaction. The admin client instead omits the partition, which the sink took for "no marker, epoch 0". A second stream job could be accepted, and a first commit could look unapplied. A program of ten lines confirmed it. | Fixed. The owner had found it at the same time. |
| Seed 202 | After a failover, a worker was `DRAINED` while two running stream jobs still listed it. | The status showed the previous placement while no tasks were deployed. Fixed. |
| A caveat: "An idle partition does not hold the horizon back" | An unreachable broker counted as idle, so an outage could make events late. | Fixed |
| Caveats | Removed Delta files, Delta logs, JARs, plans of failed submissions and late writes were never deleted. Literal passwords were stored in the log. A request id expired after as little as two minutes. `EXTRACT(SECOND)` dropped the fraction, and `NOT NULL` was not enforced. | Fixed |
| A new caveat: a CSV title "needs no option" | Without a column list, a header with unnamed columns was taken for a title, and it and the first rows were dropped silently. | Fixed |

The first one shows a limit of the method: the retry hid the fault from every client, and only the nodes' logs had it. Read the warnings of
a passing run too.

## The epoch mutation with real leaders

A leader that resumes from a pause resigns at its next poll, within 50 ms, and that interrupts its commits. With the epoch check disabled, the
commit markers still make a repeated commit a no-op. The only write that is left is the fence of a Delta table, which lowers its epoch. So the
pause must end just before a fence.

| Attempt, without the stale writer | Deposed leaders | Of those, lowered an epoch |
|---|---|---|
| Pause the leader when a batch job is `COMMITTING`, and keep it isolated after the pause | 10 | 0 |
| The same with 24 more Delta tables at the end of each commit | 9 | 0. Most pauses hit the Kafka transaction before them. |
| The same with those tables at the start | 11 | 3, in eight tables |

## Changed fault tests

The two simulator corrections in [the scheduler's entry](scheduler.md) are as strict as what they replaced.

- A simulated worker leaves a deposed leader after three unanswered heartbeats, which is 2 to 3 s. A real worker searches after 1.25 s
  (`LeaderFinder`), so the model is still slower than the product, and the bound of 6 s is unchanged. The model cannot show a leader that
  keeps answering; `DeposedLeaderSimulationTest` now does.
- The second loss "during a recovery" follows the first finished rerun. `waitUntil` fails if there is none, whereas the earlier trigger was never
  reached.

Every later change of an existing test in `system-tests` and `master` up to 688ddae was read, and none loosens an assertion, a timeout or a seed.

| Commit | Change | Judgement |
|---|---|---|
| 35cf8b8 | The simulator stores a checkpoint per worker and stage | Stricter: it deletes obsolete checkpoints and asserts that no decision names one. |
| 4370f18 | The breakpoint of a lineage checkpoint matches only `lineage/`; a stalled partition is a loop of catch-ups | As strict, and stricter: the sink must advance during the whole stall. |
| ca11f12 | One fixture for the tests with services | The same assertions |
| 09998b2 | A rack of 40 is one of two racks, not three | The default size is unchanged, and a larger share of the cluster pauses. |
| c467267 | The followers restart before the leader is killed | As strict: it keeps the plan out of their new cache, so the cold read still happens. |

## Results of the second check

Local runs shared an overloaded machine (load 50 to 650), so faults overlapped for longer than their nominal times.

| Commit | Seed | Load | Options | Acknowledged submissions | Result |
|---|---|---|---|---|---|
| Early in the round | 201 | 40 s | TLS | 56 | Passed |
| | 202 | 170 s | | 264 | The drain violation above |
| | 205 | 100 s | `--server`, S3, restarts from outside | 284 | Passed |
| | 208, 209 | 170 s each | TLS; leader faults only | 73, 152 | Passed |
| 2eb3e22 | 212, 213 | 170 s each | TLS; no faults | 122, 792 | Passed |
| e8326dd, the last change of code | 401 | 170 s | TLS | 384 | Passed |
| | 402 | 2 x 170 s | | 668 | Passed |
| | 403 | 100 s | `--server`, S3, restarts from outside | 240 | Passed |
| | 404 | 170 s | TLS; leader faults only | 453 | Passed |

`check-mutation` at a82249e, one run each:

| Disabled | Seed | Violations |
|---|---|---|
| The sinks' epoch check, without the stale writer | 215 | 8 of P6: 3 of 13 deposed leaders lowered the epochs of Delta tables |
| The replay offset | 216 | 24 of P3, in all three stream jobs |
| The vote gate | 214 | 4 of P5 (acknowledged jobs no longer existed), and 9 of P7 |

Two earlier runs without the vote gate were ended after 7 and 11 minutes without a verdict: jobs were stuck in `COMMITTING`, and the round waited five minutes
for each. A round that has failed now cancels its stream jobs without waiting.

Real leaders reach only Delta's epoch check in this way. For PostgreSQL and Kafka the evidence is still the stale writer.

### On separate machines

This one ran: commit f69c034, seed 9107, two rounds of 180 s, without TLS, on 20 workers, 3 masters and 2 MinIO nodes, each its own machine.

| Kind | Faults from outside |
|---|---|
| Power loss | Twice on all masters; twice on one master, whose disk was emptied; three times on workers, once with an emptied disk |
| Destroyed machines | Two workers |
| Partitions | Each master once; a rack for 22 s; one way between workers; a master with three workers |
| Other | A paused master; a drain |

It passed, over 667 acknowledged submissions, 31 stops and resumes, about 37,000 table reads, 288 rejected stale writes and epochs 2 to 10.

## The clients and checks in detail

It records what clients send, are told and can read in `history.jsonl`, and then compares that record with results that it
computes itself. `HistoryCheckTest` runs it for two minutes with `--tiny-stores`, which makes half of the local stream tasks evict
all their state from memory and merge its files in part. `--drain` needs the node token. `--damage-state` flips bits in stored state files, truncates or deletes them, and replaces workers.

| Client | What it does |
|---|---|
| Batch | Submits, retries, abandons and cancels jobs that append to Delta, PostgreSQL and Kafka. The jobs vary in size, partition count and lineage checkpoints. Some join `RAND` with itself, probe a broadcast of pages, or split a hot window partition. Only a cluster of at least 24 workers relays their broadcasts and uses shuffle proxies. |
| Stream | Stops or cancels each of five jobs, resumes it at another parallelism, and submits a second job for its sinks. One job writes rows that PostgreSQL and Delta reject. |
| Sink repair | Adds a constraint to the PostgreSQL sink of a sixth job, which has no dead-letter table, or locks that sink. It repairs the sink only after the job has failed, stopped or been cancelled, and then resumes the job. |
| Ledger | Appends to one unpartitioned Delta table and rewrites all its rows, also by `UPDATE` and `MERGE`, beside a stream job that appends to it. Each append has a load key, creates a view in the catalog, and may be submitted twice. An external writer, built on DuckDB and the Delta protocol alone, appends, rewrites and compacts. |
| Resolution | Appends to PostgreSQL, Delta and Kafka in one job. After the commit decision it deletes a row that the job's foreign key needs, resolves the job, or both. Resolving needs the node token. |
| Producer | Appends duplicate, malformed and late events, and aborts transactions. It keeps one partition's events in an open transaction for two to five times the jobs' idle timeout, while the other partitions advance. |
| Reader | Reads every Delta version, PostgreSQL and Kafka without Keelson's connectors, and several Delta tables at once through Keelson. |
| Stale writer | Commits to each kind of sink with an epoch or an attempt number below the sink's. |
| Nemesis | Pauses, partitions and kills workers and leaders, deposes a leader during a commit, kills all masters, empties and rolls back disks, drains, reclaims and throttles workers, and kills Kafka and PostgreSQL. It pauses Kafka until a job names the worker whose commit is waiting, and then kills that worker, or pauses it until its replacement has published. |

| Promise | Check |
|---|---|
| [P1](../docs/promises.md) | Each batch job's rows, with a floating-point sum, are bit for bit the expected ones in every table. |
| P2 | A job's rows appear in one step, after its decision, and never if it was cancelled or refused. A query sees the same commits in all tables. An abandoned job is in exactly the tables that its status lists as published, and a failed one in none. An ended stream job's sinks stay unchanged, and agree unless its error names unpublished checkpoints. |
| P3, updated rows | Every state is the result over a growing prefix of each partition: for aggregates, inner, full, anti and interval joins, `TUMBLE`, `HOP`, `SESSION`, top-N and `LAG`. Aborted Kafka transactions do not count. |
| P3, final rows | Each window and joined row appears once. Each event is in its windows or in the dead-letter table, never in both. No event within the watermark delay is late. |
| P3, rejected rows | A rejected row is in the dead-letter table exactly once per sink, and every other row is in the sink. Without a dead-letter table, the repaired sink gets every row exactly once. |
| [Serializable commits](../docs/delta.md#concurrent-writers) | Each version of the ledger adds one append, applies one rewrite, or changes no row. No row or update is lost, and a write is visible exactly if it succeeded. A job fails with a conflict only if another writer removed files meanwhile. |
| P5 | An acknowledged job exists for the rest of the run, and a request id has one job. |
| P6 | No table's fencing token decreases, and no stale commit is applied. |
| P7 | No job fails, except for those conflicts and rejections. `stop` and `cancel` end a job whose sink is blocked. No wait lasts five minutes, and every sink catches up. |
| P10, P14 | The catalog lists the views of exactly the successful appends. An append that is submitted again under its load key is applied once. |
| Drain | A drain survives failovers, and a `DRAINED` worker has no tasks. |
| Delta cleanup | Compaction changes no rows. Live and recently removed files exist, and expired ones are deleted. The ledger has the default retention, and loses no file. |
| Access | A local cluster refuses a wrong token and, with `--tls`, plain HTTP. Its logs contain no password or token. |

This scenario has the same faults of masters and workers, and needs neither Kafka nor PostgreSQL. `StatementHistoryTest` runs it for 20 s. After the faults, the clients continue until each kind of script has succeeded.

| Client | What it does | Check |
|---|---|---|
| Writer | Owns one schema of the catalog. Its scripts merge, update, delete, alter columns and properties, replace or exchange a table, replace a view, optimize, restore and vacuum. Each also appends to a second table, and some are cancelled. | No script fails. |
| Reader | Repeats two queries of those tables and that view, beside the writer and after each of its scripts. | The results are those of a model after the successful scripts, and are linearizable: none is stale, partial or ahead (P2, P10). |

`--scenario VIEWS` has the same faults and one such writer. All reads of the tables below use [Trino's protocol](../docs/clients.md), whose requests go to random masters and lose a quarter of their responses.
Each table must be linearizable, and no statement may fail. `StatementHistoryTest` runs it for 20 s.

| Table | Changes |
|---|---|
| A materialized view of the writer's view | During a `REFRESH` after each script |
| The same, whose checkpoints [batch tasks](../docs/streaming.md#backfills) compute | During a plain or a `FULL` refresh after each script |
| The same with a freshness | After the start of each script |
| The totals of a stream job that follows a Delta table | Once for each `INSERT` through Trino's protocol (P16), while [edits](../docs/editing-streams.md) reorder the job's aggregates and change its parallelism |

## The commands of the mutations

```sh
system-tests/mutations/check-mutation replay-offset /tmp/replay-offset
system-tests/mutations/check-mutation conflict-detection /tmp/conflict-detection --no-faults
system-tests/mutations/check-mutation open-transaction /tmp/open-transaction --no-faults
system-tests/mutations/check-mutation partial-merge /tmp/partial-merge --no-faults --tiny-stores
system-tests/mutations/check-mutation attempt-fence /tmp/attempt-fence \
  --no-stale-writer --no-master-faults --worker-faults PAUSE_PUBLISHER   # only real publishers write
system-tests/mutations/check-mutation vote-gate /tmp/vote-gate --master-faults EMPTY_MASTER_DISK,ROLL_BACK_MASTER_DISK
system-tests/mutations/check-mutation epoch-check /tmp/epoch-check
system-tests/mutations/check-mutation epoch-check /tmp/epoch-check-publishers --no-stale-writer \
  --no-master-faults --worker-faults PAUSE_PUBLISHER_THROUGH_FAILOVER   # a real publisher of an earlier epoch
```
