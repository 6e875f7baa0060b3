# Deduplication by fingerprints

## Problem

Only 1% of the nightly job's scans repeat, but all of them were shuffled by `scan_id` to find those, and then again by `shipment_id` for the window. That was 25 of the 40 bytes that a worker received per scan.
On the test machines, a transferred byte costs 13 to 22 ns of a worker's only core ([deep-run-budget.md](deep-run-budget.md)).

## Design

`FingerprintPlan` lists the five steps. The maps shuffle their rows for the consumer at once, duplicates included. Fingerprints find the *candidates*, a window ranks them, and the consumer subtracts the duplicates.

| Decision | Chosen | The alternative, and why not |
|---|---|---|
| Where the candidates are extracted | From a local copy that each map stores | At the owners of the consumer's partitions, no copy is needed. But each fingerprint must then name its partition, which is 11 more bits, and the shuffle needs all columns and all rows. That includes the 0.2% of the scans with the shipment 0, a hot key that the window filters out. It would move about 17 bytes per scan instead of 14. |
| When the rows are shuffled | During the scan | Shuffling the stored rows after the extraction needs no subtraction, but a scan that waits for the store would hide nothing of the transfer. |
| How the consumer corrects its rows | It removes one equal row for each duplicate. | Dropping all candidates and adding the winners moves twice as many rows, needs the key in every consumer's shuffle, and ends in a union that loses the partitioning. |
| Memory of the subtraction | A Bloom filter passes most rows on while they are packed, and the existing aggregation counts the others. | A hash table of the duplicates would need its own spilling when the estimate is wrong. |
| Encoding | Sorted by the leading 22 bits, with unary gaps and raw low bits | A full sort saves half a bit, and needs two more passes. |
| Collisions | One row in 256 | A false candidate costs an estimated 600 ns, and a further bit 2 ns on the test network. |
| Returning the fingerprints | A relay stage with one task per slot, from 2,000 maps on | The deep run has 28,544 extraction tasks, and each would ask 450 workers: an estimated 24 s of requests per worker. |

A fingerprint has log2(maps) + 10 bits: 21 on 32 workers, and 25 in the deep run.

**Exactness** needs only that the candidates include all copies of a repeated key, and that a map which runs again writes the same rows. The rule therefore refuses a nondeterministic input, and the subtraction fails if a row to remove is missing.
Only those expressions of a consumer that cannot fail are evaluated before the subtraction.

**The choice** comes from a sample of at least four splits (`DuplicateSample`). A uniform sample cannot estimate duplicates: with a fraction f of the splits, it finds f of the adjacent pairs, but only f² of the distant ones.
So the sample has two halves, and the keys that both have are scaled separately. It also measures the skew of the consumer's keys, because a window can split a hot key only directly above its shuffle.
If the sample misses such a key, the subtraction shuffles both inputs again by all columns.

`DISTINCT` needs no fingerprints. Its copies agree in every column, so a shuffle by the consumer's keys brings them together, which `KeySubsets` chooses.

## Results

### 8 billion computed scans on 32 separate one-core machines

These are single, simultaneous runs of one build with push, on two groups of machines, beside the stream and the small jobs. The group with fingerprints had slower processors: its probes took 18.4 ms against 16.0.
Its digests equal those of f8fc715c. The other job failed at its commit, because a staged file was missing in the store, so its output was not verified.

| | Shuffle | Fingerprints |
|---|---|---|
| Scan, with the transfer of its output, s | 304 | 318 |
| From the scan to the window, s | 93 | 47 |
| Window, s | 55 | 60 |
| These three together, s | 452 | 425 |
| The job, s | 636 | 596 |
| Received bytes per scan | 39, from the hosts' counters | 26.5 |
| Peak disk bytes per scan | 51.6, in an earlier run | 54.6 |

**The plan itself gains 27 s**, and the target of 32 bytes per scan is met. The other 13 s arose in stages that it does not change. The sample took 10 task-seconds, while other scans used the cluster.

| Phase | 50% | 90% | Last | Compute | Kernel and tunnel | Stolen | Waits: shuffle | No task | What limits it |
|---|---|---|---|---|---|---|---|---|---|
| Scan | 316.1 | 317.6 | 317.8 | 77 | 17 | 6 | 0 | 0 | The generator |
| Merge and relay | 337.9 | 337.9 | 338.0 | 38 | 36 | 15 | 3 | 8 | The transfer of 0.7 GB per worker, and 7.7 s of the worker's CPU time |
| Candidates and duplicates | 364.9 | 365.1 | 365.2 | 34 | 25 | 5 | 14 | 21 | A worker reads 5.3 GB from its disk for 3.4 GB of stored rows, and idles for a third of the time. |
| Window | 422.3 | 424.7 | 424.8 | 73 | 17 | 4 | 2 | 2 | Operators |

### On one machine

The load average was 40 to 70 on 32 cores, so only simultaneous runs and byte counts can be compared. The nightly job's digests were equal with both plans.

| | Shuffle | Fingerprints |
|---|---|---|
| Received bytes per scan: 80 million computed scans, 4 workers that cannot read each other's files | 26.3 | 18.7 |
| The same with 36 million scans and 2 workers | 20.4 | 12.6 |
| Its CPU-seconds, warm and simultaneous | 143.6 | 148.6 |
| Its peak disk bytes per scan | 47.4 | 50.2 |
| CPU-seconds of only the deduplication and the window: 40 million stored scans, one worker, simultaneous | 27.1, 27.9, 29.4 | 29.2, 30.8, 31.6 |

**Without a network, the plan is thus about 8% slower in these two stages**, or roughly 20 ns per row on an idle machine. The rule requires an estimated transfer time of twice that, from the leader's `NetworkCosts`.
It never applies when all workers have one address.

The first profile, scaled to 95 ns for the window, had 40 ns per row for the encoding, 28 for the merge, 16 for the extraction and 16 for the subtraction. They replace 36 ns of ranking and 32 of one more scatter.
Half of the encoding was the growth of its buckets, which are now pooled chunks. Over half of the merge was its sort, which two bitmaps now restrict to about 10% of the values. The last row of the table includes both changes, but their own gains were not measured.

## Wrong guesses

- **The plan would save CPU time even without a network.** The estimate was 148 against 184 ns per row. It took the deduplication's cost from the test machines, where most of it is the kernel's.
- **A merge that exceeds its memory could declare all its fingerprints repeated.** That is exact, but another job on the same worker would then multiply this job's shuffles. The merge spills instead.

## What is left

1. The 47 s between the scan and the window could be about 20. The fingerprints are smaller than the task memory, so they get no owners, and are transferred only after the scan. The cause of the idle time in the extraction has not been examined; tasks that move away from their stored rows are a guess.
2. The plan has not been measured with a scan that waits for the store, where it should gain most.
3. A consumer that needs no shuffle could read the stored rows without the candidates, together with the winners. That would remove the only shuffle of a deduplication that feeds a sink. It needs an exact set instead of the Bloom filter.
4. `NetworkCosts` assumes 15 ns per byte until a stage has fetched from 16 workers, and it does not measure the owners' transfers. A small cluster on a fast network therefore loses the 8%.
5. The limits of 4% duplicates and 16 million rows per slot are estimates, not measured break-even points.
6. The stored copy and the shuffle pack the same columns twice, and the copy stays on disk as long as the shuffle, because a map has one file.
7. The input must be a scan, with projections, unions and broadcast joins, because the sample reads splits.
