# Filters inside the Parquet reader

## Problem

The reader decoded every column of every row, although filters and joins then dropped most rows. In a profile of 20 TPC-DS
queries, decoding values and NULLs was about a third of the CPU time and Snappy a sixth. In TPC-H, Snappy was 47% and decoding 10%.
An earlier judgement that filtering first would not pay had looked only at TPC-H.

## Design

A scan receives `RowFilter`s from its only consumer: the conjuncts before the first one that can fail, and the key bitmaps of the
broadcast joins above it. `BatchFilter` decodes a filter's columns, applies it, and decodes the next columns only for the remaining
rows. A column advances only when a batch needs it, so a page without a remaining row is not decompressed.

The filters are hints, and the operators evaluate them again. So no plan or other format changed, and the reader can order the
filters by their measured pass ratio and suspend one that passes over 40% of the rows. That threshold was chosen, not tuned.
Moving the condition into the reader would save the second evaluation, but would fix the order; it was not built.

The first filter of a batch runs once per dictionary entry, unless NULL passes it. A run of a dropped entry is then skipped, without
a lookup, the insertion of NULLs or a test per row; these had been about 15% of the samples of 17 TPC-DS queries. This came after the
measurements below, and was not timed alone. String join keys still only prune row groups, and a scan with several consumers has no filters.

The first version had a key set of its own, limited to 131,072 keys because its memory was not reserved. The commit "Filter scans
with the join table's own key bitmap" removed it.

## Measurements

All figures are from three alternating runs at scale factor 10. The first two rows are from an idle 32-core machine. The others are
the CPU seconds of one warm worker on a machine with a load average of 25 to 65.

| Measure | Before | With the filters and reused arrays | With the changes below |
|---|---|---|---|
| TPC-H, geometric mean, seconds | 0.385, 0.341, 0.331 | 0.328, 0.313, 0.300 | |
| TPC-H, CPU seconds of four passes | 704, 649, 636 | 607, 589, 579 | |
| 20 TPC-DS queries, chosen for their large scans | 43.5, 43.8, 44.0 | 34.9, 32.7, 31.0 | 26.4, 30.1, 29.9 |
| The `dates` feature query | 7.9, 8.0, 8.4 | 8.4, 8.9, 7.9 | 1.07, 1.05, 0.91 |

The next profile led to three more changes. They were not timed one by one, and the last column also has unrelated commits.

- The keys of `store_sales` repeat about 11 times, and parsing such short runs was an eighth of the samples. A run now takes one
  read and a fill of constant length.
- Comparisons, `AND` and their NULL flags were a tenth. A condition needs no NULL flags, and its arrays are reused.
- A function of a date is computed once per day of the column's range. The first version counted the table's NULL row as a day,
  which failed when the range grew by exactly one day. TPC-H found this; TPC-DS and a test with larger steps had passed.

## Distance from the roofline

These files have one page per column chunk and scattered matches, so nearly every page must still be read and decompressed. That
floor is now about half of TPC-H's CPU time and 30% of that of the TPC-DS queries. `parquet.md` has the roofline of Snappy itself.
