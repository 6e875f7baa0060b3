# Pushing large shuffles to owners

## Problem

In the [deep run](deep-run.md), a reader of a large shuffle waited for the slowest of 446 sources to split its partition. It sent one request per task and source, and a worker read 3.4 bytes from its disk per byte of input.
A scan that waits for the store left the network idle. An [earlier push](pull-against-push.md) gained nothing, but it was measured at 130 MB per worker, where the whole shuffle stays in the page cache and no partition is split.

## Design

`batch.shuffle.strategy` = `push` selects it, and [the manual](../docs/sub-partitions.md#pushing-partitions-to-owners) states its rules.

1. The leader extrapolates an exchange's size from its first maps, and gives each worker consecutive partitions (`PushPlanner`, `OwnerChooser`).
2. An owner asks the sources in turn for "the next n maps that you have" (`SourceSchedule`). The sources serve byte ranges that are still in their page caches.
3. The owner drops any map that it has already, scatters the blocks, and appends them to one file per sub-partition (`Subscriber`, `RunWriter`).
4. When it has every map, it reports that once. The partition's tasks then become ready, prefer that worker, and need no source any more.

Runs are only a copy. A task takes them as one group that lists its maps, so the reader's proof is unchanged. Whenever runs are unusable, the task reads the sources, with the existing rules for lost maps and broken paths.

| Decision | Chosen | The alternative, and why not |
|---|---|---|
| Who starts a transfer | The owner asks. | A sender needs credits, a queue per owner and a policy for paused owners. With asking, a source has no state, and a slow owner simply asks later. |
| Which maps a request names | A position in the source's order of arrival | Rounds over the leading finished maps need no position, but a stage that itself runs at owners finishes its tasks in no order. The position is only a hint, and a retry lists the missing maps. |
| When to ask | The leader sends the count of available maps, at most 128 times per stage. | A long poll lets all sources answer at once. The sources' versions would cost maps times workers in the leader's messages. |
| Size of a response | 1 to 4 MB | One map has 130 KB for each of 450 owners, and a request costs as much as 70 KB. Larger responses would wait so long that they leave the page cache. |
| Layout of the runs | One file per sub-partition | With one file per partition, a pass reads pieces of 30 KB all over 800 MB, which is the pattern that defeats read-ahead at the sources. |
| A task that is assigned early | None. The leader holds it until the runs are complete. | A waiting task would need a new state in the rules for stragglers, broken paths and lineage. |
| A lost owner | Up to 16 new owners per partition, each with a range of the maps | One new owner fetches 800 MB alone, and then serves every other worker. Shards make most of those bytes cross the network twice. |
| A paused owner | Its ranges wait while the others have their own. | Replacing it needs the paused workers' maps again, which was most of the 1,400 reruns of the deep run's pause. |
| A wrong sub-partition count | A reader combines finer runs, and the owner divides coarser ones again. | Filtering in each pass would decode a run once per pass. |

## Results

### The base: 8 billion computed scans on 32 separate one-core machines

These are single runs with 144 partitions, beside the stream and the small jobs, on two groups of equal machines. The digests of push's tables equal those of f8fc715c.
The push run preceded the packed second pass and the later changes of this entry.

| | f8fc715c | [Ordered pull](merged-pull.md), two runs | Push, 7d501a48 |
|---|---|---|---|
| The job, s | 733 | 656, 670 | 651 |
| Scan, s | 244 | 246, 244 | 299 |
| Deduplication, s | 156 | 92, 89 | 89 |
| Window, s | 124 | 119, 123 | 65 |
| These three together, s | 524 | 457, 456 | 453 |
| Received bytes per scan | 35.6 | 36.0 | 39.6 |
| Disk bytes read per scan | | 53.5 | 50.5 |
| Disk bytes written per scan | | 52 | 80 |
| Disk bytes read in the deduplication, per byte of its input | 3.5 | 0.9 | 1.0 |
| Peak disk bytes per scan | 51.4 | 52 | 51.6 |
| Requests | | 169,000 | 220,000 |

Push is 1.13 times as fast as f8fc715c, and **misses** the base's target of 1.3. It does not differ measurably from ordered pull at this width.

With push, each stage includes the transfer of its output, not of its input.

| Push: phase | 50% | 90% | Last | Compute | Kernel and tunnel | Stolen | Waits: shuffle | Store | No task | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Scan, from 0 s | 295.1 | 296.3 | 298.6 | 78 | 16 | 6 | 0 | 0 | 0 | A task of 5 s |
| Deduplication | 386.5 | 387.7 | 387.7 | 42 | 36 | 14 | 6 | 0 | 1 | A range from another owner |
| Window | 452.1 | 452.5 | 452.6 | 70 | 15 | 4 | 3 | 8 | 0 | No tail |
| Legs and shipment facts, from 464 s | 523.3 | 523.6 | 523.8 | 67 | 20 | 7 | 4 | 0 | 1 | No tail |

The cores were busy for over 90% of these stages, so what remains is work per byte: the tunnel, and the second pass. The waits for shuffle input were ranges that fast workers took from slow owners: 11% of the deduplication's tasks, with 0.85 s each.
That run had equal shares, and a worker took such a range only when it was idle. Both have changed since.

With the fault schedule, a later build took **768 s**, with equal digests. Three workers paused for 20 s, the leader was cut off, and three workers died at 81%. The job recomputed 1,408 task-seconds, which is 49 s per survivor,
and the phase with the loss took 75 s longer than without faults. It received 42.4 bytes per scan, and its peak disk use was 53.8. The stream's lag p99 was 3.2 s, against 1.0 s without faults.
[deep-run.md](deep-run.md) compares the strategies.

### A scan that waits

A window over 160 million rows ran on four one-core workers of 1 GB that could not read each other's files. The scan slept for 70% of its time. The strategies alternated after one cold job, and their results were equal.

| Seconds | Split | Push |
|---|---|---|
| Scan | 20.0, 19.5, 19.9 | 21.1, 20.5, 20.7 |
| Window | 8.5, 8.0, 7.9 | 5.2, 3.6, 3.7 |
| The job | 28.6, 27.6, 27.9 | 26.6, 24.2, 24.7 |

The first job with push compiled its code. No real store was measured.

### The stand-in on one machine

The nightly job had 140 million scans, 9 partitions and four workers of 1 GB. These are single runs of 7d501a48 on a busy machine, so only the counts are reliable. A sample of the push run's invoices equalled DuckDB's.

| | Split | Push |
|---|---|---|
| Seconds without faults; with them | 125; 137 | 115; 146 |
| Partitions split by the sources | 108; 156 | 0; 9 |
| Received bytes per scan | 25.0; 24.6 | 27.1; 33.0 |
| Disk bytes written per scan | 77; 87 | 78; 89 |

The faults did not hit the same stages. With push, the recovery of a quarter of the cluster moved a third more bytes, which is the cost of shards.

### The simulator

It has 150 workers whose speeds differ by up to 30%, and two shuffles of 667 partitions. It models neither splits nor the CPU time of a transfer, so it shows only placement and recovery.

| | Split | Push |
|---|---|---|
| Seconds without faults | 588 | 590 |
| Seconds with a rack's pause, a failover and the loss of 10% | 660 | 645 |
| Recomputed task-seconds | 7,227 | 5,357 |
| Ranges read from another worker, without faults | All | 3.6% |
| The leader's commands without faults, MB | 2.4 | 3.5 |

The leader's CPU time was two to four times as high, which is under 3% of a core. Most of the addition is the pass over all partitions every 200 ms.

## Wrong guesses

- **Equal shares would do, because idle workers take ranges.** Each such range crosses the network twice, and the test machines' speeds differ by up to 1.7 times. Shares now follow the run times of the first maps.
- **A paused worker should get no partitions.** After its pause it then fetched its whole input from other owners.
- **A stalled owner should give up.** One unresponsive source stalls all owners, which would all have deleted nearly complete runs. Now only the waiting tasks read the sources, and their reports identify the faulty worker.
- **A size limit can be fixed at the start.** If the first maps are small, every owner exceeds it. It now follows the current estimate.
- **The tasks of a large shuffle read one partition.** The planner combines small partitions, and the transfer was then wasted.

The gain of each of these changes by itself was not measured on separate machines.

## What is left

1. Run 450 workers with 2,000 partitions. On 32 workers with 144 partitions, maps can write sub-partitions themselves, and a response needs only one or two maps. Neither holds in the real night.
2. Skip the second pass when the maps' blocks are already ordered by sub-partition, as with [ordered pull](merged-pull.md). The owner then only copies bytes.
3. To delete `PartitionSplitter`, three cases need owners: a few lost ranges of a partition, fewer partitions than workers, and the tasks that share a hot partition. A subscription to a worker's own maps, with a mask of the needed sub-partitions, covers all three, and moves recovered bytes only once.
   The fallback after a failed transfer then becomes a subscription of the task's own worker.
4. `RangePrefetchPlanner` is already unused with push, and can go with the option. `PrefetchPlanner` serves shuffles below the memory threshold: lower that threshold, keep small runs in memory, and measure 6 billion scans on 600 workers.
   `EarlyReadPolicy` is unnecessary for a shuffle with owners, because an owner needs each map only at some time.
5. A shuffle that gets owners only when its reader is planned is transferred before any of its tasks start. On a network that is slower than the cores, fetch it in several waves of partitions.
6. Scatter threads run outside the slots, so resource groups do not account for them. Only recovery is throttled.
7. Runs are deleted per partition. Deleting them per range would free the page cache sooner, which may matter at 450 workers, where a map waits about eight times as long for its last owner.
8. A sort beyond memory, and a real store-bound scan, have not been measured with push.
