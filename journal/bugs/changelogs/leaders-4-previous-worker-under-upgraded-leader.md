# Under an upgraded leader, workers of e39a200f wrote the former values

**Found by** an independent model tester of the leader. It covers leaders-4 and operations-8, batch jobs, and leaders-5, a stream job.

**Symptom.** While masters and workers were upgraded together, or after a worker had gone back, one Debezium date became both `20822` and `2027-01-04`, and one `regexp_like` was both true and false.

**Cause.** The fixes of operations-1 and operations-8 covered only upgraded workers under an earlier leader.

**Fix.** Until protocol version 7 is active, `MixedReleases` gives a batch job the former values on all workers. An upgraded worker then selects the former kernels (`PreviousKernels`), and its Debezium, Avro and Protobuf decoders give the former values; the first fix covered only Debezium's text.
Workers register with their release, and an affected stream job is placed only on upgraded ones. The first fix gave its sources an option that e39a200f refuses, which failed the job and missed workers without a source task.
Refusing the submission instead would have stopped such jobs for the whole activation delay.

**Cost.** Batch jobs get these corrections only after the activation. Such a stream job has only the upgraded workers. Under a leader of e39a200f, it [fails](rollout-7-former-leader-runs-upgraded-job.md) on a former worker.

**Test.** `MixedReleasePlacementTest`, `StageRuntimeTest`, `KafkaStreamPlanTest.changedJobExcludesPreviousWorkers` and `batchJobHasCurrentValuesOnceNoPreviousWorkerCanRunIt`, and the former values in the tests of the three formats.
