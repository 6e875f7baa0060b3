# manuals-1: a former leader drops the function results that a job keeps

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job had accepted `trino-word-boundaries`, and kept the former results because they compute its key. A master of e39a200f then led again, and the tasks restarted on an upgraded worker. The job kept running with the new results, so one key had two rows.

**Cause.** Only `Submission.suppressed_change_ids` selects the former kernels, and the former leader ignores ids that it does not know. The stored plan has this release's number, so `DeploymentCheck.verifyDeployment` skips the worker's check.

**Fix.** Before protocol version 7, `MixedReleases.markStoredPlan` clears the release number of a plan that keeps the former results of one of this release's changes. An upgraded leader sets it again at the deployment. Under a former leader, the worker fails the job before it writes, and a resume under an upgraded leader continues it.

**Test.** `MeaningChangesTest.workerRefusesJobWhoseFormerResultsPreviousLeaderCannotSelect`.
