# Delta tables that other engines share

**Problem.** A Delta table kept only the names and types of its declaration. A second script with a shorter primary key replaced three invoice lines by one,
Spark wrote NULL into a `NOT NULL` column, and a replacement dropped what Spark had declared. Properties were ignored. No test ran Spark.

## What a replacement keeps

| Option | Result |
|---|---|
| Keep the properties of columns that the query copies unchanged | Needs lineage, and a cast or a `UNION` would drop a constraint silently |
| Keep them if the job reads the table | The optimizer can remove the scan, as for `WHERE FALSE` |
| **Keep those of each column with the same name, unless the statement has a column list** | Depends on the text alone. A replacement that writes NULL now fails until it has a column list. |

Lengths are checked by the tasks. If the table gets a shorter one after planning, the publisher reads the staged files again.

## Primary keys

The key is the property `keelson.primaryKey`, set only when a table is created or replaced: a metadata change on an upsert would abort other engines' transactions.
Adopting the stored key would turn an `INSERT` into an upsert silently, so a script that omits it is refused. Other engines ignore the key, so each upsert also
counts the stored rows per key, at 16 bytes per key and no further read.

## Overwritten versions

No client can prevent another's unconditional PUT, and the overwrite removes every trace from the log. The evidence is therefore a separate file in `_delta_log`, which
all clusters see and which is deleted with the table. An entity tag changes when a table is copied, so the file has a digest of each commit's first 256 bytes,
which include a random id. A check costs one request for the file and up to eight parallel ones.

The first version failed three existing tests with a false alarm: a paused publisher may create a cleaned version again. Only a replacement by another engine counts now.

A late commit below the cleaned log is recognized by the gap after it. One that directly precedes the log looks like an interrupted cleanup, and is not reported.

## What Spark 4.1.3 with Delta 4.4.1 and delta-rs 1.5 showed

- With six fractional digits for instants, Keelson's partition texts equal Spark's for all 13 tested columns, including NaN, exponents and special characters.
- delta-rs formats the decimal partition value -999.99 as `-999.-99` and then fails on it, so the test's negative decimals are whole numbers.
- delta-rs writes an empty partition value as such. It and Keelson read that as NULL, as the protocol says, and Spark as the empty string. Keelson keeps refusing to write one.

One table has all partition types, because each Spark statement takes a second or more. The four tests take 30 to 50 s on a busy machine.
