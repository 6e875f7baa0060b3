# rollout-7: a leader of e39a200f runs an upgraded job with former values

**Found by** an independent model tester of the operator's tools.

**Symptom.** The master went back to e39a200f before the worker, and both were upgraded again. A Debezium job of this release never stopped, and counted one date under `2022-01-09` and under `19001`.

**Cause.** Only an upgraded leader adds the option that former workers refuse, and only to the deployed plan. The stored job names this release, so the second upgrade asks for no acceptance.

**Fix.** Open.

**Test.** `system-tests/known-issues/upgrades/former_leader_runs_upgraded_job.py`, with `KEELSON_E39A200F` set to that release's launcher.
