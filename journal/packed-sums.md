# Counts and sums in one word, and the rest of the packed-row step

## The problem

[Packed rows](row-layouts.md) gained at most 1.05x on the nightly job. Generated pipelines were to start once this first step had shown 1.15x against f8fc715c.
A new profile attributed every sample to the chain of operators that was running. It was flat: no loop of Keelson had more than 2% of the time.
The largest coherent cost was the three partial aggregations, with 95 of 950 ns per scan. Each row missed the cache once for its slot, once for its count and once for its sum.

**The step now gains 1.08x to 1.14x in CPU time on a loaded Xeon, and 1.06x in task time on an idle EPYC. So the condition for generated pipelines is not met, and they were not built.** "Why 1.15x is missed" has the measurement.

## Method

Three workers of two slots ran the job over 30M scans at the same time, on six cores of a Xeon with 1.25 MB of L2 cache per core. The page cache and the start-up caches were off.
Each worker ran two jobs before the measured ones. CPU time excludes the compilers, and every output equals DuckDB's.
The host was overloaded, and the same job took between 900 and 2,200 ns per scan. Fixed cores differed from each other by 5%, so the workers exchanged their cores twice per second.

With the page cache on, the newer build seemed to gain 1.10x before any change, because a repeated job no longer decompressed a third of its input. That is no gain of this step.

## The design

`SumTable` keeps the row count and all sums of a group in the bit fields of one word, so one addition updates them all. Each sum's field is wider than its values by the width of the count.
No field can therefore overflow before the count does, and one test per row guards them all. A full count moves the word to a list that is emitted later, which a partial step may do.

| Slot | When |
|---|---|
| The key is the index, and the totals have 64 bits | The keys are dense |
| The key and the totals share a word | At least 8 bits remain for the count |
| The key has a second word | Otherwise, or once over one key in 32 has filled its count |

A value outside the ranges rebuilds the table. If no layout fits, the operator emits the table, and the stage uses the general one from then on.
NULLs and `FILTER` add a term of one bit. Keys with byte strings, `MIN`, `MAX` and floating-point sums always use the general table.

The table has no order of insertion, so it cannot tell the policy whether keys repeat at a distance. It is therefore used only after an earlier table of the stage on that worker has shown this.
It also looks up every row of a run of equal keys. Two queries over runs of five rows took 27% and 32% more CPU time with it, of which about 12% was the profiler, so input with runs keeps the general table.

Emitting the groups in slot order shuffled 0.6% more bytes, because every run of the exchange then had a hot key and needed wide fields. Groups with large counts now come last,
and the job writes 48.7 bytes per scan instead of 49.1.

## Each change

The figures are nanoseconds per scan from the profiles, scaled to a job of about 950 ns. Differences below 2 ns are uncertain.

| Change | Before | After |
|---|---|---|
| Packed sums: the two aggregations by lane | 70 | 45 |
| Packed sums: the aggregation by device, with dense keys | 25 | 11 |
| Packed sums: emitting the groups, which now scans the slots | 6 | 10 |
| A sorter drops its last radix pass while that resolves few ties in the previous buckets | 16 | 8 |
| Consecutive join keys are their own row indexes; runs of probe keys are looked up once | 15 | 7 |
| `COUNT(DISTINCT)` keeps its first runs in pooled chunks; a final table is sized like the previous task's | 39 | 27 |
| A window chooses its functions once, and reuses its accumulator | 4 | 1 |
| NULL flags and selections are converted with vectors; results per dictionary entry have no flags to gather | 15 | 8 |
| Runs are counted and found in one pass | 6 | 3 |

| CPU time against f8fc715c, in each measured job | Before this entry | After |
|---|---|---|
| The host at about 1,950 ns per scan | Not run | 0.88, 0.87 |
| The host at 2,100, 1,270 and 910 ns per scan | 0.99, 0.98, 0.93 | 0.93, 0.95, 0.88 |

### The whole job on an idle machine

Eight workers of two slots and 2g ran three jobs of 100M scans on 16 cores of an AMD EPYC, with the default settings, while TPC-H and the string queries ran on the other 16 cores.
The commits alternated three times, and every output equals DuckDB's. The newer one also has the page cache and the other changes of its time.

| Seconds | f8fc715c | 8bd4f03b | Target |
|---|---|---|---|
| First job | 13.8, 13.6, 13.8 | 14.6, 13.9, 13.2 | 1.25x: **a tie** |
| Second job, which fills the page cache | 10.5, 9.9, 9.6 | 11.5, 9.5, 9.8 | |
| Third job | 9.0, 8.8, 8.4 | 8.3, 8.7, 8.9 | 1.4x: **a tie** |
| Task time of the third job | 121, 117, 111 | 106, 110, 110 | |

The task time gains 1.06x there, and the wall time nothing. The tasks fill 79% of the slots' time instead of 83%; the cause was not profiled.

## What failed

| Attempt | Result |
|---|---|
| Probing without a branch, in passes over the rows that collided | 30 to 40 ns per row instead of 23 to 32, in a loop that alternated the variants. The cause was not found. |
| Probing without a preceding loop that only loads the slots | 51 to 77 ns instead of 23 to 32 |
| Half the load factor | A tie: the probes are shorter, and the loads slower. |
| A cache of the values in a run, instead of the linear search of `COUNT(DISTINCT)` | A tie at 6 ns |
| Batches of 8,192 rows, to halve the code that runs once per batch | 1.03 (1.02 to 1.04) |
| C2 thresholds of 15,000 and 40,000, or of 25,000 and 60,000 | 0.96 and 0.98 in the third and fourth job, but 1.10 and 1.05 in the first. They were not adopted, because the cold job has a target too. |

## Why 1.15x is missed

| Nanoseconds per scan that remain, of about 820 | Keelson | Could generated code remove it? |
|---|---|---|
| zstd and the Parquet decoders | 155 | No. The fused program has the same reader. |
| The kernel's copies, checksums, the collector and other threads | 115 | No |
| Loads that miss the cache, in probes and aggregations | 65 | No. They already have loops of their own. |
| Methods that run once per batch, in C1 | 55 | In part, and not at all at the volume of the deep run, where most reach C2 |
| Scattering, sorting and gathering words | 95 | Only with one layout for all stages |
| Packing and unpacking fields | 85 | Perhaps a third |
| Projections and filters | 60 | Perhaps 25 ns. A third of them are copies and string conditions. |
| Other work of aggregations, joins, windows and the deduplication | 150 | Perhaps 20 ns, in the accumulators |
| Output and the remainder | 40 | No |

The first two columns group one profile's methods, and the last is an estimate. It totals about 10%, which would give about 1.25x with this step, and not 1.4x.
The fused program gains the rest from what a generator does not know: that a whole row fits two words with the same fields in all stages, and that no value is an outlier.

## What is left

1. Profile both builds on an idle EPYC, where the wall time ties, with and without the page cache. Then measure this step at the deep run's volume. A packed table holds about three times the groups in the same memory, so it should also shuffle fewer partial states there.
2. The exchange writer sorts a row of two words in about 11 ns, against about 5 in the fused program, which appends to a buffer per partition. The window's buckets have the same cost.
3. A stored view loses its [group boundaries](group-boundaries.md), so the aggregation by shipment keeps a table of all its task's groups. Blocks could record the boundaries.
4. The window's output is still unpacked. Its stored view spends about 10 ns on packing it again, of which a view could save half.
5. The sort before join pages gathers whole columns at random, which takes 11 ns per scan for one row in eleven.
6. If loops are generated, begin with a whole projection and with all accumulators of an aggregation. Let each bound kernel supply its row formula, so that binding stays in one place.
