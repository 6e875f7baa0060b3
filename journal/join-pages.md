# Join pages and their distribution

This continues `broadcast-join-tables.md`.

## Problem

Each worker fetched all rows of `lane_days`, 9 bytes each, from every source, and built its own table. That took 3 to 4 s on a one-core
worker, and again after a loss. A replay of the planner with modelled statistics for 6 billion scans and 600 workers showed worse: 23M
rows with 10 bytes of values need 320 MB to build, about the limit of a 2 GB worker, so all scans were shuffled twice more. The 15M rows of
`customer_discounts` were not broadcast either, which cost the hot customers' split and two shuffles of the shipments.

## Options

| Option | Bytes per row | Outcome |
|---|---|---|
| Sort the rows by key, so that each worker's build is sequential | About 7.6, computed | Not built. One block of 4,096 rows has the widths of its largest values. |
| Ship a compact encoding, and expand it into the ordinary table | 3 sent, 10 or more in memory | Not built. It leaves the memory limit and the page faults. |
| Pages by ranges of a key that the planner packs | 3 | Not built. The ranges come from a sample, so a key outside them needs a second path. |
| **Pages that carry their own keys, with bit widths per 32 keys** | 3.0 to 3.3; 4.2 if one key in 11 exists | Chosen. |
| Send only the distinct probe keys | | Not tried. |

The pages are rows of an ordinary exchange, and the plan has a decoder between them and the join. The join bypasses the decoder if no key
repeats and the memory is granted, so no result depends on an estimate. The planner measures the pages before it commits to the broadcast.
The price is two stages: a local one that routes the rows, and up to 64 tasks that sort and encode them.

A broadcast is relayed in up to 64 pieces. Each has its own tree of fan-out 4, so a worker sends 64 requests instead of one per source, and
sends about as many bytes as it receives. The trees order workers by a hash ring, which rules out cycles, so the relay's timeout could go:
under load it would have sent every worker to the sources. The two changes were not timed apart, and not on more than 25 workers.

## Results

25 separate one-core workers of 2 GB, without start-up caches. A job aggregates 21M rows shaped like `lane_days` and joins 400M rows with them.
Each figure is a new cluster, alternating; the first cluster of the old code did not start its job, because its store was not ready.
All results were equal. The new build also has that hour's other changes.

| Seconds | Rows, built on each worker | Pages in pieces |
|---|---|---|
| First job | 16.3, 20.0 | 16.2, 16.2, 15.1 |
| Second job | 11.4, 10.7 | 6.4, 6.3, 6.5 |
| Third job | 8.4, 8.1 | 5.0, 5.9, 6.3 |
| Its join's task time | 81, 73 | 30, 32, 32, and 9, 7, 7 for the two stages |
| Broadcast | 175 MiB | 63 MiB |

The roofline of the distribution is 0.8 s at 80 MB/s. It was not timed alone; the third job's tasks account for 1.8 s of each worker, which leaves
about 4 s for it, two shuffles and six stages. In one more run, two workers were paused for 20 s and one was killed when their first piece
arrived. The job took 6.0 s, with the same result and no failed attempt.

**Wrong guess:** that one machine would gain too. With 100M scans on 4 workers of 2 slots, in a noisy 8-core virtual machine, the cold job took
25.5, 23.7 and 23.8 s after and 24.2, 22.2 and 24.2 s before; the second took 17.1, 16.2 and 16.1 s against 17.2, 16.4 and 16.1 s. The two stages
cost 1.3 task-seconds, about as much as the four builds. In a cold JVM a task that encodes pages takes 0.45 s instead of 0.08 s.

**Failure:** "Keep a page table's key bits only in its directory" let `lane_days` of 100M scans, 21 MB, fit workers of 230 MB. The job took 61.5, 63.3 and
63.3 s, against 59.0, 60.0 and 59.7 s with the two shuffles. The table had 44% of the task memory, and its stage spilled 186 MiB. "Leave tasks more memory beside a
page table" lowered the limit to 35%, so those workers shuffle again.
