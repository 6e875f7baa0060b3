# State whose costs do not grow with its size

## Problem

A day of event ids is 26 billion keys: about 16 GB and 100,000 checkpoints per task at 20 tasks. The [first store](stream-state.md) had five costs that grew with that. The first two were measured, and the others found by reading.

| Cost | Change |
|---|---|
| One blocking read per key | A batch's buckets are sorted, coalesced and announced with `madvise`, 256 ahead of the reads. Buckets of maps have 512 bytes instead of 2,048. |
| A restore downloaded all files at once, and one old duplicate waited for a whole filter | Blocks of 16 KiB are fetched on demand, for all runs concurrently. A file is downloaded once lookups have made half as many requests as that takes. |
| The task's thread verified a merged run's whole index at the first lookup, and the estimate of dead entries read every directory each 16 checkpoints | Format 4 has a checksum per index page. |
| Any 32 runs were merged whatever their sizes, so three tiers rewrote all state every few hundred checkpoints | Only tiers are merged. `MergePolicyTest` simulates a day: 4.7 to 5.2 writes per entry. |
| Entries expired only in a merge with the oldest run | A file whose time range has expired is dropped, unless it hides an older entry. |

## Rooflines

- **A new key** of four integers needs a hash, one cache miss in the table, a sort, and three or four writes and uploads of 13 bytes: an estimated 150 ns.
- **A random update** needs one disk request. On the shared machine's virtual disk, one Python thread read 10,000 random ranges of 2 KiB per second in turn, and 114,000 after `posix_fadvise`, at 6.7 microseconds of CPU each.
  32 Python threads read 36,000. Sequential reads ran at 590 MB/s, which is 150,000 pages. So hints were chosen over a thread pool.
- **A restore** needs three round trips per batch if key ranges rule out old runs. With random keys it needs all filters, and no filter can rule out misses with less than about 10 bits per key.

## Results

7bc79b7c against 1c24691e, alternately, on an idle 32-core AMD EPYC machine that ran five benchmarks at once, with their files on tmpfs. `KeyedStateBenchmark` had 4 cores and 64 MiB for state.
Its restore reads from storage with a simulated 10 ms and 200 MB/s, and takes a checkpoint every 205,000 keys.

| Keys | Measure | Before | After |
|---|---|---|---|
| 200M increasing, 2.6 GiB | CPU per key, ns | 871; 691; 694 | 407; 417; 392 |
| | Longest batch, ms | 92; 42; 38 | 23; 26; 23 |
| | Longest checkpoint, ms | 240; 181; 193 | 148; 175; 171 |
| | First checkpoint after a restore, s | 3.8; 6.0; 6.4 | 0.39; 0.42; 0.40 |
| | Fifth | 10.2; 7.1; 7.0 | 1.6; 1.8; 1.9 |
| 20M increasing | First | 0.92; 0.88; 0.95 | 0.23; 0.26; 0.26 |
| 40M random, 0.7 GiB | CPU per key, ns | 1,417; 1,126; 1,084 | 899; 892; 870 |
| | First checkpoint after a restore, s | 3.7; 3.7; 3.7 | 2.7; 2.8; 2.7 |
| | Fifth, which is **worse** | 5.0; 4.5; 4.6 | 5.3; 5.3; 5.2 |
| Deduplicated billing, 20M events, third job | Thousands of events per worker CPU-second | 1,174; 1,202; 1,191 | 1,344; 1,505; 1,372 |

The last row includes the new JSON decoder. The store's changes landed together, and were not measured by themselves. In profiles of the billing job, writing, merging and uploading fell from 28% to 12% of the workers' time,
mostly because sets of numbers are now flushed and merged column by column; the first profile was at a steady rate, and the second over a backlog. The guess was a third of the former cost per key. It was wrong because sorting, gathering and
probing wait for memory, and no method has over 7% now.

A job then updated 1M random groups among 12M of 100 bytes, on one worker of 640 MB with 4 cores of that machine and its disk, at a 1 s interval. A Kafka benchmark on tmpfs ran on the other cores, beside the later commit only.

| Thousands of rows per second | 6661d097 | 78c30d9a |
|---|---|---|
| State files in the page cache | 242; 243; 255 | 376; 384; 331 |
| Evicted from it five times a second | 27; 28; 29 | 104; 125; 115 |
| The longest gap between commits then, s | 4.4; 4.8; 3.4 | 1.0; 1.0; 1.4 |

That is 4.1 times, and misses the target of 5. It equals the request rate that the shared machine's disk reached from one thread; this machine's was not measured.

A repeat at 46c08d08, beside five other benchmarks, gave 144, 124 and 147 with gaps of at most 0.9 s. 6661d097 gave 25 and 24, and its other run timed out. That is 5.8 times, and 4.9 in the worst pair. The lookups
had not changed, so the difference is the source's lower CPU time or the machine. An update reads 6.2 KB from the disk in 0.6 requests, of which one page is the minimum.

## Three million events per second

Ten workers of two slots on 20 cores, with Kafka, PostgreSQL and ten producers on the same machine; the default parallelism; a 2 s interval; 15 s per phase; state on the local disk. All totals were exact.

| | 6661d097 | 8bfb178b |
|---|---|---|
| Lag p99, s | 0.90; 1.14; 1.16 | 1.09; 1.14; 1.11 |
| Busy worker cores | 5.9; 3.4; 3.7 | 3.7; 3.2; 3.2 |
| After a worker kill with 1.2 GiB of state: lag p99, s | 1.60; 1.41; 1.60 | 1.83; 1.61; 1.72 |
| Gap between commits, s | 1.48; 1.19; 1.41 | 1.48; 1.19; 1.42 |

The host delayed the first run of each. The earlier release also meets the target here, so this does not show that the [miss on separate, slower machines](stream-rate.md) is fixed. One of its possible causes is: a job that
kept up on average never grew, because a single sample without a backlog restarted the 30 s of overload. It now also grows after three episodes of lag.

At 3a40bfaa, with files on tmpfs and 12 s per phase, the lag p99 was 0.92, 1.12 and 0.94 s on 2.9 to 3.2 cores. A kill at 1.1 GiB of state stopped the commits for 1.13, 1.16 and 1.27 s.

## Eviction

Two generations of tables were rejected by reasoning: the budget is unknown until the first refusal, so the first eviction would lose everything, and each miss would probe twice. The table is now a ring of pages. An eviction drops the
older half, copies referenced entries to the tail, and rebuilds the index in one sequential pass. It flushes the newer half too, so the next eviction waits for no write.

## What went wrong

- The estimate of dead runs returned an index into the list of runs, which expiry could shorten before the index was used. `StreamFuzzTest` found the exception.
- One key from a wrong clock kept its whole file from expiring. Such files are now rewritten once a newer one is expiring.
- Chunks of long lists were outside their run's key ranges, so files of formats 2 and 3 never expire as a whole until they are merged.

## Not built

- Expiry of keys without a time. A duplicate with a later time could then be counted twice without an error.
- Ranges that ignore outliers, and a spare that holds the filters of random keys.
- Deleting the local copies of unused files, which would let state exceed the workers' disks.
