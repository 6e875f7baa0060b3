# The epoch mutation was detected only through a synthetic writer

**Found by** a model's review of the tests.

**Symptom.** With the sinks' token check disabled, real publishers violated only the order of attempts within one epoch.

**Cause.** No fault paused a publisher from before a failover until after its successor's write, except by coincidence.

**Fix.** `PAUSE_PUBLISHER_THROUGH_FAILOVER` does. It is no default, so the seeded schedules are unchanged.

**Test.** The last mutation command in `journal/history-check.md`, on three cores. With two workers for 180 s, three tokens of an earlier epoch followed later ones. With three workers, only an earlier
attempt did, so a single run can still miss it. Without the mutation, 120 s with five such faults had no violation.
