# A cache of decompressed Parquet pages

## Problem

A profile of TPC-H at scale factor 10 gave 41% of the CPU time to Snappy and 7% to file reads. Every query decompressed the same chunks again. A prototype that kept whole
decompressed chunks, without a memory bound, checksums or version 2 pages, gained 2.1x on one worker of 4 slots.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the pages live | On the heap, in the spillable memory that no task has reserved | Off the heap. `--memory` bounds the whole process and the heap cannot lend memory to it, so such a cache would shrink the heap of every job that does not use it. The decoders also read arrays, so each hit would be a copy. This was reasoned, not measured. |
| How memory is revoked | The memory manager reports its idle bytes at each change, and the cache evicts before the call returns. A reader holds one page, and continues from that page's end in the file after an eviction. | Pinning a chunk while it is read, which makes a reservation wait for a scan |
| Admission | At a chunk's second use, and only in place of chunks that were not used since its first | Plain LRU, under which a repeated scan that exceeds the capacity pays for every insertion and never hits |
| Validity | One `stat` or HEAD request per file and task, and only if one of its chunks was used before | The pinned version alone. A query of an erased version would then succeed from the cache. |
| Corrupt pages | The valid first pages are cached, and the reader gets the next one from the file | Failing the load. A query that skips the page would pass once and then fail. |
| Affinity | A worker prefers the same fraction of every scan's tasks, and takes other tasks from the end of its neighbor's share | Rendezvous hashing of splits. A task covers several splits, and its boundaries depend on the query's columns, so the planner would have to regroup splits, which changes the order that `LIMIT` sees. |

The affinity needs no field in the plan, and no task waits for a worker. It is weaker than hashing in three cases: pruning changes the list of splits, a selective join interleaves them,
and a change of the workers shifts all shares.

## Result

TPC-H at scale factor 10, on an otherwise idle 32-core AMD EPYC virtual machine. The figures are geometric means in ms of each query's fourth execution on a new cluster, in three alternating runs of
81b33f24 and 7d6ec00e, which differ only in the cache and the affinity. The first commit is therefore also the figure for data that is read once. DuckDB ran in the same runs, and the rows were compared with it, except in the second row.

| Cores and workers | Without the cache | With it | Gain of the medians | DuckDB, beside the cached runs | Against DuckDB: without; with |
|---|---|---|---|---|---|
| 32; four of 8 slots and 8g | 315, 311, 291 | 235, 257, 232 | 1.32x | 183, 222, 194 | 0.62x; 0.83x |
| 32; one of 32 slots and 32g | 266, 301, 301 | 199, 239, 191 | 1.51x | Not run | 0.64x; 0.97x, with the first row's DuckDB |
| 8; one of 8 slots and 16g | 414, 444, 454 | 217, 233, 213 | 2.05x | 328, 360, 321 | 0.74x; 1.51x |

```sh
keelson cluster start --cluster C --workers 1 --slots 8 --memory 16g
benchmarks/query-run --cluster C --data tpch10 --scale 10 --warmups 3 --runs 1
```

The targets are 1.0x DuckDB on 32 cores and 2x on 8, and both are missed.

- On 8 cores the cache gains what the prototype did, but the uncached engine is behind DuckDB on this machine instead of level with it. Against the DuckDB times of its own runs (345, 391 and 399 ms) it is at 0.88x, so the machine's speed drifted.
- With the cache, four times the cores lower the median only from 217 to 199 ms. Nearly all of the remaining time on 32 cores is therefore fixed: it does not shrink with cores.
- Four workers gain less than one. Query 13 takes 238 to 300 ms on four workers and 124 to 205 ms on one. Misses from imperfect affinity and the shuffles between workers were not separated.

## Independent test

A test on real clusters compared 600 results of repeated reads with DuckDB, across overwrites in place, replaced S3 objects, Delta corrections, `RESTORE`, time travel and `VACUUM`, beside spilling jobs and worker kills.
All were equal, and a vacuumed version failed with a clear error. It did not cover a failover, stream jobs or revoked permissions.

## What is left

1. Remove fixed time: waits for shared join tables, tiny final stages and idle slots within stages.
2. Count the hits on several workers with `keelson_worker_page_cache_hit_bytes_total`, and measure the affinity's own gain.
3. Measure what the cache costs a repeated job whose input exceeds it, and whether a full cache lengthens the collector's pauses beside a stream job.
4. Dictionaries are decoded again at each use, because their form depends on the declared type.
5. The simulator's stages have no scans, so only `ScanQueueTest` and the tests on real processes cover the affinity.

## Detailed rules

A worker keeps the decompressed pages of Parquet and Delta files that it reads repeatedly. The cache uses only the spillable memory that no task has reserved, which is at most three eighths
of the heap. It gives that memory up at once when a task needs it, so it never causes a spill.

A column chunk is cached at its second use, and is dropped after 30 minutes without one. Data that is read once bypasses the cache. Each worker prefers the same consecutive share of every scan
of a table, so the workers' caches add up.
