# The time budget of the deep run

## Problem

The [deep run](deep-run.md) should take 580 s instead of 928 s, and 700 s instead of 1,190 s with faults. Its 32-worker base should take 564 s instead of 733 s.
[Push](push-shuffle.md) and [ordered pull](merged-pull.md) reach about 650 s. This entry ranks the next changes, from the host samples and attempt logs of eight single runs of the base.
**All gains are estimates, because nothing here has been built, and neither shuffle has run on more than 32 machines.**

## Where the time goes

With push, a phase includes the transfer of its output. With the others, it includes that of its input. The commit adds 4 s.

| Phase, s | f8fc715c | Pull | Push | Pull, faults | Push, faults | Deep run, f8fc715c | What limits it now |
|---|---|---|---|---|---|---|---|
| Scan | 244 | 244 | 299 | 252 | 309 | 234 | The generator takes 214 s. |
| Deduplication | 156 | 89 | 89 | 97 | 87 | 221 | Transfer, and 37 s of operators |
| Window | 124 | 123 | 65 | 143 | 77 | 169 | Operators, and pull's transfer |
| Lane days | 10 | 10 | 11 | 11 | 14 | 9 | Transfer of partial states |
| Legs | 61 | 59 | 60 | 69 | 75 | 82 | Operators |
| Prices | 25 | 33 | 22 | 38 | 27 | 74 | Operators; at scale, a shuffled join |
| Recovery | | | | 40 | 63 | | Reruns of the scan |
| Revenue to statements | 109 | 109 | 101 | 112 | 113 | 135 | The store |
| The job | 733 | 670 | 651 | 767 | 768 | 928 | |

**A transferred GB costs 13 to 15 s per worker.** In pull's deduplication, 3.35 GB cost 13 s of the worker's kernel time, 24 s outside its process and 15 s of stolen time, including file I/O.
The 9 to 10 GB of a job thus cost about 130 s. Sources already use `DefaultFileRegion`, so only fewer bytes help. On 450 machines, a GB costs an estimated 22 s.

**The last phase is bound by the store.** While the invoice lines are written, for 58 s, the cores idle for 40 s. The workers upload 8 to 10 GB, or about 38 MB/s per storage node.
That is also the rate at which the deep run's store was 90% busy. More concurrent uploads cannot help, but earlier ones can.

**Faults add 100 to 120 s.** The window, which has the pause, takes 12 to 20 s longer. In the recovery, reruns of the scan take half of the time, and the cores idle for only 6 to 10 s.
It lasts 1.4 to 1.5 times its task time per survivor, and transfers explain much of the difference.

## The changes, by gain per effort

| | Change | At stake on the base, measured, s | Gain on the base, s | Gain in the deep run, s | Effort |
|---|---|---|---|---|---|
| 1 | Moves and exclusions | 0 to 11, and once 37 | 5 to 10 | 10 to 20 | Small |
| 2 | Early uploads | 91, of which the store needs 60; 5 in the window | 25 to 35 | 35 to 50 | Medium |
| 3 | Fingerprints | 89, of which about 45 are transfer | 20 to 30 | 35 to 55 | Large |
| 4 | Generated pipelines | 165 of user time after the scan | 30 to 50 | 30 to 55 | Large |
| 5 | No repartitioning stages | 2 | 1 | 5 to 10, or 30 to 45 with lookups | Small, or large |
| 6 | Overlapped recovery | 6 to 10 of 40 to 63 | 5, with faults | 20 to 40, with faults | Medium |
| 7 | Checkpoints on peers | 40 to 63 | 0 to 50, with faults | 0 to 120, with faults | Medium |
| 8 | Combined partial aggregates | 20 | 4 | Under 10 | Medium |

The gains overlap somewhat. The base must lose 87 s, so it needs changes 1 to 4. With push alone, the deep run would take about 770 s: the base, 80 s for the network and 45 s for the shuffled join, less 10 s in the scan.
Changes 1 to 5 bring that to between 545 and 630 s, so both deep targets need all of them.

### 1. Moves and exclusions

The runs had nine exclusions, seven of them for the CPU. In four of those, the worker sent 82 to 119 MB/s at the end of a stage, while the median worker sent at most 2 MB/s. Each was readmitted within 12 s,
but the cluster had begun to rerun its maps. The probable cause is that idle workers take its tasks and fetch their stored input: `MovePolicy.estimateRefetchSeconds` assumes idle sources, but sending 20 MB costs about half as much as running the task.

- `MovePolicy` charges the source for its share of `NetworkCosts`, summed over all pending moves from it.
- `HealthProber` reports the bytes that were served during the probe, and `SlowWorkerDetector` ignores a probe that those explain. It still excludes a slow worker that serves little.
- `OutputEvacuator.isRecomputationFaster` uses the served rate if that exceeds the probed one.

Only placement changes, so results cannot. `SlowWorkerSimulationTest` needs a model in which sending takes CPU time: a busy source is never excluded, and a throttled one is.
One exclusion for a broken path, without an injected fault, cost a later push run 37 s. Its cause is unknown.

### 2. Early uploads

The invoice window runs for 25 s before the first upload, because `SmallFileMerger` stores its rows for a later stage. The deep run's files would have had about 39 MB, well above its limit of 16 MB, so it should estimate from measured exchange bytes.
That alone would make the window's readers wait for the store. Already, a stage of 9 task-seconds waits up to 23 s for slots that uploads hold.

`SinkOperator` therefore writes to a bounded local spool, which an upload queue sends without a slot. `TaskExecution` reports its exchange outputs first and its sink result later; `ScheduledTask` already keeps the two apart, and `ResultRecorder` must accept them separately.
The invariant is that a commit lists the uploaded files of exactly one attempt per task. A nondeterministic stage still reports both together.
The test uses a throttled store, kills a worker and the leader between the two reports, fills the spool, and compares the table with DuckDB's. The idle cores could also compress harder, which has not been measured.

### 3. Deduplication by fingerprints

[fingerprints.md](fingerprints.md) has the design that was built, and [lookup-joins.md](lookup-joins.md) has changes 5 and 8.

The rule applies to a `TopRankNode` with a limit of 1 whose consumer shuffles by other keys, if a sample shows few duplicates. It is a new class that `NodePlacer` calls before `Exchanges.distributeInput`.

1. The maps write the wide rows once, by the consumer's key. They also write sorted, delta-coded fingerprints of the rank key, each with its row's partition.
2. A stage merges the fingerprints, and sends the repeated ones to those partitions.
3. Each partition's owner extracts the rows that have them, about 2%, and these pass through the ordinary shuffle and `TopRankOperator`.
4. The consumer drops all rows with those fingerprints, and adds the winners.

A fingerprint that occurs once proves its key unique, and all other rows are ranked as today, so a collision costs only time. The two exchanges must come from the same input rows, so the input must be deterministic.

The earlier guess of 2 bytes was too low. With 28,544 maps and 1% false candidates, a fingerprint needs 23 bits, and its partition 11 more. With the candidates, about 5 bytes per scan replace 11.3, and the CPU time is about equal.
Prototype the sort and the merge first, since they must stay under about 80 ns per row. The test compares with DuckDB, with fingerprints of 4 bits, copies with different consumer keys, NULL keys, a duplicate rate that jumps to 90%, and a kill in each step.

### 4. Generated pipelines

The hand-fused program needs 48% of the large stages' CPU time, but [packed rows](row-layouts.md) alone gained at most 5%. Start with the joins, projections and aggregations from the stored view to `shipment_facts`, which take 39 s, and then the window's 45 s.
A batch that fails a guard on ranges or NULLs takes today's operators. A differential test changes both in the middle of a task.

### 5. No repartitioning stages

The deep run's three such stages take only 3 s per worker, and their consumers need the transfer anyway. `StageBuilder.storeNode` can write the predicted partitioning, as it does for `PageRouting`; after a wrong prediction, today's stage runs.

The larger cost is that 290 GiB of shipments go to the customers' partitions and back, for a discount of one byte. In a lookup join, chosen by `JoinPlacer`, each task would send only its distinct keys with its index, and join the answers to its stored rows.
Every probe key is requested, so the task has every matching build row. `StagePlannerTest` checks both plans at 281 million customers, and a DuckDB comparison disables broadcasts and uses hot, missing and NULL keys.

### 6. Overlapped recovery

The levels run in turn, because each rerun of a reader needs all lost maps. But new owners can fetch the surviving maps meanwhile. `PushPlanner` should assign owners for all levels at the loss, and `ReadyTasks` should order the reruns by partition, so that local descendants follow at once.
Each reader still proves that it has every map once. The deep run has at most 58 s to gain, of 138. `RecoverySimulationTest` bounds the recovery at 1.2 times its task time per survivor.

### 7. Checkpoints on peers

The store is too slow: the base's cut after the prices has 23 GiB, which would take 160 s to save 63 s. One replica is not enough either, because a single lost output reruns all lost maps of the scan.
When 45 of 450 workers die, some pair of them dies together with a probability of 89%, and some fixed group of three with 13%.

`LineageCheckpointer` should therefore have `OutputCopier` make two replicas in other racks when `RecoveryCosts` exceeds `batch.max-lost-time`, an option that does not exist yet. Ancestors stay on disk, so the loss of all copies costs only today's recovery.
For the priced shipments, this costs 10 s on the base and 14 s in the deep run, **also without faults**. The base's loss came just before that cut was complete, so it would have gained nothing.
`LineageCheckpointSimulationTest` should compare expected times over random loss times before this becomes a default.

### 8. Combined partial aggregates

A worker has about 60 million partial states for 24 million groups on the base, and only 38 million in the deep run. Combining them thus removes one to two thirds of 0.5 GB, for a further pass of 3 s.
`Exchanges.splitAggregate` can add a local `PARTIAL_MERGE` stage when the measured ratio is higher. Its tasks read fixed, disjoint map ranges, so ordinary lineage prevents double counting. The test kills a worker between the steps and compares sums with DuckDB.

## What can be built at the same time

| Changes | Their files |
|---|---|
| 1 | `MovePolicy`, `OutputEvacuator`, and the health and membership packages |
| 2 | `SmallFileMerger`, `SinkOperator`, `TaskExecution`, `SlotPool`, `ResultRecorder`, `ScheduledTask` |
| 3, then 8 | `NodePlacer`, `Exchanges`, and new operators |
| 4 | The execution module's existing operators |
| 5 | `JoinPlacer`, `JoinShuffler`, `StageBuilder` |
| 6, then 7 | `PushPlanner`, `ReadyTasks`, `Lineage`, `LineageCheckpointer`, `OutputCopier` |

The rows are independent once their protocol fields, the registration of new operators and the simulator's cost of sending have been added.

## The shuffle at 2,000 partitions

The base shows a tie, and **the scaling favors push**. Its responses have 1 to 4 MB at any width, whereas pull reads 7 KB per map and range, asks every source for every task, and needs a second pass at 40 TB anyway.
Push also moves 54 s of transfer into the scan, where a slow store would hide it, and change 3 needs its local runs.
Against that, it receives 4 to 5 more bytes per scan, which would cost about 25 s in the deep run, and writes 80 instead of 52. A run of both on 120 machines with 2,000 partitions should confirm the choice.
