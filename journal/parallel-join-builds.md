# Building shared join tables with several threads

## Problem

TPC-H at scale factor 30 ran at 0.63x DuckDB on an idle 32-core AMD EPYC without AVX-512, with 4 workers of 8 slots (one run, e19774bb).
`query-run --stages` showed where the cores were idle:

| Cause | Cost |
|---|---|
| One task of a worker built a shared table while seven waited. | Most of queries 2, 3, 4, 5, 7 and 10. The longest task of query 5 took 824 ms. |
| Gaps between stages | 20 to 35 ms each, and 8 to 10 ms in TPC-DS |
| Encrypting a plan of 1,400 row groups before the JVM used its AES instructions | About 28 ms per query, on a loaded machine |
| A master heap of 77 MB with 46 MB in use | Pauses of 25 ms, on a loaded machine |

## Design

The waiting tasks run iterations of the builder's `ParallelLoop`. No thread is added, so a worker never uses more cores than it has slots.
The build keeps its decoded batches for that, and so only runs in parallel if a task's share of the memory is at least 128 MiB.

Plans are compressed before they are encrypted, in chunks. The last gathering stage is planned together with its predecessor. The master's heap
starts at an eighth of its memory, and at most at 512 MB.

The default compilation thresholds together with `AlwaysPreTouch` gave no clear gain: TPC-DS took 257 and 221 ms in its first two passes, against 282 and about 225 ms.

The effect of these changes on 32 cores has not been measured.
