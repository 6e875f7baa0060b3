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

## What is left

- The first commit of a publisher still takes 70 round trips, after about 15 for the fence. Pipelining it without predictions would halve that, if a timeout made its successor start without a pipeline.
- A commit with a rejected row runs its checks without a pipeline too. Only its rows need that.
- The server plans about 60 statements per commit, because poolers rule out prepared statements. The identity of the database and the OIDs are each read four times, and could be read once.
- Transactions in different databases could run concurrently, if the request named each group's database.
- A Delta commit takes the time of about 12 sequential storage requests. Its checks and deletion vectors could be prepared while the checkpoint is collected.
- The tables of a batch commit after the first could be published concurrently.
- Manifests of pending writes are read once for the rows and once for the marker's digest.
