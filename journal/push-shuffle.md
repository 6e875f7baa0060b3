# Pushing large shuffles to owners

## Problem

In the [deep run](deep-run.md), a reader of a large shuffle waited for the slowest of 446 sources to split its partition. It sent one request per task and source, and a worker read 3.4 bytes from its disk per byte of input.
A scan that waits for the store left the network idle. An [earlier push](pull-against-push.md) gained nothing, but it was measured at 130 MB per worker, where the whole shuffle stays in the page cache and no partition is split.

## Design

It is the only design for large shuffles since dcd3465b, which removed [ordered pull](merged-pull.md), the splits at the sources and the [prefetch of ranges](range-prefetch.md). cbeb033d removed the [prefetch of waiting tasks](recovery-latency.md).
[The manual](../docs/sub-partitions.md#owners) states its rules.

1. The leader extrapolates an exchange's size from its first maps, and gives each worker consecutive partitions (`PushPlanner`, `OwnerChooser`).
2. An owner asks the sources in turn for "the next n maps that you have" (`SourceSchedule`). The sources serve byte ranges that are still in their page caches.
3. The owner drops any map that it has already, scatters the blocks, and appends them to one file per sub-partition (`Subscriber`, `RunWriter`).
4. When it has every map, it reports that once. The partition's tasks then become ready, prefer that worker, and need no source any more.

Runs are only a copy. A task takes them as one group that lists its maps, so the reader's proof is unchanged. Whenever runs are unusable, the task fetches its whole partition from the sources and splits it itself (`RangeSplitter`), with the existing rules for lost maps and broken paths.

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

### What 120 workers showed

[deep-run.md](deep-run.md#push-against-ordered-pull-on-120-workers) has the comparison and its table. The changes below followed it. [A second run](#the-second-run-on-120-workers) measured them together.

| Finding | Evidence | Change |
|---|---|---|
| The loss of a worker that had taken single ranges moves whole partitions. | In the recovery, each source split about 340 partitions, besides the 600 that got new owners. Without splits, each of those would be a full transfer. | An owner keeps the runs of the ranges whose outputs are elsewhere (f870a222). That is about a tenth of the runs, or 2.5 bytes per scan by calculation. |
| Sources that read an old shuffle are silent for seconds, and are excluded because others "cannot fetch" from them. | It happened in both jobs, at the start of the invoice window, to the holder of a one-task broadcast. For 8 s the sources read 100 to 200 MB/s to send 30 to 45, with 60% of the core in the kernel. The I/O thread does those reads, and the machines read ahead by 8 MB. | A file that is over 10 s old gets `posix_fadvise` for the exact 32 KB windows of a whole frame, before they are read (f870a222). |
| A slow owner sent each of its ranges to the sources. | By construction | Its partitions get further owners once (f870a222). |
| Push receives 3.7 more bytes per scan than pull. | The traffic rises only near the ends of the deduplication, the window, the legs and the prices: by about 0.8 GB per worker, or 3 bytes per scan. Those are ranges that idle workers take. | None. A taken range still costs its owner less than running it. |
| Push writes 25 more bytes per scan. | Those are the runs of the three shuffles. The disk waits are 1%. | None. The runs exceed the page cache, and the sources' copy keeps a lost owner from rerunning every map. |
| Both jobs sent 1.9 million requests, or about 14 s per worker. | By calculation, the owners sent a quarter of them. The stages with 16,000 tasks read only local runs. The others are probably the ten smaller stages that the fixed partition count gives 2,000 or more tasks. | None |

On a worker with stored input, writing the runs took 10 s in user mode and 8 s in the kernel for about 240 million rows. No method had over 8% of its samples.

### The second run on 120 workers

**Question.** Do those changes shorten the same job under the same faults? The build was 544b39ed, which also has fingerprints and early uploads, but not the scheduling changes of ff84c680.

The job took **923 s instead of 936 s**, and recomputed 8,830 task-seconds instead of 10,019. These are single runs on different machines, so the gain is within the noise, and pull's 893 s is still the best figure.
The cluster was given back before the digests were computed, so **the batch results and the peak disk use of this run were not checked**. The stream's totals were exact.

| Finding | Evidence |
|---|---|
| The "cannot fetch" exclusions are **not fixed**. | Three happened at the start of the invoice window, although no scan was rerun for them. The sources read 49 MB/s instead of 61 to send 25, and waited for their disks for 3% of the time instead of 14%. |
| The recovery is not faster. | The next large stage started about 105 s after the loss, against 96 s. For the first 35 s, the new owners fetched the surviving maps and few scans were rerun. |
| Four stages have tails, of 8 to 30 s each. | Three to five slow owners each send about 1 GB to the idle workers that took their tasks. ff84c680 addresses that, and has not been measured at this width. |

### Owners instead of prefetches

The prefetch let waiting tasks fetch the available maps into memory. Such tasks now get owners, during the second half of a scan with large answers, and whenever they wait for lost maps. A smaller shuffle has about three rounds, like the prefetch.

An owner used to retry only when all maps were available, which never happens while workers keep failing. It now also retries after as many new outputs as it lacks maps.
That does not replace `EarlyReadPolicy`, which stays for broadcasts and ranges of maps, since those have no owners. Without it, the simulated nightly job under five silent losses per second was 42% done after three times its duration, against over 50%.

### Stored input, a sort and a small run

**Question.** Does push use a store-bound scan, how fast is a sort of five times the workers' memory, and is a run of 10 million scans per worker slower than with the prefetch? One machine has neither a slow store nor bounded page caches.

The new build had the shuffle of cbeb033d, but neither early uploads nor fingerprints. The workers had one core and 2 GB, and the storage nodes one core.

**Stored input.** Two groups of 12 workers and 12 storage nodes ran 3.6 billion scans in 12 partitions at the same time, once each, with equal digests. Their CPU probes took 13.3 and 14.1 ms, and one worker of the new build was profiled during the scan.
The job took **606 s instead of 711 s**, which is 1.17 times as fast and **misses** the target of 1.3. The same job took 575 s at 5a8f735f on other machines, so only the pair compares.

| Phase | Its length at f8fc715c | Length | 50% | 90% | Last | Compute | Send | Stolen | Waits: store | Shuffle | No task |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Scan | 286 | 320 | 319 | 320 | 320 | 27 | 31 | 6 | **35** | 0 | 0 |
| Deduplication | 125 | 74 | 393 | 394 | 394 | **46** | 39 | 14 | 0 | 0 | 0 |
| Window | 133 | 57 | 451 | 451 | 451 | **82** | 13 | 2 | 1 | 0 | 0 |
| Lane days | 14 | 17 | 468 | 468 | 468 | 29 | **39** | 13 | 0 | 16 | 2 |
| Legs | 61 | 55 | 522 | 523 | 523 | **73** | 18 | 4 | 0 | 3 | 1 |
| Prices | 27 | 22 | 545 | 545 | 545 | **74** | 16 | 2 | 0 | 5 | 2 |
| Invoices and files | 64 | 59 | 604 | 604 | 604 | **39** | 23 | 8 | 2 | 3 | 24 |

No tail is longer than a second, and the two large stages are idle for at most 1%. The scan hides most of the first transfer: it adds 34 s, where it adds 79 s to a computed scan. The scan's cores still wait for the store for 35% of the time.
The job takes 2.1 times the 286 s that the store needs. What remains is the CPU time after the scan. The peak disk use was 50.8 bytes per scan.

**The sort.** `benchmarks/sort-run` sorted 600 million records of 100 bytes on 6 workers, from and to 8 storage nodes, once per build. It took **899 s, and 876 s at f8fc715c**. That is 11 MB per worker core-second, and **misses** the target of 29.
The new build's output had the input's count and checksum. Its order was not checked at this size.

| Phase | Its length at f8fc715c | Length | Compute | Send | Stolen | Waits: store | Limit |
|---|---|---|---|---|---|---|---|
| Sample | 252 | 240 | 10 | 25 | 1 | **62** | About 0 |
| Scan; with push, also the transfer | 212 | 264 | 28 | **44** | 14 | 13 | 212, the store's reads |
| Sort and upload | 369 | 352 | 27 | 22 | 5 | **45** | About 350, the store's writes |
| Commit | 43 | 43 | | | | | About 0 |

The limit is about 560 s, or 18 MB per core-second, so this store cannot reach the target. Push gains nothing here: the transfer overlapped the uploads before, and now it competes with the scan. It also keeps the rows twice, so a worker needs up to 20 GB of disk for its 10 GB.

**The worst gap is the sample, which reads the whole input. It is not fixed.** It selects rows by the hash of all columns, and the boundaries include the tie breakers, so no column is pruned.

| Option | Why it is not enough |
|---|---|
| Store the scan's rows, and read the store once | A third copy would not fit these disks, and a fast store is better read twice. |
| Sample some splits, or the start of each | Files that are ordered by the key give a few huge ranges. |
| Read only the declared keys, which are a tenth of the bytes | A hot key is then one range. |

The next design is the last option with a check: sample the declared keys by position, count the sample's repeated keys in a small stage, and take today's sample only if one key fills half a range. The plan must first keep the declared keys apart from the tie breakers.
That should save about 215 s. Why the commit of 1,024 files takes 43 s was not examined.

**The small run** had 400 million stored scans in 132 partitions on 40 workers and 10 storage nodes. The builds alternated on the same machines, twice each, with equal digests.

| | f8fc715c | Owners |
|---|---|---|
| Warm job, s | 53.5, 59.9 | 56.5, 53.1 |
| Cold job until its commit, s | 82.6, 84.1 | 85.5, 79.8 |
| The workers' CPU-seconds in the warm job | 562, 609 | 620, 603 |
| Their garbage collection, s | 31, 30 | 66, 60 |

The times do not differ measurably. The garbage collection doubled, probably because it copies the responses that wait in an owner's batch; pooled arrays should remove that.
## Wrong guesses

- **Equal shares would do, because idle workers take ranges.** Each such range crosses the network twice, and the test machines' speeds differ by up to 1.7 times. Shares now follow the run times of the first maps.
- **A paused worker should get no partitions.** After its pause it then fetched its whole input from other owners.
- **A stalled owner should give up.** One unresponsive source stalls all owners, which would all have deleted nearly complete runs. Now only the waiting tasks read the sources, and their reports identify the faulty worker.
- **A size limit can be fixed at the start.** If the first maps are small, every owner exceeds it. It now follows the current estimate.
- **The tasks of a large shuffle read one partition.** The planner combines small partitions, and the transfer was then wasted.
- **Any shuffle beyond the memory should be pushed.** With 16,000 partitions on two workers of 160 MB, an owner wrote about 500 bytes per file and batch, and a test timed out. Owners now need 128 KB of task memory per partition.

The gain of each of these changes by itself was not measured on separate machines.

## What is left

1. Run 450 workers. Each owns only four or five partitions of four ranges there, so a stage's tail is up to one task of 6 s. `SubPartitionSizing` still limits the ranges by the number of sources, which local runs do not need; try ranges of 4 to 7 million rows.
2. The sort's sample, above.
3. A recovery's new owners fetch the surviving maps at once, and so delay the reruns of the scan by 18 to 35 s on busy cores. That is the same work in another order, but the tails between the levels then have nothing to fill them.
4. A transfer that stalls sends every range of its partitions to the sources, each for the whole partition. One task per owner would be enough to find the faulty source.
5. Sources read their files on the I/O thread, so a slow disk still makes all their connections silent.
6. A shuffle that gets owners only when its reader is planned is transferred before any of its tasks start, for 6 to 10 s before the legs. On a network that is slower than the cores, fetch it in several waves of partitions.
7. Scatter threads run outside the slots, so resource groups do not account for them. Only recovery is throttled.
8. Six billion scans on 600 workers have not been repeated.

## Detailed rules

| A typical partition has | Because |
|---|---|
| More rows for one join table, window or aggregation than fit a slot's memory, or over 6 million | The operator would spill, or miss the processor's cache. |
| Over 32 million rows | A long task delays the end of its stage, and every recovery. |
| Over 2 million rows, while the cluster has more slots than the stage has partitions | Slots would be idle. |

A sub-partition then gives one operator at most 1.5 million rows, and at most half of its memory. A range has at least a million rows, and a stage at most
about 32,768 ranges. Without `batch.shuffle.partitions`, a shuffle of over 24 billion rows gets 1,024 partitions, because more would make its blocks too small.

| A shuffle gets owners | If |
|---|---|
| While its maps run | The first maps show that it will exceed the task memory of all workers, and it has at least one partition per worker and at most one per 128 KB of task memory. The number of sub-partitions is extrapolated from those maps. If the reading stage needs more, the owners divide their runs again. |
| When its reading stage is planned | It is smaller, and that stage reads sub-partitions. A partition that is joined with a stored view goes to the worker that has the view's rows. |
| When its planned readers wait for at most half of its maps | Those maps were lost, or there are 16 or more sources with 128 KB for each worker. On 32 or more workers, a deduplication or a window other than a ranking is planned during its unfiltered scan. |

An owner asks each source in turn for the maps that have finished since its last request, up to 4 MB at a time. A source only sends byte ranges of its files. An owner asks only for what it can buffer, so a slow one never delays a map,
and a scan that waits for its store hides the transfer. The runs are complete when they have each map exactly once. They are deleted when the partition's last range has finished. The sources keep their outputs for a recovery.

A task runs its operators once per sub-partition. Its shuffle writers, sinks, partial aggregations and broadcast tables stay open meanwhile. A view that it stores records the sub-partition of its rows, so later stages read that view where it is.

A task without usable runs fetches its whole partition from the sources, and writes the runs of its range itself. So do the tasks that share the maps of a hot partition, and those that divide a stored view more finely than it was written.

| Event | What happens |
|---|---|
| A source pauses or is lost after the transfer | The other owners' tasks continue, and need none of its maps. |
| An owner pauses | Its ranges wait for as long as the other workers have ranges of their own. Then its partitions get new owners. |
| An owner is lost | Its partitions get new owners, which fetch while the lost maps are recomputed. Up to 16 workers share one partition, each with a part of the maps. While another job has tasks on such a worker, it writes runs for only a quarter of the time. |
| A worker is lost that took ranges from an owner | The owner has kept the runs of those ranges, unless its disk is under pressure, so they run again without the sources. |
| The leader changes | The owners keep their runs, and report them to the new leader. |
| A transfer lasts much longer than the others while workers are idle | Its partitions get further owners once, and the first complete runs are used. |
| A transfer stalls for three fetch timeouts | Its tasks read the sources until it is complete. |
| An owner's disk is full, a run is damaged, or a hot key gives an owner four times its share | The owner deletes its runs, or the task ignores them. If a second owner fails too, the tasks read the sources. |
