# Fixes by release, up to 0.5.0

This is the complete record of each fix, refusal and upgrade step at the time of its release. The [changelog](../CHANGELOG.md) has what a user must do. Links lead to today's manual,
whose sections may have changed.

## 0.5.0 (f8fc715c)

This release fixes bugs. Each entry describes the former fault, and what to check if you used an earlier release.
The upgrade from e39a200f can be [rolling](rolling-upgrades.md). The protocol version is 7, and some fixes apply only once it is active, among them the corrected Debezium, Avro and Protobuf values and Trino functions of batch jobs. A stream job or materialized view that takes the new meaning of a change cannot continue after a downgrade.

The master log keeps format 5. These stored formats are written only once version 7 is active, after which there is no downgrade:

- [Packs of request ids](../docs/masters.md#the-archive-of-request-ids), and further Bloom filters of those ids in the masters' snapshots.
- Encrypted stream checkpoints in the master log, with their key in `STORAGE/checkpoint-keys/`.
- Log records of users' latest tokens, of the input columns of earlier views, and of jobs that may have a lost commit.
- Stream state for pending Debezium rows, for pages of a temporal join's versions, and for rows that are held until a Delta version is complete.

### Queries and connectors

- Batch results could have the wrong strings, or fail, if a Parquet string column with few distinct values passed through a shuffle, a sort, a window, a deduplication or a `MERGE`. **Compute such results of e39a200f again.**
- On MinIO, a scan could omit files of a large directory, also after a restart of MinIO. Compute such results again. A flat directory, or one of many small subdirectories, is now listed sequentially.
- A filtered query of a Delta table could omit rows because of the inexact statistics of delta-rs. Compute such results again.
- A repeated query could return an earlier `CURRENT_TIMESTAMP`.
- A scan of over 8,192 files could take a column's values from a column whose name differs in letter case. Compute such results again.
- A declared partition column was NULL if its directory was part of the table's `path`, so daily overwrites replaced each other. Load such days again. **Upgrade step:** that directory's value now also replaces a field of that name in the records. A stream job that reads such a column stops until you accept `path-partition-values`. To read the field, remove the column from the source's `PARTITIONED BY`.
- A keyed load took its key although it had found no files, or an unfinished copy. It is now refused. A CSV file that needs an unset option now fails the job instead of becoming dead letters. Check keyed loads that wrote no rows.
- A scan counted the backup copies that editors and tools leave beside a file. **Upgrade step:** a scan that finds [such a name](../docs/connectors.md#which-files-are-read) is refused; remove or rename the file.
- A record of another Protobuf message of the same file was read as the declared message, and some Avro and Protobuf values were converted wrongly. Compare such jobs with their sources. An integer that a floating-point column cannot hold exactly is now malformed. **Upgrade step:** a stream job that reads `avro`, `avro-confluent` or `protobuf` stops until it is resumed with the change `avro-protobuf-values`.
- A bounded Kafka read could return a part of a transaction with only a warning. **Upgrade step:** `scan.bounded.on-partial-transaction` now defaults to `fail`, and also covers fixed end offsets. Set it to `warn` to read as before. The resume of an unchanged script needs that only with `group-offsets` or `latest-offset`.
- An empty or silent partition became idle after 60 s by default, so its later events were late. **Upgrade step:** from a job's next resume, such a partition holds windows open. Set `table.exec.source.idle-timeout` to close them without it.
- A stream job continued on a PostgreSQL sink whose rows had been restored or changed by others, and rejected valid upserts that exchanged unique values. Look for such dead letters. **Upgrade step:** any outside change now stops the job; set `sink.outside-changes` = `allow` for a table that others write.
- A rank or a `LIMIT` over a joined table that had changed kept outdated rows. Such a stream job now stops.
- After the storage had moved, queries could see a part of a checkpoint, and `VACUUM` could delete files that a view had yet to read. **Upgrade step:** [keep the link](../docs/masters.md#storage-identity) at the former path until all jobs are stopped.
- After a PostgreSQL database was restored into a new server, a query through a view could see a part of a checkpoint.
- A sort or a Parquet scan of long strings could exhaust a worker's heap.
- A Kafka broker that had lost its controller could hide a new topic of a `topic-pattern`, or an added partition. Compare the jobs that ran during such a fault with their topics. Nodes now ask up to five brokers, and need the responses of a majority.
- Another order, letter case, type or decimal scale of a Kafka sink's key columns, or a resume that renamed one, gave one row two record keys. It is now refused. Write such a topic again.
- A bounded Kafka read that started inside a transaction returned a part of it. **Upgrade step:** `scan.bounded.on-partial-transaction` also covers a start after the earliest offsets, so set it to `warn` to read a transactional topic from a timestamp or from given offsets.
- A Protobuf record of another `.proto` file is detected with the new option `protobuf.url`. Without it, a record with Confluent's header is malformed if a field that the job does not read has another wire type than in the descriptor file. **Upgrade step:** a job fails at a header that can name two nested messages after a map field, until `protobuf.indexes-count-map-entries` is set.
- A keyed load took its key without rows if a condition selected a partition without files, or if it joined another table of files. It is now refused while any of its scans selects no file. **Upgrade step:** set `'scan.on-missing-files' = 'ignore'` on a table whose files are optional.
- A monitored directory counted the output of `tail`, or a copy with edited first records, again under another path. It now stops at a file that ends with the last 16 records of a known one, for which it decodes a new compressed file twice. **Upgrade step:** set `source.on-repeated-text` to `read` if files may end alike.
- A monitored file of up to 64 MiB that was edited in place stops the job before its appended lines count. An upgrade from f316c2a no longer reads files again that share their first KiB.
- A second stream job could write another job's PostgreSQL table if its role could not read the marker, and the table was a partition or had been moved and restored. **Upgrade step:** a new job on such a table needs `'sink.last-applied-commit' = '0'`.
- An exhausted PostgreSQL sequence fails a stream job instead of sending every valid row to the dead-letter table.
- A monitored directory continues a restored file that has grown, and no longer stops at a log whose last line equals the first line of another file. A job that follows a Delta table continues when a ROW column gains a field.
- A batch job can omit a PostgreSQL column with a default that it declares `NOT NULL`, and a Delta integer column with a fractional `DEFAULT`. It can correct a stream's PostgreSQL table under other column types. An append or an upsert to a Delta table can omit the fields that another engine has added to a ROW, also in a key, an ARRAY or a MAP.
- The values of a dropped Delta column or field stayed in the data files. `VACUUM RETAIN 0 HOURS` now rewrites those files, which can be the whole table. Run it again after the upgrade to erase them. While a worker of e39a200f remains, it can also rewrite files without such a column.
- A scan of a partition or the parent of a Spark stream's output read its uncommitted files. Compute such results again. **Upgrade step:** a batch scan is now refused at such a file, and a monitored directory stops if no commit follows. If only the stream writes that output, set [`'scan.on-uncommitted-files' = 'skip'`](../docs/connectors.md#output-of-a-spark-stream).
- A bounded read of a compacted topic from `earliest-offset` or a `timestamp` was refused with `OFFSET_OUT_OF_RANGE` if retention deleted records ahead of its copy. It is now planned again.
- The copy of a bounded compacted topic could keep a row whose tombstone expired during the copy. It is now verified whatever the topic's `delete.retention.ms`, which reads its compacted part twice.
- A paused Kafka broker could stall a stream reader or a query for minutes, although Kafka had fenced it.
- A job that had first seen a log as `a.json.1` stopped when a rotation compressed it to `a.json.2.gz`, or counted it again with `source.on-repeated-text` = `read`.
- A Kafka sink also refuses another date or timestamp type for a key column, VARBINARY in place of VARCHAR, and other fields in a nested key. Write a topic again if it has such keys.
- A keyed load took its key without rows if `LIKE`, a cast, a function or one of several uses of a view, also of one with a union, a join or an aggregation, selected a missing partition or file name, or if its pattern missed `a.csv.part`. It is now refused. **Upgrade step:** `scan.on-missing-files` = `ignore` allows such a condition to select no file. Set it on a table of a union that lacks the selected day, such as an archive.
- A keyed load took its key without rows if a scalar subquery, `IN` or a filter above a window selected a missing partition or file, or if its files had 0 bytes. It now fails. **Upgrade step:** set `scan.on-missing-files` = `ignore` if a load may find no new file, or only empty ones, or if such a subquery, as of holidays, may match no file.
- With `batch.dead-letter-table`, the records of a JSON file in another encoding became dead letters. The job now fails. **Upgrade step:** set `encoding`, to `UTF-8` if such records are malformed.

### Stream jobs and their edits

- A job with unpublished rows could not be resumed after its Delta sink had lost an unwritten column, or had got another property or `CHECK` constraint. The resume now checks those rows against the table, and publishes them.
- A running stream job in Trino's dialect kept a constant that e39a200f had computed with a function that has changed. **Upgrade step:** such a job stops until you accept `trino-decimal-casts` or `trino-two-digit-years` if it has [a constant of that kind](../docs/upgrading.md#limits).
- After a downgrade, a leader of e39a200f resumed a job of this release with the former meaning of a function or format. It now fails to resume, edit or refresh such a job; upgrade again, or rebuild the job.
- An edit that reordered or added reads of one bounded table in unions with a stream exchanged the statements' open totals, wrote the history to a kept sink again, or omitted it. Reads now match by their sinks and filters, and an ambiguous edit is refused. Compute the sinks of a job again if it had such an edit while it read one history several times.
- If a job ended before its first checkpoint, its resume skipped events of a topic that it had added with `latest-offset` or `group-offsets`, and read a later version of a history. Compare the sinks of such a job with a batch run.
- A topic that an edit added to a table's list or pattern was read from its beginning. It now starts at `scan.startup.mode`. Totals of such a job can include earlier records.
- An edit could combine aggregates that began at different edits, as in `SUM(fee) / COUNT(*)`, replace an older total by a newer one, or overwrite backfilled values in a keyed table. These edits are refused now. Existing columns of that kind keep running; compute them again in a new job. A `--resume` of an edited script needs the `--allow-...` flags whenever an earlier edit has added an aggregate.
- A dead-letter table can be added while a history or a Delta version is partly read.
- A resume accepted another `METADATA FROM` in a key or an aggregate, and `REFRESH` kept a view's state after that change or after two inputs exchanged their names. Rebuild such jobs, and run `REFRESH ... FULL` for such views.
- A stream job kept reading the former table after `RENAME`, `DROP` and `CREATE`, or another location gave an input's name to another table, and dropped events without a match. It now fails with `INPUT_CHANGED` before its next checkpoint, and a resume reads the new table. **Upgrade step:** a running job whose input was swapped earlier fails at once; resume it, and compare its sinks with a batch run.
- The first resume of a job of 6661d097 or earlier joined later events with a changed bounded table, without a message. **Upgrade step:** unless the table has the same files, that resume needs `-D stream.resume.accept-changes=unrecorded-table-rows` or `stream.resume.reload-tables`.
- After a sink was deleted, no resume continued the job's other totals. After `keelson job resolve`, a resume with `--allow-dropped-state` now removes that sink.
- An unchanged stream script now resumes after its sink has got a column, after a joined PostgreSQL column of a catalog table has changed its type, and if it has `DROP`, `RENAME` or `CREATE SCHEMA`. `COMMENT ON` and a key rotation no longer make a script count as edited.
- `jobs.max-history` no longer expires the job whose retained table a failed resume still needs.
- The resume that accepts `concat-arrays` is no longer refused, a job of f316c2a resumes with other values of its tuning options, and `UNACCEPTED_CHANGE` names f316c2a for such a job.
- Replacing a joined catalog view of bounded tables also fails the job. A job that e39a200f has planned gets this check at its next resume.
- A rotation of `encryption.key` made an unchanged stream script over catalog views, Kafka tables or PostgreSQL tables count as edited, so its resume could be refused. **Upgrade step:** resume a job of e39a200f once before the next rotation.
- After a restore of the masters, each new stream job and each `REFRESH` caused thousands of storage listings.
- The error for a sink that is ahead of the master log advised a restore of the table, which removed rows without letting the job resume. It now advises a new job on an empty table.
- An edit can add a sink or a dead-letter table that an earlier edit has removed, remove the only sink of final rows, and add a column in the `CREATE TABLE` of a catalog sink.
- After a topic of a `topic-pattern` was deleted, a job closed no further window. **Upgrade step:** a deleted topic is now lost input, also for a job without event time. Such a job fails, and continues with `'scan.on-data-loss' = 'skip'` and a dead-letter table.
- For a Kafka position of f316c2a or 272d3c3b, compaction could remove unread records without an error. **Upgrade step:** such a job now fails at any removed record, and continues with `scan.on-data-loss`.
- A stream job whose `topic-pattern` matched a sink that it fed, or the dead-letter topic, duplicated events. It is now refused, also as a resume. **Upgrade step:** such a running job fails under the upgraded leader; resume it with a narrower pattern, and write the topic again.
- A query that an edit added got no history if the same edit removed another read of that table, or if it shared a view's read with a kept query. The first now reads the history, and the second is refused. Rebuild such sinks.
- A second edit could move an aggregation that an earlier edit had added onto a table with totals, and overwrote them. **Upgrade step:** no aggregation of a job that e39a200f has resumed can move to a keyed table that has values in its columns.
- After the columns of a table without declared columns had moved, the resume of an unchanged script exchanged values of a positional `INSERT` or of `*`. It now keeps the former columns by name. An edited script needs a column list for such a sink. Check the sinks of jobs that were resumed after such a migration.
- A resume of the same text no longer repeats `DROP`, `RENAME`, `GRANT`, `REVOKE` or `COMMENT`, also after a catalog entry that it uses has changed. A repeated `DROP TABLE IF EXISTS` removed a table that was created since.
- A resume can replace the only topic of a table, unless that is a changelog.
- A stream job dropped the events of a script that also swapped its joined table. Its checkpoints now wait while such a script commits.
- A stream job no longer fails when a joined PostgreSQL or Delta table loses a column that it does not read.

### Materialized views

- A `REFRESH` after a key rotation, or the replacement of an input view, filled a materialized view again from a topic or a monitored directory that no longer had the old records, and lost its totals. A rotation now keeps the state. Any other fill of such a view is refused, or fails the view's job, until `REFRESH ... FULL`. Compare views that were filled again with your records. **Upgrade step:** refresh each view once before you delete `previous-encryption.keys`; after changing an input of a view over a topic or a directory, or after `IMPORT CATALOG`, run `REFRESH ... FULL`.
- A view over a topic with `group-offsets` or `latest-offset` was filled again from the current offsets. Later fills now start where the first one did. **Upgrade step:** `FULL` is refused for such a view of e39a200f; give its table a fixed `scan.startup.mode`, or use `CREATE OR REPLACE`.
- The maintenance of a view ended silently if its dead-letter table was unqualified, local or added by a `REFRESH`, or if a `REFRESH` was cancelled. A view with a dead-letter table could not be filled again, and kept a replaced input view's formula. These work now, a local dead-letter table is refused, and a `FAILED` job shows why the leader cannot maintain a view. Views whose last `REFRESH` was cancelled or stopped are maintained again after the upgrade.
- A view could go backward when `FULL` or `OR REPLACE` switched its table. The view is now not maintained while its new table is filled.
- A view kept the former formula if its script replaced an input view after it. Run `REFRESH ... FULL` for such views.
- `keelson run`, `sql` and `job wait` exited with 0 after the fill or refresh of a view was stopped. That job is now `STOPPED` with an error, and they exit with 1.
- These were refused: `DROP` and `OR REPLACE` of a view during its full refresh; a `REFRESH` after the rows of an append-only view became updatable; and corrections and maintenance of an ended stream job's table after a key rotation.
- A materialized view or a stream job over several Delta tables could show a script's commit in only one of them. It now shows all or none, once protocol version 7 is active. Such a job polls its tables at every barrier, whatever their `source.monitor-interval`.
- The error `UNACCEPTED_CHANGE` of a materialized view advised `--resume`, which is refused. It now names the `REFRESH`. **Upgrade step:** a materialized view of a `debezium-json` table keeps its rows, and is not maintained or refreshed until `keelson sql -c 'REFRESH MATERIALIZED VIEW v' -D stream.resume.accept-changes=debezium-changes`, or `REFRESH ... FULL`.
- A view counted rows twice, and then went backward, if a script moved them out of an input and replaced that input. A `CREATE` or `REFRESH` whose input table is replaced meanwhile now fails with `INPUT_CHANGED`.
- A view or a stream job over several sinks of a job showed the part of a checkpoint that this job had published before it failed. It now keeps its rows until that job is resumed or resolved.
- A view or a job that follows a Delta table failed if an expression such as `SUM(a) / SUM(b)`, a scalar subquery or an overflowing `SUM` failed only on a part of a large version. With protocol version 7, new and resumed jobs hold those rows until the version is complete, which needs more state.
- The error of a materialized view's sink advised `--resume`. It now names the `REFRESH`.
- A view keeps its state when an input gets another polling interval, retention or broker address.
- A view kept its state after its input had got another order or encoding of the Avro columns of a value or a key without a schema. Run `REFRESH ... FULL` for such views. That edit, and a `PARTITIONED BY` for a directory in the table's `path`, now count as another format.

### Changelogs and temporal joins

- A Debezium insertion that waited for the deletion of its key was dropped, silently or as a dead letter, or failed every job on the topic. PostgreSQL's changes are now ordered by their commits. Compare the sinks of running Debezium jobs with a batch job, and start a new job if they differ. The state grows by 16 to 41 bytes per key. **Upgrade step:** a stream job that reads or joins a `debezium-json` table stops until it is resumed with the change `debezium-changes` in `stream.resume.accept-changes`.
- A blocking snapshot of Debezium was dropped on a quiet database, or failed every job after a crash or a concurrent update, and the snapshot of a restored database was dropped silently. A later snapshot now applies. A reset of the database's log now fails the job also if it has a dead-letter table; start a new job on a new topic.
- A join with a refreshed table dropped an event, or missed a row, if the event's key already had another row. Unless the join equates a declared primary key of the table, every event is now joined with the table's current rows, so each barrier with events checks the table's version. Declare the primary key to avoid that. Recompute the output of such joins.
- A temporal join treated a key as deleted if one transaction deleted it and inserted it with `now()`, ignored deletions if the version time was a computed column with a default, and stopped waiting for a producer that was down once a future-dated version came due. Compare the published rows with a batch job. A job whose version time has such a default needs a new job. **Upgrade step:** a stream job with a temporal join stops until it is resumed with the change `temporal-join-deletions`.
- A Debezium decimal, date, time or timestamp that is declared as VARCHAR now gives its text instead of Base64 or a count, and arrays of such values are decoded by their schema. Batch jobs give the text once protocol version 7 is active. **Upgrade step:** with `binary.handling.mode` = `hex` or `base64`, set `debezium-json.binary-handling-mode`.
- A Debezium table gave wrong rows with `REPLICA IDENTITY USING INDEX`, a generated column, a deferrable primary key, or a large array that an update left unchanged. An unchanged `bytea[]` now keeps its value, and the other cases fail the job where the events reveal them. **Upgrade step:** check the required settings in docs/changelogs.md. A job also fails if a column that it reads is dropped, or if an update without `REPLICA IDENTITY FULL` sets an array such as `float8[]` to NULL; set `debezium-json.ambiguous-changes` = `apply` to accept such changes.
- If compaction ran during a stream job's first read of a changelog, the job could keep a deleted row or remove a live one. It now fails. **Upgrade step:** a job on a compacted changelog needs the DESCRIBE_CONFIGS permission, and should finish its first read before the upgrade; otherwise it fails at the next removed offset.
- A producer's repeated batch that started with a Debezium tombstone failed a temporal join, and another producer's record before a tombstone could fail any changelog job.
- A temporal join that waited for its versions for a long time exhausted the heap, also after a resume.
- The changes that Debezium streams after a blocking snapshot no longer move a stream job's result backward, unless Debezium pauses for 10 s. A change that commits while such a snapshot starts is published up to 10 s after that backlog.
- After partitions are added to a Debezium topic, a stream job fails instead of keeping an outdated large value.
- A batch job could take an omitted Debezium value from an outdated row after a key had moved between partitions twice. It now fails, as a stream job does.
- Many retained versions of one key of a temporal join could exhaust a worker's heap.
- A broker's outage or a stream job's backlog does not end its wait for the Debezium changes that precede a blocking snapshot.
- After a Debezium change had become a dead letter, its key's next update could get an outdated large value. That update is now a dead letter too. Compare the keys of earlier dead letters with the database.
- A Debezium `TRUNCATE` became a dead letter, and its rows stayed in the results. It now fails the job. Search the dead letters for `"op":"t"`. **Upgrade step:** to keep such rows, set `scan.on-data-loss` = `skip`.

### Catalog and Delta tables

- A script that copied a table, dropped it and renamed the copy lost the rows of inserts that succeeded while it was planned. It is now planned again, or fails with `SINK_CONFLICT`. The lost rows are in the dropped directory until its retention ends.
- `RESTORE` or `DROP COLUMN` in a script that also reads the table, for example to copy it, removed values that a concurrent writer had committed. It now fails with `SINK_CONFLICT`.
- A catalog table lost its declared partitioning, key and constraints if another writer created its directory first, or if its directory was deleted, so `INSERT OVERWRITE` of one day erased the table and an upsert appended. Such writes are now refused. **Upgrade step:** compare `DESCRIBE` of your external Delta tables with their declarations, and load a table that lacks its clauses again. After deleting a table's directory, drop its entry too.
- After `CREATE TABLE ... AS SELECT * FROM view`, later statements of the script could read that view without an earlier write to its table. They are now refused; compute the results of such scripts again.
- After a table got or reordered columns, a stored view with `*`, `NATURAL JOIN`, a union or a correlated name could return other columns or rows. A view now keeps the columns that its inputs had at its creation, and an existing view those that they have when the new protocol version becomes active. **Upgrade step:** change no input of a view until then. Replace a view whose input has changed earlier, which counts as a change for the stream jobs and materialized views that read it.
- A Delta stream or materialized view read NULL or another field after another engine renamed a nested field. It now fails; start such jobs again from the table.
- The manual's substitute for `RESTORE`, `INSERT OVERWRITE ... FOR VERSION AS OF`, kept the partitions that the version lacked, which doubled rows. It now fails in that case. Use `INSERT INTO t REPLACE WHERE TRUE SELECT * FROM t FOR VERSION AS OF n`, which also works with a primary key, and check the tables that you restored the earlier way.
- A retention that `ALTER TABLE ... SET` had extended had no effect on a catalog table with the option `vacuum.retention` or `log.retention`, or on a `DROP TABLE` in the same script. It now applies, also to existing tables. **Upgrade step:** to keep such an option below the table's property on purpose, declare the entry again.
- `CREATE OR REPLACE TABLE` without options turned an external table's name into a managed table, and left the external rows unchanged. It is now refused. **Upgrade step:** repeat the options, or run `DROP TABLE` first; `SHOW CREATE TABLE` gives a `-- Location` for a name that has become managed.
- `SHOW CREATE TABLE` gave the properties from before `ALTER TABLE ... SET` or `RESET`.
- No materialized view or stream job could follow a Delta table with a `ROW` column.
- `VACUUM ... RETAIN 0 HOURS` could succeed while an erased row remained in the output of a concurrent `OPTIMIZE`, or in a change file whose commit had left the log. It now fails with `SINK_CONFLICT` in the first case, and log cleanup deletes a commit's change files. Repeat the `VACUUM` of earlier erasures, 7 days after the upgrade for a table with a change data feed.
- `RESTORE` lowered the high-water mark of an identity column, so Spark issued values twice, and kept later clustering columns. Check the identity values of restored tables.
- Decimal arithmetic of more than 38 digits in Spark's generated columns and constraints, and `RLIKE` with a POSIX class, gave other results than in Spark, which then refused to change those files, or failed the insertion. Results are now rounded as in Spark. Keelson no longer adds rows to a table with such a pattern, or with a product that it cannot compute exactly, such as that of two `DECIMAL(38, 20)`. Compute such generated columns again in Spark.
- The log of a table that a stream job created was deleted after one day, so a slower transaction of another engine could succeed without effect. The default is now Delta's 30 days, also for existing tables. **Upgrade step:** at one commit per second that is 2.6 million log files; set `log.retention` or `delta.logRetentionDuration` for a table or materialized view that only Keelson writes.
- A Delta partition value of an instant without a time zone was read as UTC, which is wrong if its writer used another zone. A job that depends on such a value of another engine's file now fails, as does an upsert that omits the column and replaces such a row. **Upgrade step:** add `'partition.on-missing-time-zone' = 'utc'` to such tables, which include those that delta-rs partitions by a timestamp, once all nodes are upgraded, and resume their stream jobs with it.
- A stream job that ended during a compaction could leave a file with copies of rows, which `VACUUM ... RETAIN 0 HOURS` kept for 7 days.
- A swap by two renames in one script, which copies a table and gives its name to the copy, left concurrent inserts in the former table. It now conflicts with that table's writers, as a `DROP` does.
- A view could read another column after a replaced input view had given a numbered name, such as the `id0` of a join, to that column. The read now fails until the view is replaced.
- A script that copies and drops an external table no longer omits a write that starts and ends during its submission.
- Another engine's Delta partition times without a zone still need `partition.on-missing-time-zone` after Keelson has rewritten their files. Upserts, the compactions of stream jobs and the change data feed turned them into UTC; check such tables if their writer used another zone. **Upgrade step:** such a partition that f316c2a wrote also needs the option if e39a200f has corrected, optimized or vacuumed it. A job or a view that follows a Delta table fails at a compaction that ignores deletion vectors, as that of delta-rs 1.5 does.
- `VACUUM` deletes the expired log, so with `'log.retention' = '0 s'` it also erases the statistics of deleted rows.

### Clients and deployment

- In Trino's dialect, the source of a `MERGE`, `WITH RECURSIVE`, `max_by`, `min_by`, and `lag` or `lead` with a default lost a value's time zone, its precision or its being JSON. A `MERGE` could delete or store the wrong day. Check the tables that such a `MERGE` has changed, and compute such queries again.
- In Trino's dialect, a `RANGE` frame in months or years over a `timestamp with time zone` outside UTC had wrong rows. It is now refused; order by `CAST(key AS timestamp(6))`, and compute it again.
- In Trino's dialect, the aggregates of a group now see its rows in one order. Before, `map(array_agg(k), array_agg(v))` paired values of different rows, and several `max_by` or `any_value` calls could mix rows. Compute such results again. **Upgrade step:** a running stream job or materialized view with two such calls keeps its plan; rebuild the job, or run `REFRESH MATERIALIZED VIEW ... FULL`.
- In Trino's dialect, `yy` in `parse_datetime` is a year from 80 years before the submission to 19 years after it, instead of 1970 to 2069. Compute dates with the years 47 to 69 again. A running stream job keeps its plan until it is resumed, which can need the change `trino-two-digit-years`.
- In Trino's dialect, `VALUES ROW(ROW(...))`, `format('%x', -1)`, `try(from_unixtime(...))` beyond the year 33658, a simple `CASE` that mixes `real` and `double`, and `\b` next to `²` have Trino's value. `FROM p ANTI JOIN q` is refused; write `LEFT ANTI JOIN`. **Upgrade step:** a stream job in that dialect with `\b`, `\B` or a pattern that is no literal stops until you accept `trino-word-boundaries`.
- A write that a Trino client had cancelled could start afterwards and commit, after a paused leader or a repeated request. Status 204 is now final, and a cancellation that comes too late gets status 409. Check for duplicates if you entered a cancelled write again.
- `${sql.schema}` or another session option in a string or parameter of a Trino client was replaced by the option's value. Check stored texts that had such a placeholder.
- With `batch_dead_letter_table`, an update count included the dead letters, and a query wrote them inside a transaction. Such a query is now refused in a transaction.
- With the extra credential `token`, the later URIs of a Trino statement needed no credential. They now need a cookie from the first response, or the token. **Upgrade step:** a proxy must pass cookies, and a client other than JDBC, the CLI and Python must keep cookies or repeat the token. The check starts once the new protocol version is active.
- In the shell after `USE`, the first `INSERT` after `CREATE OR REPLACE TABLE` of an external table appended instead of replacing. Check such tables for old rows. **Upgrade step:** to change only the entry of such a table, use `keelson sql -c`.
- In the shell, `SET 'sql.dialect'`, or the `DROP` or replacement of a local name, could change the rows of a local view. The shell now keeps the view's meaning, or refuses the statement.
- The shell no longer exits after `CREATE TABLE ... AS` of a managed table, creates materialized views after a `SET` of the checkpoint interval, and accepts an alias with the name of an invalid view.
- Trino's clients can use `REPLACE WHERE`, `INSERT OVERWRITE ... PARTITION` and an integer parameter as the offset of `lag`. In their dialect, the information schema and JDBC list a materialized view as a table; `system.metadata.materialized_views` tells them apart.
- `CREATE MATERIALIZED VIEW IF NOT EXISTS` with a stream job's option no longer fails when the view exists.
- With TLS, a follower forwards the requests of Trino's clients and of the web UI although the certificate has only a load balancer's name. Before, they ended with status 503.
- The `helm upgrade` that sets `workers.maxCount` no longer terminates all workers but one.
- `helm upgrade` is refused if it would replace a master that the quorum needs because another is not ready. `masters.allowQuorumLoss` overrides that.
- In Trino's dialect, a decimal's conversion to `double` or `real`, `element_at` and a subscript with a NaN key, and `WHERE x IN (subquery)` with NaN have Trino's value. Elsewhere, an `IN` that finds a NaN fails, because Trino's result depends on its plan. **Upgrade step:** to resume a stream job or refresh a materialized view in that dialect that converts a decimal of 16 to 18 digits to `double`, or of 8 to 18 to `real`, accept `trino-decimal-casts`.
- In Trino's dialect, `RESTORE ... TO TIMESTAMP AS OF` read a local time as UTC instead of in the session's zone, and the computed columns of a catalog table had Keelson's dialect. **Upgrade step:** such a column keeps its meaning until you declare its table again.
- In Trino's dialect, a map with a NaN key `IS DISTINCT FROM` every map, as in Trino.
- A load key was ignored if `EXECUTE IMMEDIATE` took its `SET` from a variable. Check such loads for repeated rows.
- A Trino client's cancellation of a committed `EXPLAIN ANALYZE` of a write, or of a finished query with a dead-letter table, got status 204. It now gets 409.

### Grants and the web UI

- A user's stream job could read a table without a grant: a materialized view kept following a dropped external input, a resume kept the rows of a joined table that had moved to a closed schema, and a script could drop its own input. The view's job now fails until its input is readable again, and the resume and the script are refused. Check the tables that such jobs wrote. **Upgrade step:** cancel running jobs of named users whose scripts drop their own inputs.
- The role `keelson-viewer` read values of any table in other users' errors, logs and search matches. It now gets their error codes and figures, but no messages. The shared viewer token still reads all messages.
- Results, including a view's text after `SHOW CREATE VIEW`, were unencrypted in the master log. They are now encrypted. Earlier copies stay until the log is compacted and their jobs leave the history; change any secret in a view's text.
- Every submitter could use every resource group and weight. **Upgrade step:** list in `groups.NAME.roles` the roles of the named users who use each group other than `default`; otherwise their submissions and resumes get `ACCESS_DENIED`. e39a200f does not know this option. `jobs.max-weight` and `groups.NAME.max-weight` limit their `job.weight`.
- A user can create a materialized view over a published one that reads a closed one, and a stream job continues when a schema that its tables have left is dropped. A job of e39a200f needs a resume for the latter.
- A job's log names a dropped table whose name the script reuses, and describes a rename as `rename table a to b` instead of a drop and a creation.
- Every master fetches the identity provider's keys at its start and keeps them current, so a new leader accepts JWTs during the provider's outage.
- The web UI's editor ran a script twice on a double click, so check tables that were written from it for duplicates. It also kept a user's script and result for the next user after a token's expiry.
- The web UI shows gaps in charts during an outage, reports an unconfirmed cancellation, and stays usable after a syntax error or an unreadable result. In it and in the API, an ended job has no rate or running tasks, a deleted job is not listed, stages count result rows, the search finds the group `default`, and `countsByState` covers only the jobs that the caller can list.
- A stream job or a materialized view kept a role that its user had lost. It now fails once a [later token](../docs/users.md#removed-roles) of that user lacks a role that it needs. **Upgrade step:** if the identity provider gives some clients tokens with fewer roles, set `jwt.partial-roles` on the masters.
- Stream checkpoints in the master log could hold cell values in plain text. Those written from protocol version 7 on are encrypted. Copy `STORAGE/checkpoint-keys/` with the rest of the storage.

### Masters and scheduling

- The history of jobs that write wide tables could exhaust the heap of all masters, also after a restart. Such a history now loads, and the [history is bounded in bytes](../docs/masters.md#the-size-of-the-history): large jobs leave it before `jobs.max-history` is reached, and a write gets status 429 while the jobs of the last two minutes fill a twelfth of the leader's heap.
- A query with deeply nested calls and types disconnected every worker in a loop, and a view with an array of 49 levels made `SHOW TABLES` and the information schema fail. Such queries now run, and a type with more than 46 levels is refused.
- Masters whose votes took over 1.3 s elected no leader, and neither did two live masters of three if one had no log entry yet. A new master stopped if the leader paused while it joined.
- A delayed REST request without the `Keelson-Generation` header could create its job after a retry had been refused, so a rerun committed twice. **Upgrade step:** a REST client without that header now gets status 412 if it repeats a request id that was refused, also with status 429, or whose planning a stopping leader of e39a200f has cancelled. Use a new id, or send the header of the last response.
- A request that had got the running job of its load key created a second job when it was repeated after that job's cancellation or failure. It now always gets the same job.
- Load keys now outlive the masters' log, and `IMPORT CATALOG` makes the old cluster's keys apply. A repeated load used to commit again after that recovery. A cluster that has only run e39a200f has stored only the keys of jobs that had left its history.
- After a recovery from an older copy of the master log, a batch job that had committed could end as `FAILED` with visible output. Its tables are now probed first, and it is `ABANDONED` if one may hold its commit.
- After a recovery from one master's log, the leader could delete the files of the last decisions that this log had missed. It now deletes nothing until you [accept the log](../docs/masters.md#garbage).
- A task that crashed its workers did not fail its job while the other workers ran long tasks, and crashed more workers across failovers.
- A worker whose disk refused an overwrite did not register with a new leader.
- The buffers of many materialized views on one worker could fill its heap. They now shrink with the count of its stream tasks.
- A batch job that failed or was cancelled after its last task showed a progress of 100%. It now shows at most 99%.
- While a sink was down, a stream job's status kept its last rate and an empty backlog. After a start or a failover, the rate could be several times too high. A checkpoint that waited for a change of the catalog was said to wait for the master log.
- A job that wrote two PostgreSQL databases could publish only to the first if another job changed a table that a trigger reads, or that a foreign key added since the submission references. Such jobs now [wait](../docs/postgresql.md) for the commit.
- Five worker crashes within one long checkpoint interval failed a healthy stream job. After two crashes a job now takes its next checkpoints within seconds.
- While workers crashed several times per second, a new batch job could fail with `WORKER_CRASHED` by chance.
- Hundreds of concurrent queries that each planned in a second, or 150 concurrent large statements of Trino clients, ended the leader with `OutOfMemoryError`. They now wait.
- A Trino query kept planning after its client had cancelled it.
- A series of short jobs that wrote two tables made the cluster refuse queries of both.
- Concurrent batch inserts into one Kafka topic were refused with "There is a newer producer". A missing permission for the transactional id now fails a batch job before its commit, instead of at its submission.
- After `job delete`, the tables of a stream job could not be read together if an earlier job of its chain had ended during an outage.
- A query could find a script's rows while its new table or view was "not found". It now waits for that job.
- A drain could finish before a nondeterministic stage's last output was copied, or while the worker copied an input table, and that work was repeated.
- A resource group could exceed its `max-percent` after a worker's pause, starved its later jobs, and stopped while one of its workers was silent.
- `node replace` never returned, and blocked later replacements, if the new master died while it joined. It now fails after 20 s.
- The CLI and the Java client did not retry through a failover once a request was 20 s old.
- A load key was ignored if its option name contained a variable and followed a comment, so the load could commit twice.
- After the restore of a backup, a load key from after the backup committed again to a table that was not restored. Tables now [record the key](../docs/loading.md#load-keys), and such a job fails. Loads that e39a200f has published are not recorded.
- A leader that alone could not reach the storage kept leading, and the cluster refused all work. It now resigns. Each master of a group reads one small object per second for that.
- If the recovery of one job threw an internal error, every new leader resigned. Only that job now fails.
- After a rotation of `encryption.key` beside a running job, a master without `previous-encryption.keys` failed that job. It now stops, and names the file.
- The records of large batch jobs could double a master's heap and disk. They now have [their own allowance](../docs/masters.md#the-size-of-the-history), which keeps about 160 runs of a 30-stage job. **Upgrade step:** raise `jobs.max-history` to keep more.
- Five worker crashes without progress failed a stream job, also when they were under a tenth of the workers. The [limit](../docs/streaming.md) now rises if chance can explain them. Ten losses in different stages no longer fail a batch job with nondeterministic stages.
- The status listed a stopped or restarted master as `ALIVE` for 2 s, and a worker that had exited after its drain as `SUSPECT` for 5 s.
- After a recovery from one master's log, a load that had been cancelled could commit beside its retry. It now fails.
- The storage grew by a file per writing job. Request ids are now [packed](../docs/masters.md#the-archive-of-request-ids) into a logarithmic number of files, and their Bloom filter grows up to 15 MiB, so that a submission rarely needs the storage.
- A worker whose event loop or disk was blocked logged nothing. After 20 s, it now logs the cause and the stacks of its threads.

## 0.4.0 (e39a200f)

### Upgrades and stored state

- Stop all nodes to [upgrade](../docs/upgrading.md). The protocol version is 6 and the master log has format 5, which earlier releases cannot read. The next upgrade can be [rolling](rolling-upgrades.md).
- **Upgrade step:** a stream job whose meaning has changed since its release fails with `UNACCEPTED_CHANGE` before it writes, and its resume is refused. Resume it with the
  `stream.resume.accept-changes` that the error gives. This includes jobs of f316c2a and 272d3c3b that have run under 6661d097. They kept wrong function results, could overwrite
  omitted columns with NULL, and could split a total over two spellings of a PostgreSQL value.
- After the acceptance, a job gets the current function results, unless its keys or its retractions depend on the earlier ones.
- Checkpoints record the schema of each store, and a restore fails with `INCOMPATIBLE_STATE` if the plan expects another.
- A resume accepts equivalent forms of an expression, such as `NOT IN` for a chain of `<>`. The operators of a new job have plain names such as `aggregate-2`.
- **Upgrade step:** remove `--request-id` from commands without `--cluster` or `--server`. Their temporary cluster forgot the id, so a retry wrote its rows again.

### Users and grants

- Masters accept [JWTs of an identity provider](../docs/users.md), and record the user of each job and catalog change. Shared tokens work as before.
- `GRANT`, `REVOKE` and `SHOW GRANTS` control each schema.
- In the Java client, `JobStatus` has the new component `user`. **Upgrade step:** code that creates a `JobStatus` must pass it, or `null`.

### JDBC, Python and BI tools

- Every master serves [Trino's client protocol](../docs/clients.md), for trino-jdbc, trino-cli, the Python client, SQLAlchemy and pandas.
- `sql.dialect` = `trino` selects [Trino's dialect](../docs/clients.md#trinos-dialect), with `TRY`, lambdas and session time zones.
- `EXECUTE IMMEDIATE 'text' USING value, ...` runs a statement with parameters.

### Edits of stream jobs, Delta streams and materialized views

- `keelson run --replace` [edits a running stream job](../docs/editing-streams.md) and keeps its state. Aggregates and sinks can be added, changed and dropped, and `--dry-run` reports the effect.
- A stream job can [follow a Delta table](../docs/delta-streams.md), and unite a table's history with a stream.
- [Materialized views](../docs/materialized-views.md) are maintained from the changes of their inputs, continuously or at a `REFRESH`.

### Large batch jobs

- A partition that is too large for a task's memory, or for one task, is divided into [sub-partitions](../docs/sub-partitions.md). Its operators no longer spill, all slots share
  its stage, and the whole cluster recomputes a lost worker's part. Such a stage has more tasks than `batch.shuffle.partitions`.
- A job whose tasks would each write a small file [writes fewer, larger files](../docs/sub-partitions.md#output-files) in a further stage.
- Workers [fetch large partitions during a scan](../docs/sub-partitions.md#owners) that waits for storage.
- In a job over large tables, `batch.shuffle.partitions` no longer fixes the task count of [tiny shuffles](../docs/sql.md).

### Short queries

- A [query](../docs/short-queries.md) runs while its submission and plan steps are being logged. The submission of a short one returns with its result, or after 250 ms.
- A busy leader [batches](../docs/short-queries.md#batching-under-load) the log records and the tasks of queries.
- The leader reuses the plan of a repeated query, after checking the catalog and the current splits of each table.
- Fixed: a script that only changed the catalog counted as a query, so later queries could evict it and its request id from the history.
- `benchmarks/small-queries.py` measures the rate and latency of small queries.

### Batch operators

- Aggregations and windows that follow each other in a stage work [bucket by bucket](../docs/hash-operators.md), and more of them share one shuffle.
- The tasks of a worker build a broadcast join table together.
- New [optimizer rules](../docs/sql.md) compute only the groups that a selective join keeps, find the top rows before joining or reading wide columns, hash joins on `OR`, and prune scans by `YEAR(column)` or a scalar subquery.
- Fixed: a valid Snappy page of ascending numbers could rarely fail with `MALFORMED_INPUT`, depending on the earlier contents of its buffer.
- Snappy pages are parsed with vectors on processors with AVX2 too. Fixed: the AVX-512 decoder could stay unused.
- `benchmarks/query-run --stages` prints the times of each stage.

### Shared and preemptible machines

- SIGTERM [drains a worker](../docs/operations.md#workers) for up to 25 s, and the worker is then `REMOVED`. **Upgrade step:** let your supervisor wait that long, or pass `--drain-timeout 0`.
- Jobs no longer stall, and rarely fail, while workers are [often lost without notice](../docs/scheduling.md#reclaimed-workers).
- A worker with a [slow CPU, disk or network](../docs/scheduling.md#slow-workers) is excluded until it recovers. Stragglers get their backup earlier while slots are idle.
- New: [resource groups](../docs/configuration.md#resource-groups). `job.weight` now holds beside hundreds of jobs, and a job of weight 10 or more overtakes lighter ones in the queue, even beyond `jobs.max-running`.
- The leader forgets departed workers, and lists the latest 1,000.

### Topics, and tables that change

- New: [Avro with or without a schema registry, Protobuf, record keys, metadata and computed columns](../docs/kafka-formats.md); [`topic-pattern` and `group-offsets`](../docs/kafka.md).
- New: [`upsert-kafka` and `debezium-json`](../docs/changelogs.md) as sources of stream and batch jobs.
- New: [temporal joins, refreshed PostgreSQL and Delta tables, and days in a local time zone](../docs/changing-tables.md).
- A stream job's status has the offset and the watermark of each partition.
- **Upgrade step:** a stream job now commits its offsets to `properties.group.id`. Remove the option if another consumer relies on that group's offsets.

### Operations

- New: a container image, a Helm chart, alert rules and the metric `keelson_desired_workers`, for [Kubernetes](../docs/kubernetes.md).
- New in the [web UI](../docs/operations.md): job search, cancel and stop, the stage graph with SQL lines and the critical path, resource groups and a SQL editor. It works at every master, and survives the loss of its own.
- New: `pipeline.name`, `job delete`, and `job list --search` and `--state`.
- A job's times and progress include its running tasks, and its status shows the task time lost with workers and the rows that it has written. Worker events and charts survive a failover.
  In `/jobs/ID/samples`, a stream figure that is unknown is now null instead of 0.
- Fixed: masters whose votes took over 150 ms elected no first leader; a disk stall of 1.3 s on the followers replaced the leader; a master that had led a new group for a moment could stay behind forever.
- A leader that resigns for a hung disk, or because no worker reaches it, no longer wins the next election.

### Stream operators and JSON

- New: the window table function [`CUMULATE`](../docs/streaming.md#operators-and-their-state).
- Nested JSON, and the aggregates, joins, top-N and upserts of stream jobs, need [less CPU time](../docs/performance.md#streams). Resumed jobs gain too.
- Kafka sources and sinks need less CPU time, and a monitored directory is decoded by several threads. A sink's batches have up to 512 KiB, and its faster LZ4 mode writes about 7% more bytes unless `properties.compression.lz4.level` is set.
- New jobs store `HOP` windows as slices, and the values of filtered `DISTINCT` calls once. A job that an earlier release started keeps its layout, also after an edit.
- Fixed: a JSON `MAP` with `DECIMAL` or `VARBINARY` keys dropped one of two entries whose names, such as `1.0` and `1.00`, give the same key. Such a record is now malformed, as for other key types.
  So is one with an out-of-range number in a nested member that a repeated member replaces, as at the top level.

### Large stream state and sinks

- [State beyond memory](../docs/stream-state.md) is read concurrently, keeps the keys in use in memory, and expires as whole files. A restore downloads only what lookups need. State files have format 4; formats 2 and 3 still open.
- A stream job without `parallelism.default` also grows if it keeps up only on average.
- Kafka sinks build their record batches in the tasks, and large PostgreSQL commits use `COPY`.
- **Upgrade step:** remove `properties.interceptor.classes` from Kafka sinks. Interceptors no longer see the records, so the option is refused.
- Fixed: a merge or a scan took zeroed bytes in a worker's copy of a state file for the file's end. That is now detected as corruption.

### Statements that change tables

- New for Delta tables: [`DELETE`, `UPDATE`, `MERGE`, `TRUNCATE TABLE`, `INSERT INTO ... REPLACE WHERE` and `INSERT OVERWRITE ... PARTITION`](../docs/corrections.md).
- New for Delta tables: [`ALTER TABLE`, `FOR VERSION AS OF`, `FOR TIMESTAMP AS OF`, `DESCRIBE HISTORY`, `RESTORE`, `OPTIMIZE` and `VACUUM`](../docs/table-maintenance.md).
- `keelson sql` exports CSV about ten times as fast. The REST API serves results as CSV, and in segments.
- New for [loading files](../docs/loading.md): patterns in `path`, `METADATA FROM 'file.path'`, `batch.dead-letter-table`, `batch.load-key` and `sink.file-name`.
  **Upgrade step:** rename a written `filesystem` directory whose `path` contains `*`, which is now refused.
- New: a [catalog](../docs/catalog.md) of schemas, tables and views, with managed tables, `information_schema`, and an export that a new cluster can import. Names without a schema stay local to their script.
- Fixed: an `INSERT OVERWRITE` that filtered its own table kept the excluded rows of a partition that its list of partitions omitted. Check tables from which you erased rows that way.
  **Upgrade step:** an overwrite that writes values of its table back must now write [every partition that it scans](../docs/delta.md#overwrites-that-read-their-table).
  A copy such as `day - 7`, or a selection of partitions by a join, subquery or function, needs `SET 'batch.overwrite.unwritten-partitions' = 'keep'`, or `REPLACE WHERE`.
- Fixed: `INSERT OVERWRITE` could leave one primary key in two partitions. Such a job now fails; check partitioned tables with a key for duplicates.

### Delta tables and object storage

- Tables with [deletion vectors, column mapping, the change data feed, constraints, generated columns, defaults, clustering or in-commit timestamps](../docs/delta.md#table-features) can be written.
- The log records [column statistics](../docs/delta.md#statistics), by which scans skip files. To keep a column's values out of the log, set `delta.dataSkippingStatsColumns`.
- Fixed: a filtered query of delta-rs could panic on an integer column of Keelson's Parquet files. Rewrite an affected table once, with `CREATE OR REPLACE TABLE`.
- Fixed: an upsert replaced several stored rows with its key by one. It now fails and names the key.
- A new table [stores its `NOT NULL` constraints, lengths, comments and primary key](../docs/delta.md#constraints-and-comments). **Upgrade step:** every `INSERT INTO` such a table must declare that key.
- Fixed: `CREATE OR REPLACE TABLE` without a column list dropped the constraints and comments of columns. **Upgrade step:** add a column list to drop them.
- Fixed: Delta 4.0's dynamic overwrite kept Keelson's rows in a `TIMESTAMP_LTZ` partition. Rewrite existing tables with such partitions once, with `CREATE OR REPLACE TABLE`.
- **Upgrade step:** rename the columns of new tables that Spark would reject, such as those with a space. Existing tables keep their names.
- [Table properties](../docs/delta.md#table-properties) are obeyed or refused. **Upgrade step:** to write a table with a tuning property such as `delta.autoOptimize.autoCompact`, list it in
  `sink.ignored-properties`. Tables with symlink manifests, UniForm or nested lengths are no longer written.
- A batch commit that [Spark has overwritten on S3](../docs/delta.md#spark-on-s3) fails the table's next job. A commit below the cleaned log and a partition time without a zone cause warnings.
- Fixed: a job whose sink had no column list kept expired files, and a log checkpoint left Hadoop's stale checksum file.
- Fixed: under S3 throttling, a commit of many files never ended, submissions were refused, and cleanup was skipped.

### Monitored directories and file readers

- Fixed: a [monitored directory](../docs/monitored-directories.md) took some new files for moved ones, and read some moved, returned, trimmed or concatenated files twice. If files with equal text
  or such operations occur there, compare the sinks with a batch run. A file is now identified by its inode and creation time, and is never forgotten.
- **Upgrade step:** a job stops before a file that repeats a known file's text. Set `source.on-repeated-text` to `skip` if files are moved by copy, as on S3, restored with new modification times, or replaced by longer versions.
  Set it to `read` if producers write equal files, equal events or files with only a header record. Under `read`, a move by copy now counts again, so move by renaming.
  Files that were deleted before the upgrade are not recognized within a concatenation.
- Fixed: a line became a dead letter if its producer paused within it for a minute. It now waits for its end.
- One task, with several threads, reads a monitored directory instead of up to 16 tasks, so one worker bounds its rate. Checkpoints no longer repeat the positions of all files.
- Fixed: a scan read the superseded files of a Delta partition or a Hudi table, and unfinished copies such as `._COPYING_`, and added Arrow durations of different units. Rerun such queries.
  **Upgrade step:** rename data files that end in `.tmp` or [a similar suffix](../docs/connectors.md#which-files-are-read); a scan now skips them.
- Fixed: CSV rows with few values above the header were skipped as a title. **Upgrade step:** a title that is also a valid row, such as `Report,,,` above a VARCHAR column, needs `csv.skip-lines`.
- Readers warn of rounded decimals, dropped nanoseconds and CSV headers that may be titles. The CLI prints the warnings, and `warnings` in a job's status keeps them and those of the planning.

### Kafka reads and watermarks

- Fixed: a bounded read ignored tombstones, so deleted rows counted. **Rerun queries of topics with tombstones.** A bounded table with a primary key is now read as
  [upserts and deletions](../docs/kafka.md#reading-a-bounded-topic).
- **Upgrade step:** without a primary key, a tombstone that deletes a row fails the job. Declare the key, or set `'scan.on-tombstone' = 'skip'` to keep reading deleted rows.
- Fixed: a stream job with a dead-letter table set tombstones aside, and its totals kept the deleted rows. Look for dead letters with the reason `the record has no value`.
  **Upgrade step:** the job now fails at its next tombstone, unless the table has `'scan.on-tombstone' = 'skip'`.
- Fixed: an upsert into a topic erased the columns that its column list omitted. **Upgrade step:** write every column. An unchanged stream script still resumes.
- **Upgrade step:** the first write to a compacted topic that has rows under another producer's record keys needs `sink.key-partition-count`. Such rows returned after their deletion.
- Fixed: a read to `latest-offset` lacked the acknowledged records after an open transaction. The submission now waits for it, up to `scan.bounded.transaction-timeout`.
  A read that may end inside another producer's transaction gets a warning, or is refused under `scan.bounded.on-partial-transaction`.
- Fixed: scans and tasks of one job could see different versions of a compacted topic. One worker now copies such a topic to the storage during the submission.
- **Upgrade step:** a read to a `timestamp` or to `specific-offsets` fails if it ends before the last segment of a partition that has been compacted. Use `latest-offset`.
- Fixed: an event of a fast clock made punctual events late if its time was already in the past. An event now counts only once its
  [arrival time](../docs/streaming.md#wrong-clocks) has reached it. The reason of each late event names the event or the idle timeout that closed its window.
- **Upgrade step:** the watermark no longer follows the median of recent events after a jump. If wrong event times can precede their arrival times, as in a replay with new record
  timestamps, set `stream.watermark.confirming-events`. If right event times follow their record timestamps or file modification times, set `stream.watermark.max-clock-skew`.
- Fixed: the first write to a topic that had grown could send a key's update to another partition than its earlier record. The sink now checks all keys.
  **Upgrade step:** the first write to a topic whose JSON keys another partitioner has assigned needs `sink.key-partition-count`.
- Fixed: a broker that advertised another service's address could end a master or a worker with `OutOfMemoryError`. Every Kafka and S3 response now has a size limit.

### PostgreSQL sinks and joined tables

- A stream job's marker has its PostgreSQL table's [row count and checksum](../docs/postgresql.md#markers-and-backups) instead of a sample of rows, which missed some restores. The first commit after the upgrade scans the table.
- **Upgrade step:** if other clients insert, delete or update the written columns of a stream job's PostgreSQL table, as with a queue, a status column or dropped partitions, resume the job with the table option `'sink.outside-changes' = 'allow'`.
  Otherwise it stops once the table is emptied or rewritten, also by `VACUUM FULL`. The same holds if a view, row security or a missing privilege hides rows or columns that the job writes.
- A new stream job is refused on a PostgreSQL table with rows if another job's ownership cannot be ruled out. `'sink.last-applied-commit' = '0'` accepts the table.
- A created PostgreSQL table gets its declared `NOT NULL` constraints, lengths and comments. To relax one later, alter the table as well as the script.
- Fixed: a stream job silently dropped events whose match was added to a joined bounded table after the submission, or that an outdated row of it filtered out. Compare such sinks with a batch run. The job now [fails before it commits](../docs/streaming.md#bounded-tables) such an event, also if it was running at the upgrade.
- Fixed: a resume could mix two versions of a joined table in one sink. Every table that is joined with updated rows is now retained, also in a `LEFT JOIN`.
  **Upgrade step:** to apply a changed table to later events, resume with `stream.resume.reload-tables` = `true`. If a condition, also in `HAVING`, may use outdated rows of a changing table, set `stream.snapshot-tables.on-change` to `ignore`.
- A job's status has `warnings`, which report other clients' changes of a PostgreSQL sink. **Upgrade step:** Java code that constructs a `JobStatus` must pass them.
- Fixed: beside a violation of a deferrable constraint, rows that are valid only together could be rejected too. Check the dead letters of such tables.
  **Upgrade step:** beyond [the search limits](../docs/postgresql.md#rejected-rows) a job now fails; `'sink.on-search-limit' = 'reject'` lets it reject the undecided rows.

### Functions, clauses and options

- Fixed: `ORDER BY` without `LIMIT` had no effect in `INSERT` and `CREATE TABLE AS`. A batch job now [writes the rows in order](../docs/sql.md#writing-rows-in-order), which costs a sort.
  The task and file numbers in the names of data files have six digits.
  **Upgrade step:** remove such an `ORDER BY` from stream jobs and from Delta upserts that omit columns, which refuse it. An unchanged stream script still resumes.
- These calls gave other results than their reference engines. Check the columns that they computed. The name after a change is the one that a stream job which uses the call
  must accept at the upgrade.

  | Call | Before | Now |
  |---|---|---|
  | `DATE_FORMAT` and its relatives with [a pattern of another dialect](../docs/functions.md#date-patterns), such as `YYYY-MM-DD`, or with week fields | Another date; weeks that start on Sunday | An error (`foreign-date-patterns`). **Upgrade step:** use the spelling in the error. |
  | `CONCAT` of arrays | Their joined text | An array |
  | `ARRAY_SLICE` with a negative index | The index was clamped | Counts from the end (`array-slice-negative`) |
  | `SLICE` with the start 0 or a negative length | An empty array | An error (`slice-bounds`) |
  | `ENCODE`, `DECODE` of a character that does not convert | `?` or U+FFFD | An error (`character-sets`) |
  | A text function of a VARBINARY that is not UTF-8 | U+FFFD, or an invalid VARCHAR | An error |
  | `FORMAT_STRING` of a VARBINARY | Text such as `[B@28a2587`, different in each run | Its text |
  | `HEX` of a negative number below BIGINT | 8 digits | 16 digits (`hex-negative`); `UPPER(TO_HEX(x))` gives 8 |
  | `MONTHS_BETWEEN` | Counted fractions of seconds | Whole seconds (`months-between-seconds`) |
  | `PARSE_URL` with a key and a part other than `QUERY` | Ignored the key | NULL (`url-keys`) |
  | `E()` | 2.7182818284590455 | 2.718281828459045 |
- A stream job can append the rows of an outer or anti join on event time without selecting the time column.
- `FROM_BASE64` accepts line breaks, and `DATE_FORMAT` the zone letters `z` and `VV`.
- Refused, because they were misread or ignored: `ESCAPE` after `RLIKE`, both `IGNORE NULLS` and `RESPECT NULLS` in one call, and `INTERVAL n SECOND(p, s)` with an unquoted `n`.
- **Upgrade step:** remove `properties.partitioner.class`, `properties.partitioner.ignore.keys` and `'json.timestamp-format.standard' = 'ISO-8601'` from tables that a job writes.
  They were ignored, and a new job refuses them. An unchanged stream script still resumes.

### Requests and commit outcomes

- `job resolve` ends a job as [`ABANDONED`](../docs/operations.md#abandoned-jobs), and the status lists each table as published, unpublished or unknown. Resolved batch jobs in the history become `ABANDONED` too.
  **Upgrade step:** handle this terminal state wherever a program switches over job states or expects `FAILED` after `job resolve`, and in alerts on `keelson_jobs`.
  Update Java clients, because earlier ones cannot decode it. Code that creates a `JobStatus` must pass `List.of()` for `warnings` and `tables`.
- Fixed: a batch job could fail with "No table has changed" although a table held its output, if its first table was dropped or restored during a failover or the loss of a worker.
- Fixed: after a failover, a query of several tables of a batch commit that had sent no write was refused.
- Fixed: a request id could commit a second time 24 hours, or 100,000 jobs, after its job had left the history. The id of a job that writes tables now never expires.
  **Upgrade step:** a scheduler that reuses ids on purpose, such as `billing-monday`, must make them unique. Ids that an earlier release has already forgotten stay unknown.
- Fixed: an attempt that had timed out could create its job after a retry was refused. The CLI and the Java client prevent this by themselves;
  other clients of the REST API must send the [`Keelson-Generation` header](../docs/masters.md#request-ids).
- Queries have their own allowance in the job history, so they no longer evict jobs that write tables. A small query causes no storage request for its cleanup.
- **Upgrade step:** `TaskTotals`, `StageStatus` and `StreamStatus` have only their canonical constructors. Code that creates them, such as a test double, must pass
  `false` for `partial` and `List.of()` for `unknownFields`, and be compiled again.

### Large scans and throttling

- A scan of a million files plans in bounded memory, with or without filters, and large S3 directories are listed in parallel. Concurrent large scans are queued instead of refused.
- While S3 throttles, batch scans yield to stream checkpoints and commits. A Kafka quota is a wait cause instead of an outage.
- Fixed: a worker whose first upload was large could not write to a bucket with Object Lock.
- Fixed: a batch scan could see only some files of a commit that a Spark stream made during the listing.

### Masters and workers

- Fixed: on a host with several hundred thousand sockets, a submission could exhaust the leader's heap.
- Fixed: the leader used a whole core to resend its snapshot to a dead master.
- Fixed: after two crashes of one worker, a job could wait for another job's long task beside idle slots.
- Workers of 272m to 511m have up to 40% more heap. A Parquet page may take half of the heap instead of a quarter, and small workers write wide Parquet files in less memory.

## 0.3.0 (6661d097)

This version fixes bugs that can have left wrong, repeated or missing rows in your tables. Each section says which tables to check. Start with
[stream state](#stream-state): most stream jobs that append final rows are affected.

### Upgrading

- Stop all nodes, install the new version, and start them. The protocol version is 5, so old and new nodes refuse each other. Stop the masters first:
  earlier releases count workers that stop one by one as crashes. Running jobs continue, except as the steps below say.
- The master log has format 4, which earlier releases cannot read. To be able to downgrade, take a [backup](../docs/operations.md#backups) of the masters, the storage and every table that jobs will write.
  Earlier releases ignore `raft/restored`, so a table that this version has written refuses their epoch unless it is restored too.
- **Upgrade step:** workers exceeded `--memory`, and now reserve more of it for the JVM. To keep a worker's heap, add 100m above 340m, and 42m below 272m.
  Below 512m (formerly 320m), a worker runs without the optimizing compiler, and is slower.

### Stream state

- Fixed: final rows were appended again after a restart or with large state. **Check every table of final rows:** `SELECT keys, window_start, COUNT(*) ... GROUP BY ... HAVING COUNT(*) > 1`.
  Surplus rows can be copies or intermediate totals, so recompute those windows with a batch job.
- **Upgrade step:** a job whose checkpoint may hold such rows fails before it writes. Resume it with `stream.resume.last-final-time` set to the end of the latest window in its sinks.
  For months, sessions and interval joins, the job may fail once more and name the exact value.
- Fixed wrong totals or stale rows after a resume: exchanged operators or join inputs that differ only in filters, a WATERMARK on another column, a changed table
  or key expression before a keyed sink, `stream.resume.reload-tables`, `stream.watermark.reset-to`, and resumes of f316c2a jobs with aggregates in a CASE or a window.
  State that is already wrong cannot be repaired: compare the sink with a batch run, and start a new job if they differ.
- Fixed wrong rows from `OFFSET` over updated rows (corrected at the job's next change) and from RANGE windows and sessions behind another window function (compare with a batch run).
- Jobs of f316c2a keep its `ROUND`, `TO_CHAR`, `YY`, `WIDTH_BUCKET`, `DAYNAME`, `POWER`, `LOCATE`, shifts, years BC, interval quotients and character classes. **Upgrade step:** rebuild a job that uses these in its state and has run under both
  f316c2a and 272d3c3b.
- An unchanged script keeps an earlier release's plan if this version would plan its state or its conditions differently, and the client warns. Such a job accepts recovery options
  such as `scan.on-data-loss`, but no other edit.
- A resume of an unchanged script could join a table's old rows after a column type had changed, or no rows behind a `CURRENT_TIMESTAMP` filter. Compare such sinks with a batch run.
- A changed `${env:NAME}` in a Delta sink's path could commit wrong file names. Scans of such a table fail with "data file is missing".
- **Upgrade step:** if a retained file has changed since an earlier release stopped the job, resume with `stream.resume.reload-tables` = `true`.
- **Upgrade step:** `stream.resume.reload-tables` = `true` is refused for a changed table that is joined with updated rows. Use `unchanged` if only its files changed; other rows need a new job.
- **Upgrade step:** a file, Delta or PostgreSQL table in an inner join between updated rows and a keyed sink is now retained at a resume. Set `stream.resume.reload-tables` to `true` to see
  its new rows. If a PostgreSQL table decides the sink's key and 272d3c3b submitted the job, resume once with `unchanged`.
- **Upgrade step:** a resume that adds or changes a condition after the last stateful operator of a keyed sink, such as HAVING, needs `stream.resume.allow-stale-rows`.
  So does any edit of a HAVING on a group key. Earlier such edits may have left stale or incomplete totals. To change a WHERE on a key of an earlier release's job, first resume it unchanged.
- **Upgrade step:** before rotating `encryption.key`, append the old key to `previous-encryption.keys`.
- After `stream.watermark.reset-to`, events whose state has expired stay late. A WATERMARK that a new job depends on must be a timestamp or a DATE.
- A value in an unread column no longer makes an event a dead letter (earlier ones are in the dead-letter table). A late Parquet event lists only the read columns.
  Declared lengths and NOT NULL of Delta and Kafka sinks reject single rows. **Upgrade step:** stop and resume running jobs for both.
- An outage no longer halves a job's parallelism, and a drain first takes a checkpoint.
- Jobs resume after a key rotation, after a joined file has changed, with a moved sink, and before their first checkpoint. TIMESTAMP_LTZ and DATE event times become final.
- Jobs no longer fail on an intermediate join row or sum, on retracting the least BIGINT, on large state reads, wide rows or long lists of one key, or while S3 stalls. Long lists and dead runs are deleted.
- Costs (not measured): expired entries stay until a full merge; tasks with under 64 MiB spill earlier; joins of updated rows with a fallible condition work at the barrier; sessions and RANGE windows scan 256 KiB
  per barrier; checkpoints gain event-time ranges, table checksums and a copy of the scanned columns of each snapshot table; a stream submission stores up to 128 KiB of digests, start positions and retained splits unencrypted.

### Storage and masters

- The leader could delete a stream job's state if the storage had a second path, if the log was empty or old, or if a copy of the cluster ran. A worker without the storage
  mount lost its part of each checkpoint. Such a job fails with `PATH_NOT_FOUND` and has to be rebuilt; its published rows are correct.
- A node with another storage, a missing mount or a wrong `encryption.key` [stops](../docs/masters.md#storage-identity) and fails no job.
- A leader with an older log could overwrite committed Delta files, which then have other rows or cannot be read. Sink file names now have a random part.
- A master that was killed while it installed a snapshot catches up, and one on an old master's disk no longer exits while it joins.
- A received snapshot is synced before it replaces the log. A restored cluster can [raise its epoch](../docs/operations.md#backups) above those that its tables have seen.
- Stream jobs with many state files no longer exceed the log's record limit, and stopped ones no longer fill the masters' heap or lose the file list of a large Delta table.
- A leader with a hung disk, or one that no worker reaches, resigns. A deposed leader answers no request, at the cost of one log append per request.
- `node replace` checks the new master before it removes the old one. It accepts a master on the old one's disk, and replaces two lost masters of five. A master rejoins after all others have been replaced.
- **Upgrade step:** give all nodes a `--storage` that names one directory on every node. Workers need to read `STORAGE/clusters/`, and masters to write it.

### PostgreSQL reads

- A job could see two tables at different snapshots, read a table as empty during a `TRUNCATE`, round values to a declared REAL, DOUBLE or DECIMAL, compare numeric domains as text,
  and rewrite a `bytea` as Base64. Recompute the results of such jobs.
- **Upgrade step:** without a column list, a domain has its base type and an unconstrained `numeric` is a DECIMAL with a scale that holds its values. Declare the column VARCHAR for the earlier type, or to cast a value
  that a declared DOUBLE would round.
- **Upgrade step:** a `double precision` column that is declared FLOAT or REAL fails the read unless each value is exact. Declare it DOUBLE. Rewrites may have stored rounded values.
- **Upgrade step:** an `inet` host is read as `10.0.0.1`, not `10.0.0.1/32`. Adjust comparisons, and rebuild stream state that joined such a column.
- **Upgrade step:** a job that reads several tables of a database needs a `url` that leads to one server.

### Commits and PostgreSQL sinks

- The sweep of a failed stream job no longer deletes the dead letters that its successor is committing.
- A batch job no longer fails with some of its tables published, except after `job resolve`. It publishes what it can, releases those tables and waits for the rest; the five-minute limit is gone. Check the tables of FAILED jobs whose error starts with "Publishing to".
- A retry could publish an output directory again after a consumer had moved it. Check for repeated deliveries of jobs whose log has "is being retried".
- A job's PostgreSQL tables of one database and role, with equal `currentSchema` and `options`, change in one transaction. Tables are published in this order: those that the job read, directories, PostgreSQL, Delta, Kafka.
- `job stop` and `job cancel` wait while a write is in doubt, also after a failover; `job resolve` ends the wait. `job cancel` ends a decided batch job that stalls before any write.
- Symbolic links, the leader's bind mounts, parent directories, views and partitions count as the same table. Before, a script could lose an INSERT or read stale rows, a query could see half of a commit, and a rewrite through a view could delete concurrent inserts.
- After a recovery from an older master log, a batch job no longer appends to PostgreSQL or writes an output directory again, and a stream job whose sink is ahead fails instead of dropping events. Check the tables of jobs that ran through such a recovery.
- A stream job notices a PostgreSQL table that is emptied or swapped during a commit, or reloaded from an older dump, and can continue with the new table option `sink.last-applied-commit`. It survives an overwrite that reads its table. The median commit of 100 upserts takes 18 ms instead of 11 ms over loopback.
- **Upgrade step:** an outside `UPDATE` that changes a declared column in all rows of an upserted PostgreSQL table now [stops its job](../docs/postgresql.md#markers-and-backups). Resume it with `sink.last-applied-commit`.
- A PostgreSQL table keeps its stream owner after a rename or `SET SCHEMA`. An upsert blocks the table's other writers for its last round trip.
- A column that an INSERT's column list omits gets its PostgreSQL DEFAULT. It got NULL, so check such columns. **Upgrade step:** a script in which only some statements omit it, or that omits it from a key, is refused.
- **Upgrade step:** while a stream job has unpublished commits, an edited script must keep its INSERT column lists. After an earlier release, resume it unchanged or name all columns.
- `job resolve` completes a hanging Kafka commit, and stops earlier publishers from creating a table.
- An INSERT without a column list fails if another client has meanwhile created its PostgreSQL table with another column order.
- A query could see part of a Kafka commit, later commits than its other tables, or the old offsets of a broker that had lost its controller. Rerun queries that ran beside a writer.
  A submission now waits up to about 10 s for a hanging commit. A read of a compacted sink with another sink of its job can fail with `INPUT_CHANGED` if a segment rolls meanwhile.
- A query could read different versions of a topic, Delta table or directory that it declared twice, or of a compacted topic that it scanned twice. It could see part of a commit through a
  PostgreSQL view that calls a function. Rerun such queries. A compacted read whose end cannot move [fails](../docs/connectors.md) with `INPUT_CHANGED` if it may lack a key.
- A query could see part of an ended stream job's checkpoint; a read of several of those
  tables is now refused until `--resume` or `job resolve`.
- A job that ends without its commit leaves no Kafka transaction open. Rejected rows spill to the worker's disk instead of exhausting its heap.
- PostgreSQL: a trigger's own SQLSTATE rejects the row; rows that rely on a deferrable constraint are no longer dead-lettered with an invalid row; a referenced table can be replaced; a submission succeeds during a long commit; large first commits in a new schema finish; a silent connection is abandoned after about a minute.
- **Upgrade step:** `INSERT OVERWRITE` of a partitioned PostgreSQL table, which deleted all partitions, is refused. Name a partition, or use `CREATE OR REPLACE TABLE`.
- **Upgrade step:** upsert keys such as `10.0.0.1/32` (inet) and `1.50` (jsonb) are rejected, because two spellings overwrote each other. Write `10.0.0.1` and `1.5`, or use a text column.
- **Upgrade step:** if a pooler sets `search_path`, add the schema to `table-name` before the upgrade. Behind a pooler, look in `public` for tables that a job created by mistake.
- **Upgrade step:** refused at submission are foreign PostgreSQL sinks, UNLOGGED sinks of new stream jobs, an output directory that is a link or mount point or contains another sink of the script, and replacing a table while writing its partition, view, or (as another role) a referencing table. Output directories need symbolic links.
- Format: rows of `keelson_commits_v1` are keyed by table name and converted at a table's next commit; earlier releases do not see them, so upgrade all clusters that write one table together. Batch markers stay 30 days. Dumps that omit or have dropped a table now restore. The master log has new records for publication progress.

### Kafka and event time

- Kafka sink: a broker failure during a commit could lose or duplicate the records of a partition that had no leader, also in jobs that succeeded, and the documented
  manual repair could lose a commit. Each partition is now checked and repaired automatically. Compare the keys or counts of topics written during such an outage with their source.
- Kafka sink: a commit could be sent twice after an outage longer than `offsets.retention.minutes`, or by stream jobs of two clusters that started together. Look for repeated
  records. A topic that was recreated during a commit, or restored, went unnoticed and lacks earlier results. `sink.last-applied-commit` now applies only where the topic does not show the outcome.
- Kafka sink: after a topic gained partitions, updates and deletions went to other partitions than their keys' earlier records. Keys now stay within the partition count of the
  first write after the upgrade, and `properties.partitioner.*` has no effect. If a keyed topic has already grown, look for keys in two partitions and rebuild it.
- Kafka sink: stale responses after a leader change, a delayed EndTxn request, or records that expired during an outage could duplicate or omit one commit's records.
- Kafka source: a stream stayed on a broker that had lost its controller, or took it for a truncated log. Check the dead letters for late events and false losses, and the sinks for
  duplicates after `scan.on-data-loss`. **Upgrade step:** nodes must reach a partition's in-sync replicas, not only its leader.
- Kafka source: the `timestamp` modes selected a wrong offset behind an open transaction; rerun such jobs. Records that compaction or a restore had removed were skipped silently,
  and now fall under `scan.on-data-loss`. A reassigned compacted partition is no longer reported as truncated. `specific-offsets` no longer blocks a resume. A wrong port no longer ends the leader.
- Event time: an unwritable partition, a blocked task, or a minority of wrong event times made punctual events late; they are in the dead-letter table. In a busy partition, windows before a gap of over a minute now close 5 to 10 s later. A restart or a clock step no longer keeps windows open.
- `lagMillis` continues through failovers and resumes, and includes the time since the last directory scan or partition discovery, so its values are higher.
- **Upgrade step:** first run `kafka-transactions.sh find-hanging` for sink topics. A job waits for records that an earlier release left hanging: save them with a `read_uncommitted` consumer, then abort the transaction.
- **Upgrade step:** on a compacted source topic, set `min.compaction.lag.ms` above the longest time for which a job may be stopped or behind.
- **Upgrade step:** grant DESCRIBE_CONFIGS on replicated source topics; without it, any missing replica holds the watermark back. The sink also uses the groups `keelson-v1-TOPIC-verification` and `keelson-v1-TOPIC-keys` and the
  transactional id `keelson-v1-TOPIC-stream`, all within the documented prefix.
- Formats: intents have protobuf content (old ones are read); new STORAGE/kafka-topics-v1, kafka-batches-v1 and resolved-jobs-v1; new optional checkpoint fields.
- [Cost](second-release-figures.md#cost-of-the-correctness-fixes): about nine more broker requests, two storage writes and a listing per commit; one task reads a compacted topic that the cluster writes; a commit waits for its transaction markers and for a leader in every partition.
  `scan.topic-partition-discovery.interval` defaults to 500 ms instead of 5 s.

### SQL results

Wrong results, which may be in users' tables; rerun the queries that have these constructs:

- A filter above ROW_NUMBER, LAG or a ROWS frame changed the order of tied rows.
- LIMIT or OFFSET without ORDER BY did not follow the order of the files if the table was read twice or joined.
- WITH RECURSIVE over RAND, UUID or a Java function lost rows after a worker loss. Such a job now starts again from its beginning.
- A second CAST removed the rounding of `CAST(a / b AS DECIMAL)`. `100.` was an integer. `HAVING key IS NOT NULL` kept ROLLUP totals.
- A cast column without an alias lost its name, so `IN (SELECT id FROM v)` read the outer column. NATURAL JOIN matched generated names.
- Two calls of RAND or UUID had one value, and ORDER BY, QUALIFY and HAVING evaluated a random alias again. In batch jobs, outer rows with equal correlation values shared a subquery's random values and Java results.
- AT TIME ZONE shifted NOW, CURRENT_TIMESTAMP, TO_TIMESTAMP, TIMESTAMP_SECONDS/MILLIS/MICROS and the window bounds of a TIMESTAMP_LTZ column backward. (*)
- Grouping sets took keys such as `a < b` and `b > a` for one key, and equal calls of a Java function inside aggregates or windows shared one value. (*)
- YEAR, MONTH, DAY and other date functions converted text with an offset to UTC, and CONVERT_TZ shifted it twice. HAVING read an alias in a repeated grouping key. TRUNC and ROUND of
  a REAL, NANVL(x, NULL), and the zones CET, MET, EET and WET in summer were wrong. (*)
- A view kept the earlier definition of a replaced view or function.
- PERCENTILE_CONT and PERCENTILE_DISC over a whole partition used unsorted values. PERCENTILE_DISC and APPROX_PERCENTILE ignored their window frame.
- A named window in QUALIFY, outputs of grouping sets, a NULL entry of PIVOT, and a recursive item with its own WITH.
- RANGE frames in months near a month's end; the last digit of AVG of DOUBLE, MEDIAN, PERCENTILE_CONT and statistics of wide decimals; the order of nested values in
  ARRAY_AGG, ANY_VALUE and MAX_BY; `\d` in SIMILAR TO; timestamp text in a repeated hour or with over six fractional digits in a cast to TIME(6) or TIMESTAMP(6); EXTRACT(DAYOFWEEK), EXTRACT(HOUR) of an
  interval, OVERLAPS, OVERLAY, SUBSTRING_INDEX, REGEXP_COUNT, ILIKE ... ESCAPE and WIDTH_BUCKET. (*)

Valid queries that failed: partial functions behind FILTER, CASE, a join, UNNEST or a correlated conjunct (*); GREATEST used twice; nested comments; `E'...'` beside other text; subqueries behind a Java or random condition; an unneeded default of LAG (*); a wide SUM beside DISTINCT; sums of
quotients (*); dates without leading zeros, `+0100` (*) and lower-case zones; a join whose only key calls a Java function ran as a cross join (*).

(*) A stream job that f316c2a or 272d3c3b started, and each job that resumes it, keeps the earlier types and results, because its state contains them. Submit it without
`--resume` to get these fixes.

Upgrade steps:

- NOW(), CURRENT_TIMESTAMP, TIMESTAMP_SECONDS/MILLIS/MICROS, TO_TIMESTAMP of a number or with a template, and window_start/window_end of a TIMESTAMP_LTZ column are
  TIMESTAMP_LTZ. Their text ends in Z, and a new table gets that type. Use LOCALTIMESTAMP or a cast for the earlier type.
- A cast, subscript or scalar subquery without an alias is named after its column instead of `EXPR$n`. If a sink without a column list has such a name, add `AS "EXPR$n"`,
  also before resuming a stream job.
- Now refused, also on a resume: `DATE(t, zone)`; a column that both inputs of a SEMI or ANTI JOIN have, unqualified; `t.c` where the nearest `t` lacks `c`; a NATURAL JOIN
  on generated names only. In new jobs: JSON paths with filters or methods, unknown letter escapes in SIMILAR TO, a cast to an interval with a precision below 6.
- In the shell, a block comment that contains ` /*` needs a second `*/`.
- A new stream job must call RAND and UUID outside correlated subqueries. Add `DETERMINISTIC` to `CREATE FUNCTION` if it refuses a Java function there, or if a batch job warns that a
  subquery is evaluated per outer row. A second reference to a WITH item that reads an outer row and may be random is refused; use LATERAL.
- Text with a nonzero offset fails in a conversion from a zone other than UTC, and so does `Z` before AT TIME ZONE. Cast it to TIMESTAMP_LTZ, and use AT TIME ZONE.
- An implicit conversion of text fails if it would drop digits: nanoseconds, or more digits than a REAL or DOUBLE holds. Add a CAST.
- A DECIMAL quotient has at most 20 fractional digits, or those of an operand. Cast it directly to get more.

Format: new fields Submission.sql_version, Call/AggregateCall.sql_version, Stage.feeds_recursion, PlanStep.restarts_job; absent fields mean what they did.

Costs (none measured): fewer columns are masked before a window's shuffle (by reading, the nightly job keeps its masks, whose columns come last); a SUM of
decimals over 26 digits beside DISTINCT runs in one task per group; filters that can fail are evaluated before and after a join; a filtered overwrite with computed partition values
scans those columns up to twice more; a random correlated subquery runs per outer row.

### Files and Delta tables

Fixes that may have left wrong or missing rows:

- An S3 response without a body was read as an empty listing. Behind a proxy that omits Content-Length, queries could skip files, an INSERT could be lost, and
  cleanup could delete a stream's committed files. A truncated 404 could make an INSERT assign columns by name. Such responses are retried, as are errors that lose their body.
- Cleanup deleted live Delta files while a table's log was missing or after a rollback by SHALLOW CLONE. Such a table fails to read with a missing file.
- An upsert set the columns that its column list omitted to NULL. Look for unexpected NULLs. A running stream job gets the fix when it is resumed.
- INSERT OVERWRITE could keep a partition whose rows it had filtered out. Such a job now fails. Repeat erasures that used joins, subqueries, aggregates, UNNEST, literals or expressions on partition columns.
- NULL strings in delta-encoded Parquet files could group, sort and concatenate as other values after a filter. Recompute such results.
- Monitored directories lost or doubled events of files that were replaced, renamed, moved slowly or restored, or that equalled a deleted file. Compare sinks with a batch query of the files.
- Monitored files that were concatenated within their directory counted twice. The job now fails at the [concatenations that it recognizes](../docs/connectors.md#monitored-directory).
- Readers dropped later streams of .deflate and damaged .gz files, fields of unsampled files and the time of a DATE; misread `1.234` with semicolons, titles,
  delimiters, JSON envelopes, nested numbers and names that differ in letter case; used stale Parquet footers; and read uncommitted files of Spark streams.
- Inferred CSV tables dropped unnamed columns, and took group labels or a quoted `sep=` line for the header. Spark's CSV values kept doubled backslashes. Large REAL and DOUBLE values
  changed when declared as DECIMAL.
- A paused publisher could damage a Delta table that was recreated or restored meanwhile. Another engine's write that took over 15 minutes beside a stream job could have no effect.
- A stream job continued after another engine had replaced, cloned over or restored its Delta table. A DATE beyond 32 bits was stored as another date.

Other fixes: large upserts with omitted columns, wide Parquet files and long repeated values fit in memory. Jobs survive a restore of Delta files from a backup.
Cleanup spares files that are read through a symbolic link. More exact Parquet conversions, nested NaN, `5.000` as a JSON integer, added CSV columns and ROW fields,
Delta `void` columns, another letter case of Delta columns, `.gzip` names, chunked LZ4 pages and empty CSV files are accepted.

Upgrade steps:

- Set `'source.on-repeated-text' = 'read'` if producers can repeat 1 KiB or more in a monitored directory, reuse a file name for equal text, or start a file with another's
  whole text, or if they repeat a short text and reuse its number or delete the earlier file within a minute. Otherwise the job fails resumably at such a file.
- An INSERT OVERWRITE that writes values of its own table, and leaves [selected partitions](../docs/delta.md#overwrites-that-read-their-table) unwritten on purpose, needs
  `SET 'batch.overwrite.unwritten-partitions' = 'keep'`.
- A CSV file in which [two records may be the header](../docs/connectors.md) needs `csv.skip-lines`, which is 0 for a plain file.
- An unnamed CSV column with values is inferred as `_c0`, `_c1` and so on; `* EXCEPT (_c0)` omits it. A CSV file of Spark with a backslash escape needs `csv.escape-character`.
- Spark's Parquet intervals are inferred as intervals; declare BIGINT for the stored count, to copy one to Delta, or if only some files mark it. Text above a length that Spark has declared in a Delta table is rejected.
- A JSON file whose records have a declared column only in nested values is refused; declare a top-level field too.
- The log of a stream's Delta table lasts one day instead of 15 minutes, also in existing tables; `log.retention` overrides that.
- A CSV file with semicolons and values such as `1.234` needs `csv.decimal-separator`. One with a single column and blank lines needs `csv.skip-empty-records`.
  Files that Keelson wrote need neither while they keep their names. A title that has all declared column names needs `csv.skip-lines`.
- Declare a text column that has times of day as TIMESTAMP, and CAST it to DATE. A compressed file with trailing bytes other than zeros and line breaks is refused.
  So is an inferred CSV table with two files that share no column.
- A JSON number, object or array inside a nested VARCHAR keeps its original text.
- Delta log files of other engines expire after 30 days, or after a remembered `log.retention`, instead of never.
- Partition directories keep non-ASCII characters unescaped. Both forms are read.

Costs: a batch upsert reads the changed Delta files twice. Planning reads the log of each Delta sink. Local monitored text is read twice. Stream commits have one
more `txn` action. New dependency: Apache Commons Compress 1.28.0, with Commons Lang 3.18.0.

### Clients and Java functions

- In the SQL shell, each `INSERT INTO` after `CREATE OR REPLACE TABLE ... AS` replaced the table, and `CREATE OR REPLACE TEMPORARY TABLE ... AS` ran again with every statement. Rows may be missing from tables written that way; a Delta table's history shows the replacements.
- `run` and `sql` no longer exit with 75 after their job has committed; a retry after that status may have duplicated rows. A failure after the submission now gives 76 with the request id (also when no master is reachable, formerly 1), or 1 with the job's outcome. `sql` accepts `--request-id`.
- A command whose output cannot be written exits with 1, also for a closed pipe (`| head`). Earlier exports to a full disk may be truncated.
- With a locale that is not installed, non-ASCII text in `-D` and `-c` was corrupted. Look for U+FFFD in tables, and for filters that matched nothing.
- Java functions find their JARs' resources and services, and a library in a JAR precedes the node's version. Results of such functions may have been wrong and change with the upgrade: rebuild stream state that depends on them. A JAR that bundles part of a library must now bundle the rest in the same version. Nodes keep JAR copies in their `--directory`. Aggregates can return records; a null map key fails the job.
- Wide results, concurrent reads, idle or reset connections, long OR lists, large JARs and concurrent large scripts no longer end or block a leader. A result row is refused with `LIMIT_EXCEEDED` if it needs over half of the leader's heap (about 9 times the size of a string or nested value), so some very large rows need more master `--memory` than before. `CASE` and brackets nest at most 2,000 deep.
- An interrupt during a submission cancels the job. With TLS, clients continue after a failed handshake or a leader hint that the certificate lacks. Values above 20,000,000 characters are readable. The shell accepts unused `-D` variables without an option's prefix, stream options and a repeated `SET`.
- After a write with an unknown outcome, the shell runs only queries and that write's retry. An INSERT could commit twice or replace its table again; check tables written during an outage.
- Commands for a copy of a running local cluster no longer act on the original.
- **Upgrade step:** a string with `${key:-default}` or a malformed reference to a `-D` key, `${env:NAME}` in a query, and a value with a backslash in `E'...'` or `U&'...'` are refused.
  Earlier releases kept or unescaped that text, so check the results of such scripts. Pass plain text with `-D`, or concatenate it. Unchanged stream scripts resume.
- The shell keeps the column order and types of a CSV, JSON or partitioned Parquet table from `CREATE TABLE ... AS`. Check tables that the same shell derived from one.
  **Upgrade step:** to read such a table with an interval column, declare its columns.
- A request id that is reused from another directory is refused if a relative table path differs. It reported the first job's success, and wrote nothing.
- **Upgrade step:** `cluster start` refuses to start a node without a variable of an earlier `--allow-env`. Export it, or repeat the option.
- A JDBC URL with a wrong separator before `password=` is refused; earlier errors quoted that password, so change it.
- **Upgrade step:** `${env:NAME}` in `path`, `topic`, `table-name`, `properties.bootstrap.servers` or before the `?` of a JDBC `url` is refused unless `job.location-variables` lists it.
  So is a variable with a whole URL. Kafka errors no longer quote variables.
  Such values, and PostgreSQL usernames, were stored and shown; change any that is a secret. Running jobs and resumes of unchanged scripts need no change.

### Scheduling and workers

- A batch task or stream job that freezes its workers now fails with `WORKER_CRASHED`, as does a stream job that crashes workers during its restore. A stop by SIGTERM is no crash. After repeated crashes, a stream job's restart waits for up to 16 s.
- One worker that crashes repeatedly no longer fails a batch job. A poisoned task behind a nondeterministic stage no longer crashes workers without a [limit](../docs/scheduling.md#limits-on-retries).
- Jobs move off a worker that cannot reach the storage or has a missing or read-only mount. Separate short outages no longer add up to a failure.
- Workers with full disks register and restart. Cached broadcasts are evicted under disk pressure. A stream job waits ten minutes for disk space.
- A worker replaces a stalled control connection after 10 s, and counts as silent once its event loop or disk has been blocked for 20 s.
- Jobs no longer hang after repeated worker restarts. A stream job spreads out again when workers return, at the cost of one restore.
- A drain keeps finished sink tasks, ends when its targets are short of space, and reports a worker that died with the leader.
- The recovery budget also applies after a failover and beside tasks in the workers' queues.
- A silent rack is `SUSPECT` after 3 s instead of 1 s, so its recovery starts 2 s later. Under overload the timeout grows up to half the lost timeout (17.5 s), which delays real detections too.
- A master that starts on a copy of another's log raises its epoch, so workers and sinks accept it.
- Limits on crashes and errors survive a failover. `batch.task.timeout` counts time without a core only by an eighth.
- Expired S3 credentials count as an outage. An overloaded cluster sends fewer shuffle retries, and detects a broken path up to 14.5 s later.
- A rerun of a batch task repeats its `RAND` and `UUID` values, so a job no longer waits for a silent worker's output of them.
- **Upgrade step:** a worker with a wildcard `--listen` needs `--advertise` if a master is on another host.
- Workers log TLS errors, refusals and leaders with an old epoch. A worker whose clock was set back can register again.
- Formats: `worker.properties` is padded; `raft/master-id` is new; `SinkCheckpoint.task_indexes` is new in the master log; new control fields. No upgrade step. Three more threads per worker.

### Operators and status

- `NOT IN` of several columns with NULLs, and DISTINCT or percentile frames with large values, are no longer quadratic.
- Large results of Java functions and fast-growing Java aggregates fail with `OUT_OF_MEMORY` instead of exhausting the heap.
- Lost workers, stage totals and a stream's restart count survive a failover. The status has the new node state `UNKNOWN` and the fields `partial` and `unknownFields`; unknown metrics are NaN.
  Events/s is an average over at least 5 s. The UI shows "unknown" for unmeasured figures, says when it is paused,
  lists all failed jobs and uses the master's clock.
- **Upgrade step:** a record pattern of `TaskTotals`, `StageStatus` or `StreamStatus` needs the new last component when it is recompiled. The constructors are unchanged.

## 0.2.0 (272d3c3b)

### Upgrade steps

- Stop all nodes, install the new version, and start them. The protocol version is 4, so old and new nodes refuse each
  other. Running jobs continue.
- A project that used Protobuf, Netty or the AWS SDK through `keelson-api` must declare them itself. The connector
  interfaces are in `keelson-spi`, package `dev.keelson.spi`.

### Commits

- Workers verify and publish commits, so a large commit no longer exhausts a master. A publisher that is paused, dead or alone
  unable to reach its sink is replaced.
- `job stop` and `job cancel` end a stream job while a sink is down, and `--resume` publishes its remaining checkpoints, also after
  `job resolve`. A rejected row goes to the dead-letter table, fails the job, or is skipped with `stream.rejected-rows`.
- A commit that a sink keeps refusing now fails its job instead of staying `COMMITTING`.
- Garbage is deleted in parallel, and a worker deletes the local state of a job that ended while it was disconnected.
- **Upgrade step:** give every worker network access to the PostgreSQL and Kafka sinks, and the `${env:NAME}` variables of their options.
- **Upgrade step:** start a worker before you submit a stream job. Without one, the submission is refused after 15 s.
- **Upgrade step:** stop and resume a running stream job if its dead-letter table is to get rejected rows.
- **Upgrade step:** take a [backup](../docs/operations.md#backups) of the masters, the storage and the sinks if you may have to downgrade. The master log now has format 3, which f316c2a cannot read.

### SQL syntax

- Fixed wrong results: the precedence of `::`, of `||` and of a comma before `RIGHT JOIN` or `FULL JOIN`; chains of `FULL JOIN ... USING`;
  a frame added to a named window; `ANY` and `ALL` of rows; aggregates of outer columns; subqueries in `ON`; repeated keys in `ROLLUP` and `CUBE`.
- Newly accepted: unqualified `USING` columns and `row.field` in every clause, `SELECT ... WHERE` without `FROM`, `AS MATERIALIZED`,
  `= ANY (array)`, `WITH RECURSIVE` in a subquery, `ARRAY<T>` and `T[]` in a cast, PostgreSQL's type names, `&`,
  `INTERVAL '1 day 2 hours'`, `ORDER BY` and `IGNORE NULLS` after the arguments of a call, and `EXPLODE` of an array of rows.
- **Upgrade step:** `EXPLODE(a) AS e` of rows that have one field now gives the row; read `e.field`. Write `AS` before the aliases `isnull` and
  `notnull`, which are now PostgreSQL's operators. In `E'...'`, double a backslash that starts no escape, and write `\u00e9` for `\xe9`.
- **Upgrade step:** `CREATE OR REPLACE TABLE` followed by `INSERT` now replaces the stored rows. Remove `OR REPLACE` to keep appending.
- **Upgrade step:** In `GROUP BY`, a name that is both a column and an alias now means the column. Use an ordinal to group by the alias.
- **Upgrade step:** Rewrite a recursive query that reads itself twice to join the base table instead. It could miss rows, and is now refused.
- **Upgrade step:** Move a statement that reads a table before the statement that writes it, or read the new rows from a view. Combine
  an `INSERT OVERWRITE` and a later `INSERT INTO` of the same table with `UNION ALL`.
- **Upgrade step:** In a stream script, list the bounded tables in `stream.snapshot-tables`, replace `CURRENT_TIMESTAMP` and its relatives
  with a literal, and remove the `PRIMARY KEY` of a source and any `batch.*` option. An unchanged script still resumes without these edits, with a warning for each.
- **Upgrade step:** Remove what had no effect and is now refused: hints other than join and partitioning hints, stream options in a batch
  job, all but the last `SET` of a key, and `PARTITIONED BY` on a table without a `path`.
- **Upgrade step:** Replace these undocumented forms: `// comment` with `--`, `1 'name'` and `1name` with `1 AS name`, `{d '...'}` with `DATE '...'`,
  `(a - b) DAY` with `a - b`, `DATE_PART(year, t)` with `DATE_PART('year', t)`, and `ROW(t.*)`, `GROUP_ID()` and period predicates other than
  `OVERLAPS` with explicit expressions. Quote a column that is named by a reserved word of PostgreSQL, such as `leading`.

### Types and functions

- Comparisons are exact, and an implicit conversion keeps the value or fails; see [type conversion](../docs/types.md). `SUM(x) > 0.999`,
  and join keys, `CASE` and `UNION` over wide DECIMALs, no longer round. `BIGINT % INT` is a BIGINT. A REAL with an exact number is a DOUBLE.
- As in PostgreSQL: `OVERLAPS`, `[[:digit:]]`, years BC, `YY`, `POWER(1, NaN)`, `'2027-1-3'`, `WIDTH_BUCKET` of DECIMALs, `ARRAY_POSITION`
  and `ARRAY_REMOVE` of NULL, and `STRING_TO_ARRAY('', ...)`. `ROUND(d, 0)` equals `ROUND(d)`.
- As in Spark: `SEQUENCE(3, 1)` descends, and `TO_UTC_TIMESTAMP` and `CONVERT_TIMEZONE` choose the earlier instant in an overlap.
- `(a, b) IS NULL` tests the fields. A length or precision takes effect in `JSON_VALUE ... RETURNING`, in a cast of `STRING_AGG`, and in
  `CURRENT_TIMESTAMP(p)`. `SUM` and `AVG` take intervals, and percentiles take `OVER`.
- Nested `NULLIF`, large constants and large arrays no longer exhaust a master or a worker.
- **Upgrade step:** add a `CAST` where `INSERT`, `CASE` or `UNION` rounded a value, mixed a VARCHAR with another type, or compared a BOOLEAN
  with a number. Give `DECIMAL` and `NUMERIC` a precision in a cast and in a CSV or JSON source; they meant `DECIMAL(10, 0)` in a table.
  Cast a DATE before `AT TIME ZONE`, and text before a numeric function.
- **Upgrade step:** a DECIMAL quotient has at least 16 fractional digits instead of 6, so `2 / 3.0 * 3000000` is no longer 2000001. Cast a quotient that
  is written to an existing column or exceeds 10^22. For `DECIMAL(p1, s1) / DECIMAL(p2, s2)`, where an INT is `DECIMAL(10, 0)`, the earlier type had
  `i = p1 - s1 + s2` integer digits, the scale `max(6, min(s1 + p2 + 1, 38 - i))`, and at most 38 digits in all.
- **Upgrade step:** `VARCHAR(n)` is enforced on writes and refused inside nested types. Remove a length that should not apply.
- **Upgrade step:** cast text that has an offset to `TIMESTAMP_LTZ`. `CAST`, `TRY_CAST` and `RETURNING` to `TIMESTAMP`, and `AT TIME ZONE`, now fail for it.
- **Upgrade step:** compute a random operand of `CASE x` or `IN` in a subquery. It was evaluated once per branch, and is now refused.
- **Upgrade step:** round a factor that gives a fraction of a month, and cast a DATE to `TIMESTAMP` before you add a fraction of `INTERVAL '1' DAY`.
  Both lost the fraction, and now fail. So does a Java function that returns a `Period` with days; return a `Duration`.
- **Upgrade step:** remove what a cast ignored and now refuses: a precision inside a nested type, the type `ANY`, and `RETURNING` in `JSON_QUERY`.
  Cast to `INTERVAL DAY TO SECOND` or `INTERVAL YEAR TO MONTH` instead of other fields.
- **Upgrade step:** write `Mon`, `Month`, `Dy` and `Day` in `TO_CHAR` for capitalized names, and `AM` for upper case. A name now has its token's letter case.
- **Upgrade step:** replace the aggregates `FIRST` and `LAST` by `MIN_BY`, `MAX_BY` or `ANY_VALUE`, and `array[-1]` by `ELEMENT_AT(array, -1)`.
  `DAYNAME` and `MONTHNAME` give three letters; `DATE_FORMAT` with `EEEE` or `MMMM` gives the full name.

### Files

- Fixed wrong values: a JSON field in another letter case replaced the exact one; wrong bounds from old Parquet writers pruned
  matching rows; dates in Spark's legacy calendar were off by days.
- A table without a column list has the columns of all its files, so `SELECT *` may return more columns.
- Newly read: Parquet files with added or widened columns, offsets such as `+0000`, JSON arrays and indented JSON, unquoted `NaN`, Spark's CSV escapes, and Hadoop's compression codecs.
- Faster Parquet scans: filters and join keys drop rows before the other columns are decoded, and Snappy text decodes up to twice
  as fast. A value that does not fit its declared type may go unreported in a row that a filter drops, and so may a corrupt page of such rows.
- S3: web identity, assumed roles, Object Lock, and a timeout for stalled writes. NFS: a file that another machine has just created is found.

### Delta

- A job that reads the table that it writes keeps concurrent appends, and fails with `SINK_CONFLICT` after other concurrent
  changes. **Upgrade step:** run such a job again when it fails.
- An `INSERT OVERWRITE` that filters out all rows of one of its table's partitions fails instead of keeping them.
  **Upgrade step:** erase rows with `CREATE OR REPLACE TABLE ... PARTITIONED BY ... AS`.
- A stream job continues after an overwrite or an added nullable column, and ends after a `RESTORE` that removed its
  results. **Upgrade step:** hand a table to a new stream job with `CREATE OR REPLACE TABLE`, not `INSERT OVERWRITE`.
- Cleanup deletes only Keelson's files by default. The next commit removes the 15-minute `delta.*` retention properties from
  a stream job's table. **Upgrade step:** to delete other engines' files too, set `vacuum.retention` and `log.retention`.
- A table with a `delta.setTransactionRetentionDuration` under 7 days is not written. **Upgrade step:** raise or unset it.
- NULL in a NOT NULL column and an empty partition value are `ROW_REJECTED`, before a batch commit is decided.
- `TIMESTAMP_LTZ` partition values end with `Z`, in plain directories too.
- Partitioned batch writes are shuffled by partition, and the log is streamed instead of held in memory.
- The client warns when `CREATE OR REPLACE TABLE` ends a table's partitioning.

### PostgreSQL and Kafka

- Fixed: the PostgreSQL sink rounded or truncated values, emptied tables through `ON DELETE CASCADE`, overwrote rows that were
  committed after the job read the table, and confirmed commits that no synchronous standby had. `extra_float_digits` rounded reads.
- Workers read PostgreSQL, without the limit of 1 GiB, and a slow read delays no other job. Such a submission needs a live worker.
- PgBouncer in transaction mode and NULL keys work. Read isolation and commit order no longer depend on the spelling of an address.
- The Kafka sink checks its permissions and transaction timeout before a commit is decided, and continues after its marker has expired.
- **Upgrade step:** where a PostgreSQL column is narrower than the query's value, add a `CAST` or `ROUND`. Write `uuid`, `inet` and
  `jsonb` upsert keys in PostgreSQL's own form, such as lower case.
- **Upgrade step:** where a declared DECIMAL or DATE rounded the values of a PostgreSQL source, declare a wider type and add a `CAST`.
- **Upgrade step:** replace `'properties.auto.offset.reset' = 'latest'`, which had no effect, with `scan.startup.mode`.
- **Upgrade step:** check existing PostgreSQL sinks against [the refused constraints and rules](../docs/postgresql.md#other-tables),
  and replace triggers that route rows to other tables with declarative partitions.
- **Upgrade step:** to give a newly created table a `PRIMARY KEY` instead of a unique constraint, declare its key columns `NOT NULL`.

### Stream jobs

- Fixed windows that closed early after an open Kafka transaction, an outage, a new partition or an event with a future time.
- Fixed rows that counted twice after a monitored file was renamed, moved or compressed; records that were skipped after a broker
  truncated its log; and keys that a batch read of a compacted topic missed.
- Lag, backlog and wait causes show a source that is down or behind, and a reader that cannot reach its source moves. A slow
  sink leaves its backlog in the source, and worker restarts during its outage no longer fail the job.
- A Kafka topic or a new PostgreSQL table can be the dead-letter table, and the dead-letter count includes rejected rows.
- A new job evaluates the output expressions and constraints of appended windows only on final rows, and a resume can correct them.
- New: `scan.on-data-loss`, `sink.on-data-loss`, tombstones in batch reads, and Kafka 2.6 as a source.
- **Upgrade step:** An empty partition now holds windows open for 60 s. Set `table.exec.source.idle-timeout` for another time.
- **Upgrade step:** Kafka watermarks now advance during a backlog too. The `WATERMARK` delay must cover the disorder within each
  partition, also for a replay.
- **Upgrade step:** If event times are ahead of UTC, set `stream.watermark.max-clock-skew`. If a future event has made all
  of a job's events late, resume it with `stream.watermark.reset-to`.
- **Upgrade step:** `backlogEventCount` is null while it is unknown, and `StreamStatus` has a new component. A `StreamReader`
  implements `pollStatus` and `getPartitionName` instead of `getBacklog`.

### Workers

- Shuffles, windows and deduplication move packed rows, which takes less CPU time and less memory.
- When disks fill, a job deletes the shuffle outputs that it has finished reading. It fails only if its live data does not fit,
  and the error states how much space it needs.
- Jobs share slots over time by `job.weight`: a long task is suspended, so it no longer starves other jobs.
- Operators spill for one another, also across tasks, and memory that cannot be spilled waits for other tasks before it fails.
  A large `ARRAY_AGG` or `STRING_AGG` is reserved at its real cost.
- Shuffle indexes no longer exhaust the heap, nor many slots the direct memory. Shuffle files of the previous version are recomputed.
- Barriers no longer wait for the shuffle's disk access. Any `Error` in a worker's event loop ends the process with status 70.
- Java functions that take or return records are faster.

### Disks and object storage

- Shuffles store a column that follows another, such as a second timestamp, as its difference, and stored views encode runs of equal keys once.
- A worker evicts outputs only as far as its disk requires, so a late worker loss recomputes less.
- A task yields its slot while its sink completes an upload, and the parts of a large upload are sent in the background.
- A batch commit verifies its tables in parallel and lists their files once. An S3 listing whose next page is late restarts after its last key.

### Stream throughput

- State files have format version 3, in which `DISTINCT` over numbers and times takes 40% of the space. Files of version 2 still open.
- Merges of large state are paced, and are rarer where keys grow. JSON records of one shape are decoded in groups.
- A Kafka sink compresses its staged files, and its records with LZ4 unless `properties.compression.type` says otherwise. The largest
  record is 0.05% smaller.
- A stream job warms up one spare worker, which shortens the gap between commits after a worker loss.
- A stream job repairs a commit marker that a crashed Kafka broker has left in a hanging transaction.

### Joins and aggregations

- A join input is broadcast by the size that its measured value ranges give its table. With dense keys, about five times as many rows
  fit, which saves shuffling the other input.
- A large broadcast with dense, unique keys is encoded once, at about a third of its size, and probed in place. Workers relay broadcasts in pieces.
- Rounds of joins and aggregations that have a key in common run in one stage.
- A range join searches its sorted build rows, instead of testing every pair.
- Selective joins, and aggregations by several string keys, are faster.

### Windows and large aggregations

- Fixed wrong results: `ROW_NUMBER` and `RANK` could restart within a partition if their input was a view that was shuffled by
  another, skewed key for its other readers.
- A hot window partition is divided among tasks with one or two more stages instead of four, and from 1 million rows. This now
  covers `LAG`, `LEAD`, short `ROWS` frames, and running or whole-partition counts, extrema and exact sums.
- Aggregations of many groups, `DISTINCT` calls, `MAX_BY`, variances, windows over windows and `ORDER BY` with `LIMIT` are faster.

### Analytical queries

- Parquet scans are faster: filters run on dictionary entries, and Snappy uses AVX-512 where the processor has it.
- Star joins need fewer stages, aggregate before they look up names, and apply selective joins before left joins.

### Batch scheduling

- **Upgrade step:** `batch.lineage-checkpoint.mode` no longer accepts `replica`, with which a loss across racks restarted the job from
  its input. Remove the option, or set it to `off`. A job that was submitted with `replica` continues with `storage`.
- Workers prefetch a large shuffle during a scan or a recovery, and stages are [placed](../docs/scheduling.md#placement) by measured worker
  speeds and network costs.
- On a large cluster, small shuffles pass through [proxies](../docs/workers.md#the-shuffle), so a worker no longer sends a request to every other.
  Short tasks share their reads, thread handovers and reports.

### Batch recovery

- Workers that go silent together are `SUSPECT` after 1 s instead of 3 s. The stages of a [recovery](../docs/scheduling.md#recovery) run ahead
  of the job's other tasks, fetch their surviving input in parallel, and reuse cached broadcasts.
- Lineage checkpoints follow the measured upload rate, and pause while a recovery scans the input again.
- A batch job no longer waits forever if a lineage checkpoint is logged while one of its outputs is being recomputed.

### Masters

- Planning has a time and memory budget (`planning.*`), ends when its client disconnects, and refuses a plan that is too large to send.
  **Upgrade step:** give the masters at least 1 GB for a script with tens of thousands of `VALUES` rows, or read those rows from a file.
- An unchanged stream script resumes although it joins a PostgreSQL table or a table that has changed. Corrupt local state files cost one restart.
- A replacement master joins however long it has been running. `/ready` waits until a master has caught up. In a group of five, masters restart while one is dead.
- **Upgrade step:** If a master's credentials directory has no `encryption.key`, copy its `node.token` to that name before you start it or run `keelson credentials`.
- **Upgrade step:** Remove `stream.session.state` from scripts. A checkpoint that was written with the value `rows` resumes without it.
- **Upgrade step:** Leave stream jobs running through the upgrade if you can. Resume each job of f316c2a once with its unchanged script and `-D` values before you edit it.
  f316c2a discarded the plan and the pinned rows of an ended job, so do not change a table that such a job joins with updated rows until it has resumed.
  If the type of a column in its state changes (see "Types and functions"), add a `CAST` to the earlier type before you resume it.
  A number beside a string literal, as in `COALESCE(n, '0')`, was a VARCHAR: write `COALESCE(CAST(n AS VARCHAR), '0')`.

### Failover

- A stream job leaves a silent worker after 2 s, also when that is repeated, and a broken path or a partition between racks after 5 s, in one move.
- A new leader serves stream jobs and new small jobs before it has restored the batch jobs of its predecessor.
- Workers stay connected to every master, so a new leader reaches them as soon as it is elected.
- A client leaves a silent master as soon as another one leads, and a resumed former leader no longer blocks for 5 s.

### Start-up

- After `keelson optimize`, workers compile their operators while they wait for their first job.
- A killed node no longer leaves native libraries in the system's temporary directory.
- **Upgrade step:** if a node's directory is mounted `noexec`, add `-Djava.io.tmpdir=DIR` to `KEELSON_WORKER_JVM_OPTIONS` or `KEELSON_MASTER_JVM_OPTIONS`.

## 0.1.0 (f316c2a)

The first release.
