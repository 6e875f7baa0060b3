# Rows that stay packed between operators

## The problem

A scan of the nightly job was packed and unpacked six times: by both exchanges, the deduplication, the window and two stored views.
A program that fused the large stages by hand over rows of two words used 55% of the CPU time, and its deduplication stage took 44 ns per scan against 125.
The estimate was that passing packed rows between the existing operators would gain up to 1.2x. Generating code for whole pipelines was to start once that had shown 1.15x.

**It gained 1.05x on a loaded Xeon and nothing in warm jobs on an idle EPYC, so the target is missed.** The section "Why the gain is small" has the reasons.

## Options for the layout

| Option | Assessment |
|---|---|
| The planner fixes one layout per exchange from footer statistics | Not built. Computed and CSV input have no statistics. If files are divided by time, each map's range is narrower than the table's, so the shuffle would grow. |
| The leader distributes the layout that the first tasks observed | Not built. It needs a protocol, and grows the shuffle in the same way. |
| Each block keeps its own layout; layouts converge by rounding, and a reader converts the others | Chosen. It needs no statistics and no messages, and each map still writes its narrowest fields. |

A conversion is needed in any case, because the next exchange drops columns and must not write their bits.

## The design

**Layouts converge.** A field's base is the roundest number that leaves spare codes on both sides, and a dictionary starts in sorted order.
Predictions come from two samples, because two outliers hid one from a single sample in about one run of 18. In 18 sampled runs of the first exchange
before that change, 15 had the same layout, two had one wider field, and one lacked a prediction.

**A block starts with its layout** (`RowLayout`). The writer encodes it once per run. The reader compares its bytes with the previous block's, and decodes it only if they differ.

**The reader merges blocks without unpacking them** (`PackedBatchBuilder`). Its layout is the union of those so far. It copies the words of a block in that layout, and
otherwise converts codes to codes (`ColumnRecoder`). Blocks with different predictions, or with a column that is a field in one and beside the rows in the other, have no union
and start a new batch. If that happens more than once per 4,096 rows, the reader unpacks the rest of its input.

**A `RowBatch` can be a view of packed rows** (`PackedView`), which unpacks a column when it is first read. Every operator can therefore read it, and no operator has a second
entry point. A producer makes views if a consumer declares `prefersPackedRows` and no consumer retains batches. Reading a view after its arena was released throws.
A filter copies the words of its selected rows, and a projection only renumbers the columns that it copies.

**`RowPacker` takes views column by column.** A packer for memory adopts the source's ranges and predictions, so it copies whole words (`BitCopier`).
A packer for blocks converts to its own measured field and checks that each code fits. If one does not, that column alone is unpacked and measured.

The deduplication hashes its keys once, on arrival. The window unpacks only its sort keys, gathers the words in their order, and then unpacks them.
`BlockScatterer` uses the same path for the second pass of a large shuffle.

## Results

The method is two workers of two slots that run at the same time on four cores, with 20M scans, and the median of four warm jobs. CPU time excludes the compilers.
The machine was a Xeon with 1.25 MB of L2 cache per core, at load averages of 30 to 130. Every output equals DuckDB's.

| Step | CPU time against f8fc715c |
|---|---|
| Views, conversions, the layout header and hashes on arrival | 0.971 (0.92 to 1.00) |
| Two samples; buffers adopt the predictions of packed input | 0.968 (0.94 to 0.98) |
| Adjacent fields are copied together; sort keys are loaded without a gather | 0.953 (0.93 to 0.97) |
| The same with random ids of 63 bits, which need a third and a fourth word | 0.956 (0.95 to 0.97), with 0.999 times the bytes |

The second and third rows also had the scatter that is described under "What failed". Vectorized residuals and run lengths without branches then gave 0.983 (0.97 to 1.01) by
themselves, together with a change that was removed again, and the last row includes them.

| Nanoseconds per scan, from the profiles of the third row | Before | After |
|---|---|---|
| Reading all exchanges, with the kernel | 89 | 65 |
| Deduplication | 54 | 35 |
| Its two filters | 13 | 15 |
| Its exchange | 38 | 32 |
| Windows | 103 | 95 |
| Other exchanges and stored views | 134 | 133 |
| Joins, aggregations and other projections | 369 | 371 |
| Parquet, zstd and the rest | 284 | 283 |
| Total | 1,084 | 1,029 |

On 8 cores of an idle AMD EPYC, one worker of 8 slots and 12 GB ran six jobs of 50M scans. The commits 03ed1e16 and cb4b88ea alternated three times, and these outputs were not verified.

| | Before | After |
|---|---|---|
| CPU-seconds of all six jobs, with the compilers and the master | 245, 229, 240 | 227, 221, 229 |
| First job, seconds | 9.6, 8.4, 9.4 | 8.8, 8.2, 8.9 |
| Median of the last three jobs, CPU ns per scan | 580, 565, 592 | 580, 590, 561 |
| Bytes written per scan | 50.5 | 50.4 |

The six jobs together gain 1.06x, but **the last three tie**. Consecutive warm jobs of one build differ by up to 13% there.
A second series ran ten jobs per worker with a pre-touched heap and without the start-up caches. The medians of the last seven were 620, 605 and 622 ns before, and 611, 643 and 644 after.
**So no warm gain has been shown on that processor, and a loss of up to 4% is possible.**

In four of those six runs, the new build's fifth and sixth jobs were slower than its third and fourth. The guess was that a late C2 compilation loses a vectorized loop.
On the Xeon with `-XX:UseAVX=2` and low C2 thresholds, the job took 0.863 (0.83 to 0.96), but the unchanged operators also took 0.90, so the gain was again about 4%. That does not confirm the guess.

A microbenchmark passed 1M rows of six columns through `BlockScatterer`, into 32 sub-partitions. With integers and a dictionary it took 21 to 36 ns per row instead of 33 to 52, for
blocks from 8 to 16,000 partitions. With a string of 18 bytes in each row it tied, at 68 to 87 ns against 71 to 92.

Twelve jobs of `benchmarks/workloads` ran in the same way at a tenth of their size, and all outputs equal DuckDB's. Their median ratios are 0.89 to 1.06, except 1.15 for `baskets`.
Single runs of a few seconds vary by 15%, and at a quarter of its size `baskets` gave 1.02 to 1.06. So these jobs neither gain nor lose measurably.
`sessions` wrote 5.6% fewer bytes. `baskets` writes one of three amounts with either build, and the others are within 0.2%.

## Why the gain is small

The estimate counted whole operators, but packing and unpacking were only about 80 of their 300 ns. The rest remains with packed rows: the kernel's copies, checksums,
hashes, scatters, the radix sort and the window functions. The fused program is faster in those too, because it needs no NULL flags, no outliers and no columns between them.

On the loaded machine, each word that is written to or read from memory beyond the L2 cache costs 1 to 2.5 ns, whereas unpacking a field within that cache costs 0.3 ns.
The rows were already packed wherever they left the cache, so this design removes only the cheaper passes.

The stored views gain nothing, because their readers need every column and their writers get computed columns.

## What failed

| Attempt | Result |
|---|---|
| Ordering each group of 3K to 15K rows by partition on arrival, and joining the ranges only when they are read | It touches each word in memory twice instead of four times, but the short ranges wait for cache misses, even with a prefetch. The job took 1.005 (0.99 to 1.07). Commit 1c2a17ba has the code. |
| A sort by the most significant digit that ranks the rows of small cells without branches, as the fused program does | 30 ns per row instead of 23, for 3,400 rows in partitions of 8, and up to twice as slow for 50,000 rows. |
| Measuring a stable field in only one run of eight | Under 1% of CPU time, but `meters` shuffled 0.6% more bytes, because one column is constant in some runs. |
| Batches of 2,048 rows, so that a pipeline's arrays fit the L2 cache | 1.075 (1.05 to 1.09). |
| Releasing a projection's intermediate arrays before its consumer runs; reading files in pieces of 64 KB | Both tied in the profile. |
| A loop that only loads an aggregate's states before the loop that adds to them | 5.0 ns instead of 3.3 for 120,000 groups, and 18.3 instead of 16.6 for a million. |

The first version gained almost nothing in the deduplication and the window. Both take their predictions from their first batch, which a sample or a buffer had unpacked.
The SQL fuzzers had never encoded a block, so they could not have found a fault in this path. `LocalJobRunner` now encodes and decodes its exchanges for odd seeds.

## What is left

[packed-sums.md](packed-sums.md) continues from here, and has the results for items 1, 3, 4 and 5. The tie on an idle EPYC is still unexplained.

1. **Decide on generated pipelines by their own estimate.** Joins, aggregations and projections are 36% of the time, and the fused program needs under half of that.
   They do not depend on a further gain here. Generated code can take the words, offsets and `PackedField`s of a `PackedView`, and should be keyed by widths and offsets, with bases as arguments.
   `findStableField` and the checks in `packCodes` are the guards for its output. The pipeline from the stored view to `shipment_facts` is the largest.
2. **The window's output is unpacked.** If it stayed a view, the stored view's writer could copy five of its nine columns.
3. **Methods that run once per batch stay in C1** for the first 100M scans and more. That is 7% of the warm time, and lower C2 thresholds gave 0.961 (0.90 to 0.99) in warm jobs.
   `jvm-settings.md` has their cost for a first job. A setting between the two has not been tried.
4. **Count and sum in one array** took 2.5 ns instead of 3.3 for 120,000 groups, and 12.7 instead of 16.6 for a million.
5. A window creates its functions and checks their types for each bucket, which is 4 ns per scan.
6. A small batch can make a sparse column dense for a whole run, and predictions are not reviewed within a run, which can have millions of rows.
7. The gain at the deep run's volume, where each row also passes `BlockScatterer`, has not been measured.
