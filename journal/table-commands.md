# ALTER TABLE, RESTORE, OPTIMIZE and VACUUM

## Problem

These statements must be part of a script's one decision, survive faults, and work at any table size. `VACUUM` also deletes files, which no failure can undo.

## Design

Each is a sink of the mode `COMMAND`, so it has the fencing, the verification and the commit marker of any write. The leader packs the files to rewrite into groups, and writes them to a manifest in
the job's directory. A split is a range of that manifest, and the sink's writer executes it.

| Question | Chosen | Rejected |
|---|---|---|
| How are rows rewritten? | A task copies whole groups | A scan and an insertion: it shuffles every row, and loses which output holds which input. |
| Another writer changes an input | With deletion vectors, the outputs are added without the rows that have left their inputs (`RebasedGroups`). Otherwise the commit leaves that group out. | Failing: beside a stream that upserts with vectors, both of two tries failed. |
| `VACUUM` cannot show that all earlier deletions are erased | `SINK_CONFLICT` | Success, which a user takes for an erasure |
| When are files deleted? | In a second publication after the commit, with pins that are collected after it | With the commit: a reader that began between the collection and the commit would lose its files. |
| Files that the log does not name | Only Parquet and vector files in the table's own directories, after 7 days | Every file below the table: that includes nested tables and exports. |

## Evidence

Beside a stream that upserted 15,000 random keys a second with commits every 300 ms, 151 of 152 runs of `OPTIMIZE` and `VACUUM RETAIN 0 HOURS` succeeded, and one had a conflict.

One run on 200,000 local files of 20 rows, with a worker of 768 MB on 4 cores of a loaded machine:

| Statement | Seconds |
|---|---|
| `DELETE` of a row of each file, with vectors | 35 |
| `RESTORE` of those rows | 26 |
| `OPTIMIZE` into 200 files | 24 |
| `VACUUM RETAIN 0 HOURS` | 23 |

## Wrong guess

Pins were thought to cover every reader. An upsert reads the table during its commit without one, and failed when `VACUUM` deleted a file of its snapshot. A commit now repeats with a new snapshot if a file is missing.

## Open

One task lists the table's directory, and one publisher deletes the files. `OPTIMIZE` has no `WHERE` and does not sort. The log's statistics and the values of a dropped column outlive a `VACUUM`.
