# Lookup joins, and the other bytes after the window

## Problem

With 281 million customers, the [deep run](deep-run.md) could not broadcast the discounts. One stage only partitioned 159 GiB of stored shipments by customer, and the join sent 130 GiB back, for one more byte per row.
The phase took 74 s instead of 24. The hot customers then lay in a few maps, which probably explains why the tasks that divided them for the invoice window spilled 48 GiB. They spilled nothing in the runs with a broadcast.

## Design

`LookupJoin` leaves the stored view where it is. Its distinct keys go to the build input, and a routed exchange returns the matches. The plan has as many stages as before, and one more for the [relay](fingerprints.md#design) on a large cluster.
A hot key is one request per task, so it needs no splitting.

| Decision | Chosen | The alternative, and why not |
|---|---|---|
| The address of a request | A range of the hash that divides the view, computed from each row | The index of the task is not a function of the row. A later task that reads two stored outputs would get some matches twice. |
| The exchange of the matches | By that address | A hash exchange would get owners and sub-partitions, but each request would need a value of the view's key: 34 bits instead of 14. |
| Which joins | Inner and outer joins without a residual condition | Otherwise the matches can far exceed the output: with ten key values, every task would request the whole build input. |

The deep run's tasks had 41% distinct customers. That gives an estimated 35 GB of requests and twice 27 GB of matches, instead of 310 GB, or 2 bytes less per scan. **The plan has not run at that size.**

## Results

The nightly job ran with 16 million computed scans on two workers that could not read each other's files. Broadcasts were limited to 20,000 rows, so both the device biases and the discounts were too large.
These are single, simultaneous runs on a busy machine, and the lookups still had the bug below, so only their bytes are reliable.

| | Shuffled joins | Lookups |
|---|---|---|
| Exchanges for the discounts, MiB | 16.7, and about 15 to return | 0.7 and 0.9 |
| Exchanges for the biases, MiB | 200, and 189 to return | 1.5 and 2.3 |
| Received bytes per scan | 42.3 | 30.0 |
| CPU-seconds | 106 | 110 |

No time has been gained on one machine, and none has been measured on a network. The rule therefore requires an estimated saving of 60 ns of transfer per row.

**The first version gave wrong results**, which only this comparison of digests showed. The queued tasks of a worker share one fetch of consecutive partitions, and a task added its pass index to its partition, which had been 0 for every such input.
A later pass thus read the next task's matches. The fuzzer's runner has no shared fetches, and the fault test had one task per worker. `LookupJoinFaultTest` now also has the query and the cluster size that reproduced it. With the fix, the nightly job has the right digests with both lookups and fingerprints.

## What was not built

**Partial aggregates that span tasks.** A model of the lanes, with independent Zipf-like depots and six days, gives the partial states per scan. The measured values are a quarter higher, because a table is limited to 48 MB.

| Scans that one table combines | Model | Measured |
|---|---|---|
| A task on 32 workers: 1.7 million | 0.20 | 0.25 |
| A task of the deep run: 14 million | 0.12 | 0.15 |
| A partition: 56 million | 0.07 | |
| A worker: 250 million | 0.04 | |

A further local stage per partition would save about 2 bytes per scan on 32 workers, and 0.9 in the deep run, for both aggregates together. That is 7 s and 5 s of transfer.
It would pass 120 and 75 million states per worker through one more table, at an estimated 50 ns each, and the final step would get back about half of that. The net gain of 2 to 4 s is below the variation between runs.
The planner could not predict it either, because the bounds of the keys allow 24 million groups. Larger tasks give the same reduction on 32 workers, but lengthen the tails.

**Splitting milder hot customers.** The invoice window spills 1.9 GiB on 32 workers, which is 60 MB per worker on a local disk. Splitting the customers of 4 to 23 million rows would shuffle about 160 million more rows twice, which costs more on the test network.
The better fix is a window operator that keeps a large partition packed.

## What is left

1. Measure the lookup in the deep run. The planner chooses it there by default.
2. A task with several sub-partitions builds the table of its matches again in each pass. That is an estimated 1.6 s per worker in the deep run, and four times as much per row at 40 TB. The table should stay open between the passes, as a broadcast table does.
3. Two stages still only partition rows again. One stores the hot customers' rows for their sample, and one shuffles the invoice lines by customer, because the split window has lost that partitioning. They take 1.7 s per worker, and the second moves 0.7 bytes per scan.
4. The planner does not measure how often the keys repeat within a task. With unique keys, the rule's condition on the widths is the only margin.
