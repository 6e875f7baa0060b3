# Sorts, top ranks and windows

Figures are from one shared 32-core virtual machine (Zen 5, 1 MB of L2 per core, Temurin 25) at load averages of 30 to 130.
Identical runs differed by up to 2x, so a difference under 30% is a tie, and shares of JFR samples are the better evidence.
Nanoseconds are thread CPU time per input row, the warm median of one JVM of `SortOperatorBenchmark`.

## The sort

A row's key words are reduced to their observed ranges, packed into at most 44 bits beside the row index, and radix-sorted.
Rows with equal prefixes are sorted again by the rest of their key, so tie breakers cost nothing unless rows tie.

| 1M rows, with buffering and output | Lowest and highest of three or four JVMs | Handwritten reference for the sort alone |
|---|---|---|
| Two longs, 2,000 values in the first | 56 and 58 (310 in a first run, without a pre-touched heap) | 36 |
| Two longs, random first key | 42 and 54 | 48 |
| A 20-byte string and a long | 75 and 97 | |

The external merge has no heap. Each round takes from every run the rows up to the smallest last row of their current
batches, and radix-sorts them. With 8 MB of memory the random sort cost 146 ns. A heap merge was not built.

## Windows: the gathers cost more than the sort

The nightly job sorts 100M rows of seven columns into partitions of about 8, in tasks of about 400,000 rows. Rows are divided
among 64 hash buckets first, so that a bucket's sort and gathers stay in L2.

| Step | Result |
|---|---|
| Reorder each input batch by bucket; later copy its 64-row pieces into one bucket | Copying the pieces was 3.9% of the whole job's samples, over three times the radix sort. Each piece costs cache misses on the column, its array and its data. 95 and 171 ns. |
| Scatter all batches once into arrays of the exact size; `LAG` shifts the chunk's own column; a whole-partition aggregate reads the chunk | 77 and 74 ns. The three were not timed separately. |
| Read one value per cache line of a bucket before sorting it | 86 and 94 ns without, 65 and 81 ns with, in pairs run at the same time. |

After the second step, moving columns (scatter and gather) was 54% of the operator's samples and the radix passes 14%. The
sort package went from 17.4% to 13.2-14.9% of the job's samples, together with the change to the duplicate filter below.

One partition of 10M rows and seven columns, which exceeds the 1 GB buffer and so is merged from disk, cost 325 to 380 ns,
43% of it in random gathers. A second bucketing pass by output position would make those sequential. It was not built,
because only a partition that the planner cannot split is that large.

## Deduplication without a hash table of rows

`ROW_NUMBER() = 1` in the nightly job drops 1% of 100M rows of eleven columns. A table of each key's best row would copy every
row and miss the cache for each. Instead the operator keeps its input batches and asks only which keys may repeat. The other
rows have rank 1 under every ranking function and limit, and only the rest are sorted.

| Filter | Result |
|---|---|
| Two bit sets ("seen", "seen twice") of 16 to 32 bits per row, probed as each batch is emitted | 3.5% of the job's samples. The consumer probably evicted the 2 MB between batches. 47 and 63 ns. |
| A Bloom filter of 1 to 2 bytes per row, a second one of only the repeated keys, and all probes before any output | Under 1% of the job's samples. 46 and 29 ns. |

Copying the surviving rows is now 61% of the operator, and cannot go while batches have no selection vector.

The filter is wasted when most keys repeat: with 8 rows per key the operator costs 89 to 130 ns, a quarter of it in the
filter. A table of best rows would probably win there. For few partitions, the row at the limit of each becomes a threshold
that drops later rows on arrival: the top 3 of 1,000 partitions went from 84-109 ns to 26-40 ns.

## Frames

| Call | Method |
|---|---|
| Whole partition | The aggregation operator's accumulators, one group per partition |
| `COUNT`; `SUM`, `AVG`, `MIN`, `MAX` of 64-bit values | Each row enters and leaves one state once |
| Other sums, variances | 64 lanes of 64 frames. One batch of additions and removals moves all lanes by a frame. |
| Other mergeable states, and `EXCLUDE` | A segment tree of accumulator states with fan-out 16 |
| No mergeable state | Every row of every distinct frame |

The accumulators are exact, so every method gives the same bits. A running standard deviation cost 1,690 ns with the segment
tree alone and 800 ns with lanes; its result is computed with `BigDecimal` for every row.

A spilled bucket is read through the same interface as one in memory, with a cache of 12 batches, so no function has a
second path for a partition that exceeds memory. DuckDB 1.5, the oracle of `WindowOperatorTest`, returned a negative
`COUNT(*)` for a `GROUPS` frame that ends before it starts.
