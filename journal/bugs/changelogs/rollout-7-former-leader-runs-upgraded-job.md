# rollout-7: a former leader runs an upgraded job on former workers

**Found by** an independent model tester of the operator's tools.

**Symptom.** If a master went back before the workers, a job continued with former values, and the next upgrade asked for no acceptance.

**Cause.** Only an upgraded leader kept the job off former workers, and the stored plan had no trace of that.

**Fix.** Before protocol version 7, the stored plan of such a job lists a JAR URI that this release skips and that fails every task on e39a200f. A table option would have changed the identity of state, and a release number that the former leader does not know would have refused the resume after a downgrade.

An explicit resume or `REFRESH` under the former leader plans the script again, without that URI, and stays open.

**Test.** `KafkaStreamPlanTest.changedJobExcludesPreviousWorkers` and `JobClassLoadersTest`; for the resume, `system-tests/known-issues/upgrades/former_leader_resumes_with_former_meaning.py`.
