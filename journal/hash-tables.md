# Hash tables for aggregations and joins

## Problem

Aggregations and joins took 22% of the workers' samples in the nightly job (20M scans, JFR), and nearly all of that was in
loops that miss the cache. Keys vary from one small integer to several strings, and no code is generated per query, because
a stage lasts about a second and generated code would run cold.

## Method

`HashOperatorBenchmark`, nanoseconds per input row, the median of 11 warm runs in one JVM. Three numbers are three JVMs,
alternated with the other variant. The machine (EPYC, 1 MB L2, one 32 MB L3, nested virtualization) was shared: the load
average was about 5 for sections 1 and 2, and 20 to 200 afterwards, when the benchmark reported thread CPU time. Other
processes evict the L3, so identical runs differ by 2x. Only a difference in all three pairs is taken as real.

## 1. Design

Every column is reduced to the bits of its observed range, a string to its dictionary index, and the key is packed into
words. That leaves one set of loops for all key types. A value outside its range repacks the table, at most once per
doubling of that range.

The hash of a key of b bits is a permutation of those b bits. A slot is 8 bytes, the hash and the group index, so for keys
of up to about 44 bits equal slot bits prove equality, and growing the table needs no key.

| Switched off alone | Case | On | Off |
|---|---|---|---|
| The direct array | 1,000 dense groups | 4.0, 3.6, 3.3 | 5.0, 3.8, 5.3 |
| | 100,000 dense groups | 8.5, 6.5, 6.4 | 9.6, 10.8, 7.3 |
| Equality by slot bits | Three Zipf keys, 862,000 groups | 53, 64, 70 | 77, 76, 85 |
| One lookup per run of equal keys | Runs of 8, with `COUNT(DISTINCT)` | 24, 32, 19 | 41, 42, 26 |
| `DISTINCT` by a linear search of the run | The same | 162, 30, 23 | 71, 81, 73 |
| A bound on the magnitudes instead of an overflow test per row | 1,000 dense groups | 3.7, 4.0, 4.1 | 6.0, 4.3, 4.4 |
| | 100,000 dense groups | 6.0, 5.8, 6.2 | 6.7, 7.5, 7.0 |

The 162 was measured while the load rose from 36 to 59.

## 2. Wrong guess: a loop without branches overlaps its cache misses

The first probe loop loaded a slot and decoded it with about 15 arithmetic instructions and no branch. It was expected to
act as its own prefetch. A join on 1M sparse keys took 91 ns, against 25 for handwritten code, with 46% in that loop.
An isolated test of 4M random loads, in ns per load, one JVM each:

| Table | Sum the loaded values | Load and decode | Load into an array | The same three, without huge pages |
|---|---|---|---|---|
| 512 KB | 1.1 | 4.7 | 2.0 | 1.7, 5.1, 2.5 |
| 8 MB | 1.9 | 10.1 | 2.9 | 5.2, 24.9, 6.6 |
| 16 MB | 4.0 | 23.2 | 6.5 | 9.4, 41.7, 11.1 |
| 128 MB | 12.4 | 51.9 | 14.8 | 15.0, 60.3, 15.7 |

The likely cause, not confirmed with counters, is that instructions which wait for a load fill the scheduler long before the
reorder buffer is full. Every load that may miss now has a loop of its own. Huge pages are worth up to 2.5x at these sizes.

Before and after that change, one JVM each. The last row also includes the two changes for runs.

| Case | Before | After |
|---|---|---|
| 100,000 groups of 64-bit keys | 38 | 13 |
| 9.5M groups of 64-bit keys | 144 | 91 |
| Three Zipf keys | 70 | 31 |
| Four 64-bit keys | 156 | 45 |
| 490,000 string groups | 303 | 177 |
| Join on 1M 64-bit keys | 91 | 50 |
| Runs of 8, with `COUNT(DISTINCT)` | 117 | 40 |

## 3. Failure: the first join build needed 152 bytes per row

It kept the input batches, concatenated them and then indexed the copy. At 100M scans the 5.7M-row broadcast of
`lane_days` did not fit one task's share, so every task spilled it: 8.9 GiB, and 329 of the job's 568 task-seconds.

Now the buffered batches are bit-packed, their value ranges size the table once, the payload columns are packed into
words like keys, and a shared table is built in the worker's shared memory. The stage took 42 task-seconds and did not spill.
These changes were not measured separately.

## 4. Dense join keys: rank in a bitmap

The direct array for `lane_days` has 2^25 slots, or 128 MB. A bitmap with a running count per 32 keys takes 8 MB, and orders
the payload by key. It is used up to 128 possible keys per row, where it is as large as a hash table.

| Join on 1M keys | Bitmap | Before |
|---|---|---|
| Every key in the range (before: the direct array) | 6.8, 11.3, 5.2 | 12.0, 7.4, 12.3 |
| One key in 16 (before: the hash table) | 9.0, 17.6, 7.5 | 19.1, 23.6, 26.2 |

The expected gain from the ordered payload did not appear in the nightly job: loading it was 3.1% of the samples before and
4.4% after. Each batch allocates about as much as the L2 holds, which probably evicts the hot rows.

## 5. Strings

One commit, measured as a whole. It keeps string extrema in one array instead of one object per group, keys `DISTINCT`
values by group index instead of by the group's keys, hashes 16 bytes per multiplication instead of 8 per two, and loads
the ranges of repeated join keys in their own loop.

| Case | After | Before |
|---|---|---|
| `COUNT(DISTINCT)` and `MAX` of strings by a string | 403, 260, 368 | 1,265, 965, 721 |
| 1,000 string groups | 23, 27, 30 | 30, 39, 30 |
| 490,000 string groups | 169, 147, 184 | 129, 124, 132 |
| Join on 250,000 strings | 148, 177, 83 | 64, 123, 90 |
| Join with four matches per key | 96, 97, 98 | 112, 90, 133 |

The third row looked like a worse hash. The hash alone, on against off: 211, 157, 208 against 212, 232, 243 for those groups,
and 181, 171, 186 against 187, 129, 186 for the join. The difference was noise, and the hash gains little.

## 6. Absent keys

In TPC-H at scale factor 10, the loop that resolves collisions was the largest join cost, 2.5% of all samples. Its joins
are selective, and at a load factor of one half, half of the absent keys reach that loop and mispredict a branch. Small
tables now get eight times the slots, and a bitmap of up to 512 KB may have 2,048 possible keys per row.

| 4,000 build keys, one match in 500 | After | Before |
|---|---|---|
| 21-bit keys (the bitmap) | 6.5, 6.7, 4.3 | 20.8, 20.2, 20.1 |
| 64-bit keys (the load factor) | 9.1, 24.2, 7.8 | 18.5, 24.2, 25.2 |

## 7. Build time

While one task builds a shared table, the worker's other slots wait. The first bitmap build took 97 ns per row, 77% of it in
four passes that miss the cache. Two of them got separate load loops. The other two, inverting the permutation and
gathering through it, became one scatter. For 6M keys: 36, 29, 43 after and 72, 81, 78 before. A join with four matches per
key did not change (109, 107, 112 against 108, 103, 110).

## 8. Failure: adjacent states

In `hot-key`, a count, a sum and a maximum over 100,000 groups were 23% of the samples. Their three arrays and the index exceed the L2 together.
Commit 40037cd put the 64-bit states of a group side by side in one array, so that the first accumulator's loop would load a batch's lines
for the others. It was slower in `HashOperatorBenchmark` (a sum and a count; pairs of JVMs at the same time), and is reverted.

| Case | Adjacent | One array each |
|---|---|---|
| 1,000 dense groups | 3.8, 3.8, 3.6 | 3.6, 3.4, 3.5 |
| 100,000 dense groups | 6.8, 6.0, 6.3 | 5.3, 5.3, 5.4 |
| 100,000 sparse groups | 12.5, 11.3, 12.7 | 10.7, 10.9, 10.0 |
| Three Zipf keys | 39, 44, 40 | 36, 46, 37 |

Tables far beyond the L3, and many calls, were not measured.

## 9. Selective probes, string keys and insertion

Profiles of two workers with two slots each, by async-profiler, gave these shares of all samples to joins and aggregations: 20% in the
nightly job (20M scans), 17% in TPC-H (scale 10) and 36% in TPC-DS (scale 1). The load average of the shared machine was 30 to 90.
Each profile is one run, and other commits landed between them, so only large differences count.

**A bitmap of the build keys.** A probe packed each key, loaded its block, ranked it, counted the matches and selected them, and NULL
keys added three passes. `KeyBitmap` first selects the candidates.

| Version | TPC-H samples that select the matching rows | ns per row with cached input |
|---|---|---|
| Before | About 750 | About 2.6, the sum of the passes |
| One loop; a Bloom filter with a multiplicative hash | 1,155 | Not measured |
| One loop; a hash that keeps 512 adjacent values adjacent | Not measured | 1.2 to 2.4 |
| **That hash in a vectorized loop of its own; a branch if candidates are few** | 431 | 0.85; 1.1 without the branch |

The first version was a loss that the microbenchmark missed: its probe keys were random, whereas `lineitem` is sorted by the order key, and
the hash destroyed that locality. Loading the words alone takes 0.6 ns, which is the roofline. Setting the bits made a build of 6M rows
about a fifth slower, so tables of over 4M rows have no bitmap.

**String keys.** Strings that a join gathered from a large table were hashed for every row, because the cache of entries was used only if
one batch repaid it. It now counts all batches. Plain strings are concatenated into one key. Together these halved the aggregations'
samples in TPC-DS, from 1,913 to 964. Seven keys of 20 bytes in 150,000 groups took 426 and 422 ns per row, against 1,034, 1,062 and
1,088. Dropping keys that other keys determine was not built: Parquet tables declare no unique keys, so it would need a check of every
row, which costs the same comparison.

**Insertion.** Exact hashes are inserted without a branch on whether the key is new, and the keys are appended afterwards.

| Case | After | Before |
|---|---|---|
| Three Zipf keys, 2M rows | 44, 36, 42 | 46, 46, 45 |
| The same, 400,000 rows | 36, 45, 35 | 48, 45, 43 |

**Wrong guess:** that store forwarding limits the accumulators, so that runs of equal keys should be summed first. A sum by group
takes 0.4 ns per row for one group, 0.5 for runs of 8, and 0.7 to 1.0 for random cached groups; a running sum takes 0.4. Unrolling by
hand gained at most 0.35 ns. In the nightly job the same loop takes about 4 ns, so the rest is cache misses in tables that each task
allocates anew. Its aggregations and probes, at about 190 ns per scan, did not measurably change with any of the above.

## Range joins, and keys with few rows

A range join tested every pair. `IntervalIndex` sorts the rows of each key by the lower bound and keeps the running maximum of the upper bound,
so two binary searches give the candidates. An interval tree would also handle a few very long intervals, but its candidates are not one range.
The `range-join` feature query at scale 5, on 8 cores and alternating, took 0.31, 0.31 and 0.32 s after and 0.96, 1.07 and 1.12 s before. DuckDB took 1.0 to 1.4 s.

**Failure:** in `hot-key`, the loop that lists a key's pairs had 3% of the samples. "List the pairs of a key with few rows without a branch" always wrote
four. The third job took 4.0, 4.1 and 4.5 s with it and 3.9, 4.3 and 4.2 s without, so "Remove the branch-free listing of a key's pairs" reverts it. A loop
that only loads the states of 100,000 groups before three accumulators update them also lost, in isolation: 5.5 against 3.3 ns per row. That workload's profile is flat:
aggregation 19%, probes 17%, exchanges 18%, builds 8%, input 13%.

Two changes have no timing of their own. Keys that reject NULLs are looked up without their flags, whose loops had 1% of the TPC-DS samples.
A broadcast on string keys is weighed three times, after one run in which 2M such rows took 9.9 task-seconds broadcast and 5.9 shuffled.

## Not tried

- Reusing an aggregation's table, or its final size, in the next task of the stage.
- Ranking dense keys with the Vector API, which took 0.25 ns against 1.0 in isolation.
- Waiting tasks helping to build a shared table.
- Radix partitioning inside an operator. The planner's partitions already bound most tables.

## The representations and methods in detail

| Input of an aggregation | Method |
|---|---|
| A partial step | It emits its table at 48 MiB, or when its memory is refused. |
| A partial step with over 0.9 groups per row, from 65,536 groups | The next 16 times as many rows pass through unaggregated. If no key repeated, the second attempt takes 262,144 groups. |
| A partial step with over 0.65 groups per row, from 12 MiB | The next 16 times as many rows use tables that fit the CPU cache, which still combine the rows of hot keys. |
| A partial step whose equal keys are close together | Tables that fit the CPU cache. Each of these choices carries over to the stage's next task on the worker. |
| The output of an aggregation or a window that was divided by some of the keys | One small table, which is emitted after the buckets of that operator. |
| Over 65,536 rows with many sparse groups, by a HyperLogLog sketch | The rows are packed into 256 hash buckets, and each bucket has a table of its own. |
| Any other | One table |

| Keys | Representation |
|---|---|
| Any | Each column takes the bits that its observed range needs. A string is its index in a dictionary. |
| Dense: at most 8 to 16 possible keys per group | An array of group indexes |
| Join keys with at most 128 possible keys per row, or 2,048 in a small range | A bitmap, in which a key's rank is its group |
| Sparse, up to about 44 bits | Linear probing over 8-byte slots that hold the whole key and its group: one cache miss |
| Wider | The same slots with a hash, then a comparison with the packed key: two cache misses |
| Several grouping strings that are not dictionary-encoded | One concatenated string, so that a row costs one dictionary lookup |
| Runs of equal keys | One lookup per run. `DISTINCT` values of a run are found without a table. |

A join packs the fixed-width columns of each build row into the bytes that their ranges need, so they cost one more cache
miss in total. Besides these bytes, building a table takes about 4 bytes per row with a bitmap, 32 to 48 with a hash table, and
three times the length of its strings. The tasks of a worker share one table of a broadcast input, which they build together from a decoded copy if a task's share of the
memory is at least 128 MiB. Otherwise one task builds it from the fetched bytes, without a second copy. Probe columns are not copied
when every row matches once.

A large broadcast input with unique keys, and at most 16 possible keys per row, is encoded only once, as *pages*. For each 32
consecutive keys a page has a bitmap, and the rows in the bit widths that those 32 need; `PageFormat` has the layout. A worker
concatenates the pages, notes where each block starts, and probes them in place. If it cannot reserve the memory, it decodes the rows
and joins them with spilling.

A join that drops unmatched probe rows first tests one 64-bit key against a bitmap of up to 4 million build rows, or for sparse keys a
Bloom filter of up to 1 million. It skips this test while more than half of the rows pass it.

Each exchange reports the value ranges of a sample of its rows. The planner computes a table's size from them with the formula
that the join uses to reserve memory, `JoinTableSize`. If the table turns out too large, each task joins with spilling.
