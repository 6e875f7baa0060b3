# Defaults that gave a wrong result, a loss or a leak

## Problem

Tests with the records and files of real producers, and with the web UI under faults, showed results that were wrong without any option or message.
Each case was a documented behavior, and each had a plain trigger. This entry has the cause and the options of each.

## Columns that a record has elsewhere

A topic of Kafka Connect's default JSON was read as rows of NULLs, because only files had a check for envelopes. `feeCents` for `fee_cents` was NULL in every format.

| Option | Result |
|---|---|
| Refuse a record without any declared column | It breaks topics with several kinds of events, and misses CloudEvents, whose `id` matches a column. |
| Apply the check of files to a task's records | The result would depend on how the input is split. |
| Match names regardless of separators | That is a guess: `_id` and `id` are different fields of a MongoDB document. |
| Refuse a record if it lacks a read column that an undeclared field has | Chosen. Declaring that field settles the case, so it needs no option. |

The first rule for envelopes was that a nested object has more columns than its record. That refused `{"type":"login","user":{"id":7}}` in a topic of several kinds of events.
The rule now needs a field name that a known producer uses, a record of only objects, or most of the columns. A misspelled name only gives a warning, because it cannot be told from a sparse column.

Connect's envelope and Confluent's header are unambiguous, so they are read. `RowExtractor` rewrites such a record as plain JSON, with decimals and times as text, and the existing decoder converts it.
A second decoder on the converters of the Debezium format would have lacked the logical types inside structs and maps.

The table has the decoder's nanoseconds per record, as the best of 400 passes over 20,000 records, in three alternating runs on a busy machine.

| Record | Before | After |
|---|---|---|
| Flat, with all columns | 71, 71, 73 | 76, 74, 72 |
| All columns, and an undeclared object | 98, 98, 101 | 110, 116, 111 |
| A missing column, and an undeclared object | 112, 100, 108 | 213, 215, 219 |
| Connect's envelope | 333, 326, 314, as NULLs | 192, 188, 190 |

The third shape is scanned a second time to hash its names, which selects a cached decision. Hashing during the first scan would remove most of that cost.

The first version also stopped the running stream jobs of earlier releases, which an upgrade of a real cluster showed. Some of those jobs are right, since the rules are resemblances.
A stored plan without `refuses_ambiguous_records` therefore keeps its NULLs until the job is resumed.

## The other fixes

| Case | Cause | Choice |
|---|---|---|
| An empty export emptied a table | Empty files were skipped, as Hadoop's need to be. | Only statements that remove rows are refused, and a `_SUCCESS` marker accepts the input. A check of the length alone missed the 20 bytes of an empty gzip stream. |
| A stream billed an old price | Only the columns that can drop a row were compared. | All read columns are compared at each barrier after a joined row. A check once a minute would commit a minute of wrong bills. The price is one version request per task and barrier, which for PostgreSQL hashes the table. |
| Iceberg's data directory gave deleted rows | The check looked for metadata beside the files. | Each footer is checked. Field ids alone prove nothing, since Protobuf and Delta writers set them, so they count only with Iceberg's file names. |
| `VACUUM` erased nothing under versioning | A deletion only adds a delete marker. | It lists the versions, so it also erases what earlier cleanups have deleted. The wrong guess was that a deletion's response shows versioning: MinIO omits that while versioning is suspended. |
| The viewer token read input values | Only named viewers were redacted. | Both are. |
| The UI wrote twice, and lost a cancellation | It had a new request id per run, and one timeout of 120 s. | It follows the Java client: the same id, the generation header, and probes of the leader. |
| Adjacent objects were invalid JSON | A line was one record. | A line is split only after it has failed, so ordinary lines need no search for `}{`. The reader of documents would have been slower, and has no dead letters for syntax errors. |
| Compressed data without a suffix was invalid text | The name selected the codec. | Commons Compress detects it. Its signatures for zlib and bzip2 also match the texts `x^` and `BZh`, so those still need a suffix. |
| Client properties of Kafka had no effect | Keelson's fetcher and batches bypass them. | A submission refuses them. `client.rack` cannot simply be obeyed, because only a leader confirms the end of a partition. |
| A second Debezium change at one position was dropped | An equal position counted as a repetition, which holds only for PostgreSQL. | The offsets order such changes. A digest of each applied change would also keep a replay from moving backward, but needs more state per key. |

## Defaults that need a statement of the user

These cases cannot be decided from the input. The first two stop no stream job that an earlier release has started, because such a job is probably right: its plan lacks `refuses_ambiguous_records`.

| Case | New default | What it misses |
|---|---|---|
| Connect writes a default in place of NULL | A read column that is optional with a default needs `replace-null-with-default`. | Records without a schema, and a skipped `TRUNCATE`, leave no trace. |
| A Protobuf message of another file | A second schema id needs `protobuf.url` or `protobuf.single-file`. | Each task compares only its own records. |
| A CSV title that fills every field | A job that writes a table needs `csv.skip-lines` or a column list. | A query still only warns. Every plain file of words needs the option too. |

## Independent test

About 100 cases on real clusters, most of them also on 0.5.0, found no new wrong rows, and these faults:

| Case | Outcome |
|---|---|
| A CSV file that starts with `BZh` was refused as corrupt bzip2. | Fixed. bzip2 needs a suffix, as in 0.5.0. |
| Connect's records of a table with a column `payload` gave the whole row in that column, and NULL in the others. | Such a record is refused, unless the declaration has `schema` or a `ROW` that describes the envelope. Unwrapping would silently change scripts that read the envelope on purpose. The first fix checked only records that lack a read column, and so missed a job that reads only `payload`. |
| Sparse records with `data`, `body` or `user` objects are refused as envelopes, also where a filter drops them (envelopes-2). | Kept. Requiring each producer's own fields, such as `specversion`, would read home-made envelopes as NULLs again, and a refusal is the lesser fault. |
| A `MERGE` that only inserts was refused at an empty file. | Fixed. The sink's definition tells that the statement only inserts. |
| An overwrite still accepts `[]`, and a CSV file with only a header. | These are valid exports without rows. |

## What is left

None of these was built. They are in the order of their value.

| Case | Why it remains | Next step |
|---|---|---|
| inputs-1: a keyed load takes its key before the upload | A repeated load is answered without planning, so it has no listing to compare. | Record the loaded files per table and key, plan each repetition, and load the missing files. That replaces `DeliveryChecks` and most of `planner.scan`. |
| L18: erased values stay in the log's statistics | A warning would appear at every erasure under the default log retention, and scripts take a `VACUUM` without warnings as proof that no job pins a file. | Let `RETAIN 0 HOURS` expire the log up to its own version, since the earlier versions have lost their files anyway. It needs a rule for other engines that write meanwhile. |
| inputs-4, packs-1, cdc-6: outdated large values | The mark of an outdated row is in the reader's position, per partition. | Send a rejected change to its key's state as a marker row. That deletes `OutdatedRows` and its Bloom filter, and needs a migration of the positions. |
| K7: one wrong event time closes a window | The trigger and its control differ only in the length of one jump; see [arrival times](arrival-times.md). | Hold a jump that exceeds both the watermark delay and the advance of the arrival time until a second event confirms it. |
| L13: a job keeps a removed role | An expiry would stop healthy jobs whose users never sign in again. | It needs declared service accounts first. |

Smaller remainders:

- A legal hold on a single version shows only after the commit of `VACUUM`, as a warning.
- A monitored directory reads lines of adjacent objects only up to 16 MiB.
- The comparison of a snapshot table is not shared among the tasks of a worker.
- The "bare" topic of `BillingInputs` has schemas, although it is meant to lack them. Its connector sets `value.converter.schemas.enable` without `value.converter`, which Connect probably ignores.
- Not tested: Amazon S3 itself, a role without the permissions for versions, Confluent's own serializer, and Debezium on MySQL, MariaDB or SQL Server.
