# Checking concurrent writers and publishers from outside

**Problem.** Publication moved from the leader to workers, Delta commits became serializable, and sinks began to reject single
rows. The history check covered none of that. It compared only epochs, so it could not see a write with a stale attempt
number, and its only outside writer sent commits without rows.

**Serializability.** A search for a serial order is not needed, because the Delta log gives the order of the commits. Every
row of the ledger counts the rewrites that it has passed through and names the last one. Each version must then follow from its
predecessor by one append or one rewrite. With conflict detection off, 30 s without faults gave lost rows and a lost update.

**Finding a publisher.** A commit takes tens of milliseconds, so a random pause seldom hits a useful step. Thread names in `/proc`
would identify the worker, but only on Linux and not as a client sees it. The check instead pauses Kafka until a job's wait cause names
the worker. With the attempt fence off, one such pause made four Kafka topics go back to an earlier attempt. A Delta publisher
that resumes finds its commit applied and writes nothing, so only the ledger, which several jobs share, shows the mutation in Delta.

**Findings.**

- A NULL in a column that the script declares `NOT NULL` failed a stream job that had a dead-letter table. The sinks now check it.
- A resume was refused for five minutes because its Kafka marker was "part of an open transaction". The first guess was a transaction
  that the stopped job had left open. That defect existed and is fixed, but initializing a producer by hand did not end the wait. The
  broker's logs showed the cause: it was killed in `PrepareCommit`, logged `CompleteCommit` after its restart, and never wrote the
  commit marker to `__consumer_offsets`. An empty transaction would settle those offsets, but would lose records if the missing marker was
  an abort, so Keelson waits.
