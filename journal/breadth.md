# TPC-H and the feature benchmark

## Problem

Keelson had been tuned on one job. `benchmarks/queries/features.sql` has a query per SQL feature, to find the ones that
are slow. `first-release-figures.md` has the final times beside DuckDB and Spark.

## TPC-H is bound by Snappy

In a JFR profile of one worker over all 22 queries at scale factor 30, `SnappyDecoder` had 47% of the samples, and the
array accesses that it mostly causes 8%. The next were gathering columns (6%), copying plain values (5%) and hash probes (5%).
DuckDB writes the keys and prices of `lineitem` as plain 8-byte values, each of which compresses to a literal and a copy.

Nanoseconds per value for one page, the lower quartile of 41 passes, on a machine with a load of 100 to 275:

| Decoder | `l_partkey` | `scan_time` | Outcome |
|---|---|---|---|
| aircompressor, native | 23 | 23 | |
| The present one | 9.7 | 9.7 | Kept. |
| One store for a literal and a copy that fill 8 bytes | 7.1 | 12.6 | Gains on keys and prices what it loses on timestamps and codes. |
| The same, turned off per segment where few pairs match | 11.5 (against 10.8) | 13.9 | The gain disappears. |
| The same, with a table of copy tags | 9.2 (against 8.8) | 11.4 | No gain. |
| A loop with a constant input stride | 9.6 (against 10.2) | 8.9 | Within the noise. |

Filtering before decoding would not help: a page is a whole row group, and nearly every page has a matching row. The next idea is
to choose the merged store per column chunk, in a method of its own. Plans have less to gain. By the stages' task-seconds, query 9
spends a third on shuffling `orders` and `partsupp`, and query 10 a third on shuffling whole `customer` rows.

## Features

A first run at scale factor 3, under a load of 130, chose what to fix. The changes were not timed one by one, or before and
after on a quiet machine, so these rows do not show what each gained.

| Feature | First run, times DuckDB's time | Change | Final run, scale factor 10 |
|---|---|---|---|
| `MAX_BY` | 8.2 | A `MAX` of a key that contains the value, which has a partial step. It shuffled and sorted every row. | 3.5 |
| `REGEXP_LIKE` with extraction | 2.2 | A bit-parallel automaton decides whether ASCII text matches. | 1.2 |
| JSON | 2.1 | The connectors' scanner, instead of a Jackson parser per row. | 1.6 |
| Several `DISTINCT` lists | 0.9 | Rows are repeated per list and aggregated twice. Three groups had used three slots. | 2.1 |
| DECIMAL(38) | 0.5 | 128-bit arithmetic before `BigDecimal`. | 0.4 |
| Range join | 0.4 | Operands are computed per row, not per pair. | 1.3 |

The two rows that got worse against DuckDB compare a loaded machine with an idle one, and need a direct comparison.

These stay below twice Spark's speed at scale factor 10. The causes are from reading the code, not from a profile.

| Feature | Against Spark | Next idea |
|---|---|---|
| Date fields | 0.95x | Each row went through `LocalDate`. Results are now computed once per day; see `scan-filters.md`. |
| `MAX_BY` | 1.2x | A key is encoded per row; an accumulator could compare the rank first. |
| Range join | 1.4x | It tests every pair; sort the build rows. |
| `UNNEST` of `SPLIT` | 1.5x | The array is encoded and decoded again. |
| `MD5` | 1.7x | Both engines use the JDK's digest. |
| `LIMIT` | 1.7x | Every task reads a row group, and the job itself takes 50 ms. |
