# Long window frames and large values

## Aggregates without a mergeable state

`COUNT(DISTINCT)`, percentiles, `MODE`, `MAX_BY` and Java aggregates passed every row of every frame to a sorting aggregation.
A growing frame over 200,000 rows has 20 billion such rows.

| Option | Outcome |
|---|---|
| A hash set per partition | Not built. It serves only `DISTINCT`, and only frames that never lose a row. |
| A merge sort tree | Not built. It also answers `EXCLUDE`, but takes a logarithmic factor more memory. |
| Sort the arguments once, and count the frame's ranks in a binary tree | Chosen. Frame bounds never decrease, so each row enters and leaves once. One structure gives the k-th value, the most frequent value and the distinct set. |
| A Java function: one instance per partition, asked for its result after each row | Chosen for frames with a fixed start. It changes the contract of `getResult`. |

The ranks take 16 bytes per row and are accessed at random, so they do not spill. If their memory is refused, the earlier method
runs, which spills and is quadratic. The first version of the random test showed that: with a 20 KB limit and 36,000 rows it did not
end in 10 minutes. [K22](bugs/sql/K22-quadratic-not-in.md) narrowed this case. `STRING_AGG` and `ARRAY_AGG` stay quadratic, as their output is.

DuckDB 1.5 through JDBC returned a wrong `MIN(DISTINCT)` under `EXCLUDE CURRENT ROW` in one test query; its `MIN` agreed with Keelson.

## Memory that no reservation covered

| Owner | Before | Now |
|---|---|---|
| The queue of a sliding `MIN` or `MAX` | Up to 24 bytes per row of the frame | Reserved before each chunk. If that is refused, the segment tree takes over. |
| The segment tree | One state per 16 rows, or the job failed | Its leaves cover 4 times as many rows until it fits. |
| A Java aggregate | Unknown | It can report its size. Walking its object graph was rejected: that needs reflective access to the JDK's collections. |
| A percentile's block | 65,536 values of any size | 2 MiB |

## Megabyte values

Gathering a string column copies no bytes, so a sort, a join or a window could emit 4,096 rows that all refer to values of 1 MB, and the
next operator that copied them needed 4 GB. Some operators bounded their own output, at 8 MiB, and others did not. Shuffle blocks had
no bound in bytes.

The bound is now 2 MiB and is enforced in two central methods: on every edge of a fragment, and in the block encoder. A column caches
its longest value, so a batch of short strings costs one multiplication per edge. Projections and windows whose results can grow start with one row.

`LargeValueTest` passes 400 MiB of such values through each operator on workers of 330 MB, and requires that no attempt fails. It was
written after the change, so it is not known which of its 14 queries failed before. One value must still fit in the heap several times.
