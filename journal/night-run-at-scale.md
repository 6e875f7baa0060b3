# The night run on 598 workers, beside the first release

## Method

Commit 35cae6ea generated 6 billion scans and ran the night run with 2,000 partitions, and then f316c2a ran it on the same machines and input. There were 600 workers at first.
The tunnels of two machines were broken during the first cold job, so they were removed; the second removal may have overlapped the first seconds of the fault-free job, which recomputed one task.
Two other machines had broken links during the cold job of f316c2a, and its fault-free job logged no suspicion. Its T of 163.8 s is above the 143.4 s that ce982b9 took on another set of
machines. Against that earlier run, the gains are 1.53x without faults and 1.72x with them.

The comparison of a sample with DuckDB was stopped to save machine time. Instead, the row count and the sum of row hashes of all four tables were compared between the run of 35cae6ea with faults
and that of f316c2a without them, and were equal.

## Phases without faults

| Wall seconds | f316c2a | 35cae6ea | Its task time per worker | What changed |
|---|---|---|---|---|
| Submission | 3.9 | 4.1 | | |
| Scan | 39.8 | 41.5 | About 35, mostly waiting | It writes 76 GiB instead of 118. The store needs 31 s. |
| Deduplication | 13.3 | 5.6 | 3.2 | Prefetching, packed rows, fewer bytes |
| Window | 11.5 | 9.5 | 4.3 | Packed rows, fewer bytes |
| From `lane_days` to `shipment_facts` | 30.7 | 12.3 | 3.1 | A broadcast of 69 MiB of pages replaces two shuffles of all scans. |
| Prices and lane revenue | 15.0 | 5.8 | 1.7 | The discounts are broadcast too. |
| Overhead rounds and surcharges | 16.2 | 2.0 | 0.1 | Two stages instead of 16 |
| Invoices and statements | 29.9 | 9.4 | 5.1, mostly uploads | Nine stages instead of 17; proxies |
| Commit | 3.1 | 3.3 | | |

The changes were not run apart at this size. Their own figures are in `join-pages.md`, `join-chains.md`, `split-windows.md`, `two-level-exchange.md` and `short-tasks.md`.

## Faults

The three faults ran in one job, so their costs come from its timeline. The rack paused at the end of the scan, and the leader was cut off during `lane_days`; the next stage
began about 4 s later than without faults. The loss of 60 workers lengthened `priced_shipments` from 2.9 to 11.8 s. The remaining stages took about 2 s more on the smaller cluster.

## What remains

- The scan is 44% of T and did not get faster. Its tasks fill about 35 of its 41.5 s.
- The window's shuffle has no prefetch, and takes 9.5 s for 4.3 s of tasks. The longest task of the window and of `legs` takes 4.2 s, as long as a worker's whole share, so the hot shipment and the slowest machines set both times.
- Submission and commit take 7.4 s on one machine each.
- While two machines reached only some of their peers, no task of `legs` finished for about 5 s of the cold job. They were probably relays of its broadcast; this was not traced.

## The history check on 72 machines

Commit 8245f5ce passed one round of 120 s with seed 8842, without TLS, on 60 workers, 3 masters and 8 MinIO nodes. It had 233 acknowledged submissions, about 22,000 table reads, 195 rejected stale
writes, and epochs 2 to 8. The faults came from outside: a rack cut off for 18 s, a one-way partition between racks, each master isolated once, a paused worker, six workers that died with their disks, a drain, and
power losses of one worker, of all masters, and of one master whose disk was then emptied.

Two earlier starts were stopped without a verdict, because their drain used the submitter token, which the masters refuse. In the first, the masters had also exited because the bucket did not exist yet.

## Sub-partitions, read-ahead and slow-worker detection on 60 machines

One machine cannot answer two questions. Do workers whose processors differ by 2x, and whose network costs CPU time, get excluded as slow during the night run? And how much of the scan's
waiting for a remote store does read-ahead remove? Sixty workers are the smallest cluster with a lost tenth and a paused rack, and they are the base of the throughput per worker.

95390b11, 6661d097 and again 95390b11 ran on the same machines and input; [performance](../docs/performance.md#separate-machines) has the totals. These are the last two fault-free jobs:

| Wall seconds | 6661d097 | 95390b11 |
|---|---|---|
| Scan | 21.1 | 20.7 |
| Deduplication and window | 6.9 | 7.4, with the shuffle of `shipments` |
| From `lane_days` to `shipment_facts` | 6.4 | 4.3 |
| The remaining stages | 7.3 | 6.5 |
| Submission and commit | 3.5 | 4.2 |

- Read-ahead gained nothing. The scan read about 1.15 GB/s from eight storage nodes with both commits, so the store is probably the limit; its load was not sampled.
  Then only fewer bytes, or other work during the scan, can shorten half of T.
- In each of two cold jobs, two workers were excluded for about 6 s as 5 to 13 times slower, near the end of the scan. They were different workers each time and no fault was
  injected, so these were probably false; JIT compilation on the only core is the untested guess. No warm job had an exclusion.
- The run of 6661d097 with faults is missing: the benchmark's newer client failed on a status without `tables`.

## Ranges and sub-partitions on 600 and 1,000 machines

Two questions need these sizes. What are T and the time with the fault schedule at 600 workers, beside 6661d097 on the same machines? Most changes since then concern what appears only
there: scan stragglers, late backups, and the recovery of lost partitions by the whole cluster. And do 1,000 machines keep the throughput per worker? A thousand workers of 176 MB
do not fit into the 125 GB of one machine.

No more than 500 machines were available, so neither size ran. The first question is asked of 435 workers instead, with the same 10 million scans per worker and 7.5 workers per storage node.
