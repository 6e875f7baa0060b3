# Request ids and refusals

## Problem

Two histories committed a script twice or without its user's knowledge.

- An id expired 24 hours, or 100,000 jobs, after its job had left the history. Queries shared both limits, so at 300 queries per second a nightly job's id
  would have lasted about eight minutes.
- Two attempts timed out, a third was refused, and the first then created the job. Nothing recorded the refusal.

## Keeping ids

| Option | Cost | Verdict |
|---|---|---|
| All ids in the replicated state | About 80 bytes per id in every snapshot; 2 GB a day at 300 queries per second | Unbounded |
| One object per id, read by every submission | A write and a read per query, and `SELECT 1` fails during a storage outage | Too expensive |
| Read the object only if the planned job has sinks | A retry whose planning now fails, as `CREATE TABLE AS` does, is told that it has no job | Wrong |
| Time-ordered ids, and refuse those below a horizon | Users choose ids such as `billing-2024-01-31`, and one wrong clock moves the horizon | Not general |
| Objects only for jobs with sinks, behind a fixed Bloom filter | One write per such job; 1 MiB of state | Chosen |

By calculation, the filter (2^23 bits, 5 hashes) sends under one new id in a million to the storage at 100,000 archived ids, 2% at a million and 40% at three million.
A full filter costs a read per submission, and never a wrong answer. [L33](bugs/masters/L33-request-archive-grows.md) lets the filter grow, and packs the objects.

The ids of queries still expire, after 100,000. An exact set of arbitrary ids needs either memory that grows or a storage read per query, and a repeated query writes nothing.

Queries also have their own history, bounded by count and by bytes. One that stored no file used to cost eight directory deletions, and now costs none.
The orphan scan deletes what a discarded attempt of it may have written.

## Making a refusal final

Refusing the id forever would forbid the documented retry after a repair. Client timestamps would let a clock decide. The log index, as a generation, changes with every record,
and is not part of the replicated state. The count of refusals is enough: a client cannot know a count before it is logged.

A new client sends 0, so there is no preliminary request. A stale attempt gets status 412 and the current count; only a client that is still waiting can act on that.
Evicting a refusal raises a floor for all ids, so memory is bounded and no fence is lost. After 10,000 refusals each new client pays one more round trip.

Three further cases came from reading the code:

- The REST server can refuse a large body for lack of memory before it knows the id. The client now treats a refusal as final only if the response has the generation header.
- An error after the submission's record, such as an oversized warning, was reported as a refusal, and the job was not started.
- An id with an unpaired surrogate was logged with a `?` instead, so its retry did not find the job. Such an id is refused.

## Tests

`RequestSimulationTest` fails for all 30 seeds without the logged refusal, and also without the archive lookup. `RequestStoreTest` replaces `ExpiredRequestsTest`,
which asserted the expiry. The batch jobs of `GarbageCollectorTest` now have a sink, because a query no longer evicts other jobs.

## Detailed rules

| The id | Response to an attempt |
|---|---|
| Was answered with the unfinished job of its [load key](../docs/loading.md#load-keys) | As for that job's own id |

The *generation* is the number of refusals in the log. A client sends the last one that it saw, or 0, in the `Keelson-Generation`
header. An attempt without the header gets status 412 if its id was ever refused, so such a client retries a refusal under a new id. If it closes its connection or the leader stops during the planning, or if it gets status 504, nothing is refused, and it can repeat the id. A logged refusal counts even if its response is lost. If an attempt got no response, and the next is refused by a response without the header,
the outcome is unknown. The masters keep the last 10,000 refusals; an attempt whose generation is older than all of them gets status 412 whatever its id is.
For attempts without the header they keep the ids of older refusals in a Bloom filter, so 2% of new ids get that status after a million refusals.

When a job with sinks leaves the history, its id moves to the [archive](../docs/masters.md#the-archive-of-request-ids) in the storage.
A Bloom filter, which grows from 1 to 15 MiB, lets a new id skip the lookup there: 0.3% of new ids need it after three million such jobs, 1% after ten million, and 36% after 26 million.
If the lookup fails, the outcome is unknown. The ids of the last 100,000 expired queries stay in memory only.

## The archive's format

`STORAGE/clusters/CLUSTER_ID/` keeps an `ExpiredRequest` of about 70 bytes per id forever: the id, and its job's id, outcome and user. These are not encrypted.

| Path | Content |
|---|---|
| `request-packs/LEVEL/UUID.pack` | Many ids, sorted by their UTF-8 bytes: blocks of 512 length-delimited records, a `RequestPackIndex` with each block's first id, position and CRC32C, and the length and CRC32C of that index as big-endian 32-bit integers |
| `request-packs/LEVEL/level` | An empty marker, which precedes the level's first pack |
| `requests/XX/REST`, the SHA-256 of the id | One record: a [load key](../docs/loading.md#load-keys), or an id that an earlier release has archived without a pack. It is never deleted. |

The leader writes new ids as a pack of level 0, and merges eight packs of a level into one of the next, so a million ids take at most about 50 packs.
A pack is immutable, and is deleted only after the merged pack is durable. A lookup lists and searches the levels in ascending order, so it cannot miss an id that a merge moves.
A crash or a deposed leader can only leave duplicates. The log names no pack, so an older log can use a newer archive.
