# restarts-1: two kills of both workers can fail a job

**Found by** the model that repeated the regression script of batch-6 on 22 machines.

**Symptom.** Both workers of a cluster are killed and restarted twice during a wide stage. The job fails with `WORKER_CRASHED` for task 0 in 7 of 44 runs at 0e410ab1, and in 4 of 44 at e39a200f.
Two and six other runs ended without a verdict, because their precondition was not met.

**Cause.** The task moves to the second worker between the two kills of a round, so it is on three crashed workers after two rounds. The simulator shows that; the runs on processes were not traced.

**Fix:** open. The losses exceed the promised tenth of the workers, and the error is loud.

**Test.** `RetrySimulationTest.failsHealthyTaskIfBothWorkersAreKilledInSequenceTwice`.
