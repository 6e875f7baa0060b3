# Prefetching ranges during the scan

## Problem

With [real-size partitions](real-volume.md#real-size-partitions-with-sub-partitions), the workers were 47% idle during the 240 s of the scan, and then split, sent and deduplicated its shuffle in 94 s.
The existing prefetch starts near the end of a stage and only uses memory, so it does nothing at that size.

## Design

A round covers the leading maps that have all finished, once they have grown by 22% of the stage. That is an ordinary read of a range of maps, so the sources, the protocol and the proof of each read stay as they are.
A range is then the union of its pieces, whose ranges of maps are disjoint by construction.

| Option | Why not |
|---|---|
| A cursor per source over its finished outputs | It prefetches slightly more, but two readers of a partition would need different splits, and the last read needs a list of missing maps. |
| A round per MB between two workers | Each round splits every partition, and sub-partitions would have blocks of a few rows. |
| Sharing a partition among workers | Its split stays on the sources until the slowest has read it. One worker fetches all ranges at once instead. |
| Prefetching in any stage | Without idle cores it only adds a write and a read of the shuffle. |
| Keeping the placement across a failover | The files are deleted instead, and the new leader starts again. |

It costs disk space of up to 88% of the first shuffle, at a time when the later shuffles do not exist yet.

## Result

A deduplication of 100M scans in three partitions, on three one-slot workers that shared four cores of a loaded host. A delay of 30 ns per byte stood in for the store, and prefetching was forced on or off, in this order:

| Seconds | Off | On | Off | On |
|---|---|---|---|---|
| Scan | 23.8 | 27.2 | 29.7 | 31.8 |
| Deduplication | 8.4 | 5.6 | 9.9 | 7.1 |

About 30% of the second stage moved into the scan, at the same CPU time. **The job was not faster:** the host slowed down meanwhile, and this scan did not read ahead, so any wait for a core lengthened it. By default such a scan gets no prefetch,
nor does a cluster of under 32 workers, where the planner measures a shuffle before it plans its reader.
For a scan that its store limits, 30% are 28 s of 575; that is a calculation. The rows were equal in all runs, also after a worker was killed between two rounds.

[Owners](push-shuffle.md) replaced this mechanism in dcd3465b.
