# Delta: statistics, deletion vectors and the features of other engines

## Problem

Most kinds of table that Spark or delta-rs create could not be written. A correction or an upsert of scattered rows also rewrote every file: a stream wrote about 4,000 rows for each changed one.
The lower bound is one new row and one bit for the old one.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| When are deletion vectors written? | If the table has `delta.enableDeletionVectors` | By default: delta-rs 1.5 refuses such tables in one reader and [misreads them](../docs/delta.md#table-features) in the other. |
| Who removes rows? | `FileEditor`, for corrections and upserts, by a vector or a copy. It also feeds the change data feed. | A path for each: the earlier vector must be merged in every one. |
| A compaction whose inputs lose rows meanwhile | The outputs keep the order of the rows, so a position's rank gives its new position (`CopiedRows`). | Discarding the result: random keys would discard every one. |
| When does a stream purge a file? | At a quarter of deleted rows, which copies at most three rows for each | Never: reads and vectors would grow without bound. |
| Constraints and generated columns, which are Spark SQL | A list of the elements that both dialects evaluate alike; the rest is refused by name | Parsing them as Keelson's SQL: `/`, `CONCAT` with NULL and `CAST` of a fraction differ, and would store wrong values. |
| Where are constraints checked? | In the writer, which only marks a file as suspect; the commit then reads that file | In the plan: a stream's dead letters and the check for a constraint added later are at the commit already. |

## Measurements

The figures are in [performance](../docs/performance.md#deletion-vectors-and-optimize). With 1,000 changes a second on 5 million rows, vectors alone gave 169 written rows per change in one run, because the compactor took
the loaded files for small ones and merged the whole table once. Limiting small files by their row count too gave 1.8. Before that limit, one run at 50,000 changes a second wrote 5.9 rows per change.

A third of the CPU samples of the corrections are in the compression and completion of Parquet pages.

## Wrong guesses

- Keelson's Parquet files were thought readable by delta-rs. It crashed on filtered reads of `DELTA_BINARY_PACKED` miniblocks of 128 values, which are valid, so the writer now uses 32 or 64.
- delta-rs was taken for an oracle. A filter after a renaming also lost rows of a table that only Spark had written, and repeated reads of one version with vectors gave different sums.
  `TableLifecycleModelTest` keeps its filters out of that reader's scan in the affected states, and its files are small enough for one batch.

## Open

Each commit of an upsert still reads the key columns of all files that its keys' range allows, and writes the whole vector of each touched file, on one publisher.
