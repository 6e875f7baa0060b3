# Table formats: write the algorithms once

## Problem

Most users' tables are in Iceberg, and Keelson could open only Delta. The Delta connector had 15,400 lines. Its scans, commit loop, conflict checks, upserts,
compaction, `RESTORE`, `VACUUM` and stream reads all handled Delta's JSON actions, counted versions up by one, and named Delta's properties. A second format
would have repeated them, together with the bugs that `bugs/delta` records.

## Design

`connectors.table` has the algorithms, and `connectors.table.format` the types through which they know a format. `ModuleOrderTest` forbids a dependency on a format.

| Type | Meaning |
|---|---|
| `TableFormat` | One table: its store, log, history and file writers |
| `TableLog`, `TableSnapshot`, `TableMetadata` | A cursor on the versions, one version, and its schema and properties |
| `TableFile`, `FileEntry` | A data file together with the deletes that apply to it; its addition or removal |
| `FileCodec` | Interprets partitions and statistics by one schema |
| `TableHistory`, `LogCommit` | The commits that lead to the latest version |
| `TableChange`, `TableUpdate`, `LogWriter` | The next version as a stream of typed updates, and the compare-and-swap that applies it |
| `TableMarkers` | Fencing tokens and commit markers |
| `TableSchema`, `ColumnId` | Columns, and what identifies them across renames |

The file type is `TableFile`, because both the file connector and Iceberg's library already have a `DataFile`. The algorithms and types have 9,900 lines.
Delta keeps 7,100, of which 900 implement the interfaces; the rest is its log, its protocol and its schema rules.

| Question | Options | Choice and reason |
|---|---|---|
| How is a file represented? | A record with decoded fields; an interface that the format's own entry implements | The interface. A record would decode the statistics of every file at every traversal, and would need an opaque field anyway to keep other engines' unknown fields. |
| How does a format get its own objects back? | A type parameter on about 50 classes; a cast inside the format | The cast |
| Is a change a list? | Lists of added and removed files; a producer of updates | A producer, because a commit can have a million files. `TableUpdate` is sealed, so a format must handle every kind. |
| Are markers generic counters? | Named numbers, like Delta's `txn`; one update type per marker | Typed updates. Iceberg must put the token into a property's key, so it must know which update is the token. |
| Are versions consecutive? | Yes; only increasing, with a parent per commit | Increasing. Iceberg's sequence numbers have gaps after branches and rollbacks. `visitSuccessors` follows the parents, so a rollback looks like an expired log, which is already a conflict. |
| Do algorithms see sequence numbers and kinds of deletes? | Yes; a file's key covers its deletes | The key. A new equality delete removes each affected file and adds it with other deletes, exactly like a new vector. A compaction already commits only if its inputs' keys are unchanged, so it should need no sequence number of its own. No write has tested that yet. |
| Do algorithms see partition transforms? | A typed partition specification; questions to `FileCodec` | Questions. They need only the constant columns of a file, whether its partition can match, and which files share one. Iceberg's library answers those for every specification. |
| Who has the credentials? | The context; the table | `TableFormat.getStore` has the table's files, and the context's store has the job's directory. |

A script with dependent steps can build on the same types: `FileCodec.convertStagedFile` and `TableFile.withDeletionVector` give the files of an uncommitted state.

`TableFormatContract` states what the algorithms expect of a format. Delta and Iceberg run it.

## Cost

`TablePlanningBenchmark` plans a scan of 200,000 Delta files with 10 columns. The machine was overloaded, and equal runs differed by up to 30%. So the table has
CPU times of old and new processes that ran at once on one core, with four such pairs and four warm plans each.

| | 0.5.0 | With the interfaces |
|---|---|---|
| CPU time of a warm plan, mean | 3.88 s | 3.97 s |
| CPU time of a warm plan, worst | 4.25 s | 4.33 s |
| Allocation per plan | 5.2 to 5.3 GB | 5.3 GB |
| Completes in a heap of 24 MB, mostly collecting garbage | Yes | Yes |
| Allocation for the commit of those files, one run | 10.6 GB | 10.6 GB |

Seven pairs on separate cores ranged from 8% faster to 35% slower, which the run on one core shows to be noise. Both versions read the checkpoint twice, and build a JSON tree for each
file. That is the cost to attack: Iceberg's manifests plan in half the time.

The logs of six appends by both versions were equal except for times and random ids.

## Storage requests per commit

A store that delays each request counted the requests that follow each other.

| Step | Before | After | Change |
|---|---|---|---|
| Verification of a batch append | 7 | 4 | The write probe runs beside the checks (2), and the refresh overlaps its two requests (1) |
| Its publication | 8 | 7 | The refresh |
| Verification of a table's first commit | 7 | 5 | The write probe |
| Its publication | 14 | 12 | The commit that the refresh has just read is not read again |
| A stream's commit | 5 | 4 | The refresh |

Two cuts were rejected. Without the refresh, a publisher could report a commit as absent from a stale snapshot. The three requests for `_keelson_commits` follow the visible write;
reusing the copy from the verification would lose the digests of concurrent jobs.

## Parquet fields by id

The reader looks fields up by name in seven places, including statistics and nested fields.

| Option | Verdict |
|---|---|
| An id in `Field` | Rejected: it changes the equality of types in all modules |
| An id encoded in the requested name | Rejected: errors would show it, and a user's name could collide |
| Translate the requested names by each file's footer before the read | Rejected: footers are fetched ahead inside the reader |
| Rename the footer's fields by their ids | Chosen: no lookup changes, and a field with an unknown id gets a name that nothing asks for |

The same mapping carries Iceberg's name mapping and default values. It also made Delta tables with column mapping by id readable.

## Iceberg reads

`IcebergFormat` reads format versions 2 and 3. [Catalogs and writes](iceberg-catalogs.md) have their own entry.

- It reads manifests with iceberg-core, but not through the library's scan. That scan has no fixed order, and it drops delete files by the filter, so a file's key would depend on the query.
  `DeleteIndex` applies the specification's rules instead.
- `FilterConverter` turns conditions into the library's expressions, so that the library evaluates transforms and bounds. It omits floating-point values, UUIDs, and literals at which a transform could overflow.
- `DeleteFileReader` converts position and equality deletes into positions on the worker. Row ids and changes then work as for a vector. It reads the key columns a second time.
- **Avro's reader ends without an error at a truncated block.** A manifest without its last 20 bytes gave a table without rows. Each Avro file must now end with its sync marker.
- A schema change creates no snapshot, so the latest version and `VERSION AS OF` with its number can have different schemas. `hasMetadataOfCommit` tells time travel.

| 200,000 files in 200 manifests, 10 columns, a heap of 96 MB | CPU time, warm |
|---|---|
| All files | 1.8 s |
| One partition | 0.03 s |
| A filter on another column | 0.9 s |

`IcebergFuzzTest` compares with Spark under schema and partition evolution and all three kinds of deletes, and checks that pruning keeps every matching row.
Four of its first twelve seeds failed because Spark 4.1.3 with Iceberg 1.12.0 returned more rows. In the seed that was traced, these were exactly the keys of an equality delete, which Spark had omitted in an earlier query.
With `spark.sql.iceberg.executor-cache.enabled` off, Spark agrees on all four, and on 24 other seeds. A wrong guess was that the library loses the partition values of a dropped source column; a test shows that it keeps them.

The fuzzer's first version drew rows and files in scan order, which differs between runs, so a seed did not fix its steps. In one such run, Spark refused its own table with "Mismatched partition tuples":
a position delete file that it had written had a NULL partition value. The table was not kept, and the cause is unknown; a dropped source column is the guess. The draws are now sorted, and three runs of a seed wrote the same files. Other seeds may still meet that case.

## What is left

The steps for catalogs, writes and streams are in [iceberg-catalogs.md](iceberg-catalogs.md#what-is-left).

1. **Equality deletes are read again for each split,** in sets of 8 MB that no reservation covers. A table with thousands of such files needs a shared, reserved map per partition, and pruning by their bounds.
2. **Every split repeats the field ids,** with about 10 bytes and the name per field. Wide tables need them once per scan, as do the stored names of Delta's column mapping.
3. Unsupported columns (nanosecond timestamps, variants, nested defaults) refuse their table instead of being hidden.
4. A stream's upsert into a small table reads the file of its previous commit back, with four sequential requests. The committer could keep those rows; see `commit-pipeline.md`.
