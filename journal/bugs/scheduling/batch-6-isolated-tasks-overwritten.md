# Tasks that needed isolation overwrote each other

**Found by** an independent model tester of batch scheduling.

**How it showed.** After two restarts of both workers, a job stayed at 2 of 200 tasks on an idle cluster, without a wait cause.

**Cause.** A stage that is assigned at once kept polling tasks for a worker that the first of them had reserved. Each reservation replaced
the previous one, whose task was then in no queue.

**Fix.** The dispatcher polls no task for a reserved worker. `TaskIsolator` owns the reservations, and the status names them. A reservation
moves to another worker after 10 s, doubling each time, so that a runaway task no longer blocks an isolated one (a part of K18).

**Test.** `RetrySimulationTest.isolatesEveryTaskOfAStageThatIsAssignedAtOnce` and `movesAnIsolatedTaskAwayFromARunawayTask`.
