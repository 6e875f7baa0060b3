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
