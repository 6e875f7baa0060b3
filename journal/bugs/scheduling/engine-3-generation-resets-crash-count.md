# A restarted stage forgot its crashes

**Found by** an independent model tester of the engine under faults.

**Symptom.** A poisoned task that read a nondeterministic stage had killed 12 workers, and its job was still running.

**Cause.** Each crash lost an output that a rerun does not reproduce. That replaces the stage and its readers, whose new tasks had no failures.

**Fix.** The new tasks inherit them, also when a recursive job is planned again. A random key can send the row to another task each time, which cannot be told from
workers that fail one after another. So the restarts after crashes have their own limit, above a tenth of the workers. The cost: a small cluster that loses ten workers with their disks in turn can fail such a job.

**Test.** `RetrySimulationTest.limitsCrashesThatDiscardNondeterministicInput` and `keepsCrashCountWhenARecursiveJobIsPlannedAgain`.
