# rollout-7: a former leader runs an upgraded job on former workers

**Found by** an independent model tester of the operator's tools.

**Symptom.** If a master went back before the workers, a job continued with former values, and the next upgrade asked for no acceptance.

**Cause.** Only an upgraded leader kept the job off former workers, and the stored plan had no trace of that.

**Fix.** Before protocol version 7, the stored plan of such a job lists a JAR URI that this release skips and that fails every task on e39a200f. A table option would have changed the identity of state, and a release number that the former leader does not know would have refused the resume after a downgrade.

An explicit resume, edit or `REFRESH` under the former leader planned the script again, without that URI. The stored plan now also has `ResumeMarker`, a call of an unknown type in a field that e39a200f reads only when it plans a successor. That leader answers with an internal error that names the marker, and still runs the job on upgraded workers. A job that keeps the former results of all its changes has no marker. An unknown release number was rejected, because the former leader catches only `KeelsonException` when it recovers a running job.

**Cost.** After a downgrade, such a job can only be rebuilt, or resumed after another upgrade.

**Open.** A changed call that was folded to a constant gets a marker only if the constant [looks like its result](../streams/L7-running-job-keeps-folded-constant.md).

**Test.** `KafkaStreamPlanTest.changedJobExcludesPreviousWorkers`, `JobClassLoadersTest`, and `MeaningChangesTest.previousLeaderCannotConvertStoredPlanOfChangedJob`; for the folded constant, `system-tests/known-issues/upgrades/former_leader_resumes_with_former_meaning.py`.
