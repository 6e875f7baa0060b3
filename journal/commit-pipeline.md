# A stream's commit in three round trips

## Problem

One PostgreSQL commit made 70 sequential round trips, counted by a proxy, of which four carried rows. At 50 ms per round trip a publication took 3.6 s, and the lag p99 was 7.7 s at an interval of 2 s.
Sinks were published one after another, so ten Delta sinks at 25 ms per storage request had a lag of 9.7 s.

The 70 statements are about 25 checks, and each exists because of a bug: restored tables and markers, renames, poolers, cascading foreign keys, and so on.

## Options for PostgreSQL

| Option | Judgment |
|---|---|
| One guard query over a catalog fingerprint, beside the existing path | Rejected by reasoning. Every check would exist twice, and a fingerprint that omits one catalog is a silent wrong result. |
| A PL/pgSQL function or `DO` block that makes the checks in the server | Rejected by reasoning. It also duplicates the checks, and needs a privilege that roles need not have today. |
| Send the previous commit's queries ahead, and serve the checks from their results | Rejected by reasoning. Several queries have a parameter from the marker, so they never equal the previous ones. |
| Run the unchanged checks on predicted results, collect their statements, and verify the predictions when the results arrive | Built. The checks exist once, and the server executes the same statements in the same order. |

`SqlSession.execute` returns the result that the same query had in the previous transaction, and `StatementPipeline` compares it with the actual one. A query that has no prediction costs one round trip, so a check that
is added later is correct without further work, and is pipelined from its second execution on. Results that change with each commit, such as hashes and transaction ids, are consumed by actions that run after the flush.
The marker rows change too, so the last pipeline reads them back as the next commit's prediction.

| Round trip | Content | Why it cannot join the next |
|---|---|---|
| 1 | Settings, names, the advisory lock, the token, the columns and the markers | A stale publisher must take no row lock and fire no trigger. The leader must learn that the commit is absent before it waits for another client's lock. |
| 2 | The checks of the rows and side effects, the rows, deferred constraints and the marker | The client verifies the predictions and the row counts, stores the rejected rows, and reports the write as in doubt. |
| 3 | The checksum and `COMMIT` | |

Two round trips would need the server to verify the first one's predictions, for example by raising an error. That would save 50 ms of a lag of about 750 ms at this delay, and was not built.

## What went wrong on the way

- The first version repeated the commit without a pipeline after any wrong prediction. The tests passed, and the first measurement had a lag p99 of 5.2 s: a new job's table is empty at first, so "the table has a row" changes once, and that commit took 3.5 s. A flush now corrects all its wrong predictions, and the commit is pipelined again.
- pgJDBC reads nothing while it sends a pipeline, and the server reads nothing while its own write blocks. `RETURNING` a hash per row can therefore deadlock them. For a plain table the server now sums the hashes in a `WITH` query.
  For other tables, and after any notice, a pipeline has at most 32 KiB, which fits in the socket buffers. A write timeout ends the remaining case: a function in a constraint or a default that raises megabytes of notices for the first time.
- With `sink.outside-changes` = `allow`, each commit rewrote a marker row before its lock was verified. It now writes that row only if it differs.

A pipeline is bounded by the socket timeout, also where a single statement could take an hour. The publisher that follows such a failure starts without a pipeline, so the commit still succeeds.

## Concurrent sinks

The leader concluded from "the first table lacks the commit" that no attempt had reached the other tables. For a stream that only shortened a `stop` after a lost attempt, so the inference was deleted.

| Option | Judgment |
|---|---|
| Publish the first sink alone, and then the others together | It keeps the inference, but takes twice the time of one sink. |
| Prepare all sinks together, and hold the others' last write until the first has succeeded | Transactions would stay open, and expire, for as long as the first sink is slow. |
| Publish all sinks together | Built. A sink can now hold a checkpoint that the PostgreSQL sink rejects, as it already could if that sink came second. |

Transactions stay in the order of the script, because a row that one role writes may reference a row that another has just written. A batch commit stays sequential, because it must change no table if the first refuses it.

## Results

A job aggregated 300,000 events per second into 1,999 groups, at an interval of 2 s. One master, two workers, Kafka, PostgreSQL 15, MinIO and a delaying proxy shared four cores of a busy Xeon machine.
Each run measured 15 s, so its lag is the greatest of at most 30 checkpoints. Release 0.5.0 and the new code alternated, and every run's totals equalled DuckDB's. Each case depends on only one of the two changes.

| Case | Change | Median publication before, ms | After | Greatest lag before, s | After |
|---|---|---|---|---|---|
| PostgreSQL on loopback | Pipeline | 336, 132, 234 | 114, 81, 70 | 2.2, 1.0, 1.7 | 0.9, 0.9, 0.8 |
| PostgreSQL at 50 ms per round trip | Pipeline | 3,995, 3,594, 3,978 | 259, 220, 223 | 12.6, 10.0, 11.2 | 1.2, 0.9, 0.9 |
| One Delta sink at 25 ms per request | None | 659, 325, 522 | 386, 466, 293, 316 | 3.0, 1.0, 1.6 | 1.1, 1.5, 0.9, 1.1 |
| Ten Delta sinks | Concurrent sinks | 5,743, 3,251, 4,386 | 1,253, 1,095, 722, 607 | 16.7, 9.2, 13.1 | 4.3, 3.5, 2.4, 2.5 |

Ten Delta sinks miss the target of 2 s. In the last two runs the four cores were 86 to 91% busy, and the workers used 1.6 to 1.7 of them. A third of the event rate changed neither that nor the lag, so the cost is probably in the
190 storage requests per checkpoint. About 100 of those belong to the commits, and 90 write and delete state files. More cores were not tried.

The publisher now also downloads up to eight staged files of a PostgreSQL commit ahead, as it did for Kafka. That was not measured.

## Independent test

One job wrote two PostgreSQL and three Delta sinks through 38 kills, pauses and database crashes, beside 203 outside statements that changed columns, triggers and constraints. All 355 observed PostgreSQL states and 2,155 Delta versions
were prefixes of a model's result. In 32 cases of restores, renames and edited markers, states and error codes equalled those of 0.5.0. The test did not cover PgBouncer, network delay, Kafka sinks, partitioned tables or several databases.

## What is left

- The first commit of a publisher still takes 70 round trips, after about 15 for the fence. Pipelining it without predictions would halve that, if a timeout made its successor start without a pipeline.
- A commit with a rejected row runs its checks without a pipeline too. Only its rows need that.
- The server plans about 60 statements per commit, because poolers rule out prepared statements. The identity of the database and the OIDs are each read four times, and could be read once.
- Transactions in different databases could run concurrently, if the request named each group's database.
- An upsert into a small Delta table is a chain of nine storage requests in eight steps: a GET and a HEAD of the log at once; a HEAD, two GETs and a HEAD of the file that the same committer wrote in the previous commit; the PUT of the new file;
  the PUT of the log; and a GET of the log. A committer that kept its last small file would save four of them. This is the next step toward 2 s with ten sinks.
- The tables of a batch commit after the first could be published concurrently.
- Manifests of pending writes are read once for the rows and once for the marker's digest.
