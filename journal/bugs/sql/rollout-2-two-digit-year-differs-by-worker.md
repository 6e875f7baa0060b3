# rollout-2: a two-digit year depends on the worker's release

**Found by** an independent model tester of the operator's tools.

**Symptom.** Under an upgraded leader, a stream job in Trino's dialect counted one value of `parse_datetime(born, 'yy')` under 2052 on a worker of e39a200f, and under 1952 after that worker's upgrade.

**Cause.** The plan passes the first year as a further argument, which the kernel of e39a200f ignores. No declared change covers the call, so the leader does not exclude such workers.

**Fix.** Open.

**Test.** `system-tests/known-issues/upgrades/two_digit_year_differs_by_worker.py`, with `KEELSON_E39A200F` set to that release's launcher.
