# rollout-3: a decimal's conversion to double fails on a worker of e39a200f

**Found by** an independent model tester of the operator's tools.

**Symptom.** Under an upgraded leader, a batch job in Trino's dialect failed with `ieee_math(VARCHAR, DECIMAL(18, 2)) returning DOUBLE is not supported`.

**Cause.** `TrinoCasts` plans the new operation before protocol version 7 is active.

**Fix.** Open.

**Test.** `system-tests/known-issues/upgrades/decimal_cast_fails_on_former_worker.py`, with `KEELSON_E39A200F` set to that release's launcher.
