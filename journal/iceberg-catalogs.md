# Iceberg catalogs and commits

## Problem

`IcebergFormat` could read a table, but no statement could name one, and nothing could write one. An Iceberg table lives in another system's catalog, which
owns its name, its location and its credentials, and which offers only a compare-and-swap on a few fields. Promises P1, P2 and P6 had to hold on top of that.

## Fencing

No requirement of the REST specification covers a table property. A prototype ran these designs against Iceberg's test catalog and Unity Catalog.

| Design | Result |
|---|---|
| A token in a property | It fails five of seven interleavings, and 58 of 64 probes were wrong. |
| A fence also adds an empty snapshot | It fails three, each with another engine's rollback or replacement. |
| A fence moves a tag | It holds, but AWS documents that tags stop the snapshot management of S3 Tables. |
| A fence consumes a field id | It holds, but no hosted catalog could be tested with so unusual a request. |
| Every request adds a snapshot and asserts the head of `main`; the token is in the property's key; a table without `main` is fenced first | It holds, and was chosen. |

The library stages a change in memory (`StagedTable`), and `IcebergLogWriter` sends the request. The library's own client would repeat requests and delete files after a failure.

`IcebergSinkTest` delays five kinds of requests, lets a successor fence, applies one of four outside changes, and then delivers the request, in both format versions. All 40 cases hold.
As a control, each request applies if no successor has fenced. After a rollback, only the catalog's refusal of a reused sequence number stops the request. Keelson does not probe that,
because a probe would have to write a user's table.

The library's `buildReplacement` removes `main`, so `CREATE OR REPLACE` instead overwrites all files and keeps the parent. A column keeps its id only if its type is unchanged,
because earlier partition specifications take their types from the current schema.

## Other decisions

| Question | Options | Choice and reason |
|---|---|---|
| What identifies a table? | Its name; its location; its UUID | The UUID. After `RENAME TO`, a new table of the former name gets the same location in a JDBC catalog. The job's cache of versions is keyed by the path, so a query of both would have read one twice. The path is therefore `data/UUID`, and pins, locks and cleanups needed no change. |
| When does `DROP` take effect? | During planning; as a sink without rows | As a sink. Planning is repeated and can fail later, which would break P2. The specification has no requirement for a drop or a rename, so these stay unfenced. |
| When does `CREATE SCHEMA` take effect? | The same two | During planning, because the same script's `CREATE TABLE` must be staged in it. The namespace records the job's id, so a repeated planning accepts it. |
| How does a name carry its catalog? | A third field in `TableName`; a schema name `lake.db` | The schema name. Grants, stored views, `USE`, `sql.schema` and the log then keep their formats. A written name is relative to the current catalog unless it starts with `keelson.`. |
| Which HTTP client? | The JDK's; the library's; the S3 client's transport | The transport. It blocks in a socket on the caller's thread, so a slow catalog does not count as a stalled operation, and it never repeats a request. |
| Who fetches vended credentials? | The leader; each node | Each node, so that no plan has them. Planning records whether the catalog vends any; otherwise tasks never ask the catalog. |
| How are rows deleted? | Position delete files; copies; vectors | Copies in version 2, which is Iceberg's default. Vectors in version 3, where a copy would have to keep `_row_id`. |
| Who evaluates transforms? | Vectorized code; the library | The library, per row and with boxed values. Its cost is not measured. |

A read calls `beginCopiedRead` before it loads the table. Delta's reads reach `ReadIsolation` through their storage requests, but a catalog request does not, so a query could have seen half of a job.

## Tests, and what they found

`IcebergInteropFuzzer` lets Keelson and Spark change a table of 13 types under random transforms. Keelson, Spark and PyIceberg must then agree with a model, also with a filter at each file's bounds.
Only its two fixed seeds have run to the end. `-Dkeelson.fuzz.seed`, `-Dkeelson.fuzz.seeds` and `-Dkeelson.fuzz.steps` select others; on a busy machine, a seed of ten steps took 40 to 55 s.

- PyIceberg found no row for the largest `BIGINT`. The first guess was a wrong bound, but the filter was at fault: passed as an integer instead of a text, it finds the row.
- `CREATE TABLE` with a column list first wrote an empty input, with which a later `INSERT` formed a union. The planner could then not prove a primary key unique. The first `INSERT` now creates the table.
- A review found that a session whose catalog had been dropped resolved `schema.table` in the cluster's own catalog. The current catalog now need not exist.
- The test catalog answers a table name with `%` by status 400, so such names are untested.

`IcebergClusterTest` kills or pauses the publisher, or kills the leader, while a proxy holds the commit. It also searches the logs and the storage for the token and the vended key.
The proxy vends MinIO's fixed keys, so no test has real session credentials. SigV4 is checked against a second implementation in the test, not against AWS.

An independent test on a cluster found three faults.

- A UUID is not unique. Spark's `register_table` gives a backup the UUID and the location of the live table, so a script resolved one snapshot for both, and `DELETE FROM live WHERE id IN (SELECT id FROM backup)` emptied `live`.
  Such a script is now refused. Supporting it needs the catalog entry in the keys of snapshots and sinks.
- The lower-case name was loaded before any listing, so with `Mixed` and `mixed` in a catalog, a statement on `"Mixed"` changed `mixed`. Every resolution now lists each namespace level and the tables first; that cost is not measured.
  Where listing is forbidden, the lower-case name is loaded. The catalog interface gets names in lower case, so that ambiguity is not detected there.
- The text of a 403 response could quote the bearer token. It is now omitted, like that of a 401 response.

## What is left

1. **Measure.** Nothing has been timed. Compare the nightly job on Iceberg and Delta, and plan 200,000 files on a master of 512 MB through SQL. A query loads each table twice, and a write several times.
   `SinkPlacer` distributes rows only by plain partition columns, so under a transform each task writes a file per partition.
2. **Run more seeds,** add `MERGE` and equality deletes to the fuzzer's writes, and run Unity Catalog. For a new table with vended credentials, a worker stages the creation again with the same location, which only the test catalog is known to accept.
3. **Stream sinks.** `SinkContract` passes with appends and upserts, and a rollback stops a stream. `ScriptPlanner.rejectExternalSinks` refuses them until these parts exist:
   - `IcebergLogWriter.expireHistory`, by count as well as age. Stage it with `deleteWith`, and delete only after the catalog's answer. A day of commits every 5 s makes 12 MB of metadata.
   - A default checkpoint interval of 30 s in `StreamPlanner`, and an Iceberg sink in the history check.
   - Compaction, which `IcebergFormat.createAmbiguityFilter` turns off. `SnapshotStager` cannot add a new file together with a vector, `forEachCachedFile` is empty, and version 3 must copy `_row_id`. `OPTIMIZE` needs the same.
   - File statistics in `IcebergCodec.canMatch`. An upsert now reads the keys of every file in its partitions.
4. **Stream sources** need the schema id in `SourceVersion`. After a rename without a later snapshot, `TableStreamReader` would read NULL.
5. **`INSERT OVERWRITE` under transforms** needs partition keys from `FileCodec` in `ReplacedFiles` and `OverwrittenScans`.
6. Writes of `uuid` and `fixed` need fixed-length output in the Parquet writer. A Puffin footer names its data file by the resolved URI, which differs from the manifest's path for `s3a://` and `file:/`. Readers use the manifest.
7. A request that gets status 409 leaves its manifests as orphan files. A 403 from S3 does not renew vended credentials early.
