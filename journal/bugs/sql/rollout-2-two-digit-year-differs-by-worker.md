# rollout-2: `yy` gives another century on each release's workers

**Found by** an independent model tester of the operator's tools.

**Symptom.** In a mixed cluster, one job parsed `52` as both 2052 and 1952.

**Cause.** The kernel of e39a200f ignores the argument with the first year, and `SqlChanges` lacked the change.

**Fix.** The change `trino-two-digit-years` keeps such a stream job off former workers, and has a former kernel for batch jobs before the activation.

**Test.** Its line in `former_results.txt`.
