# A successful `cluster start` was refused when repeated

**Found by** an independent model tester of clients, the master group and status.

**Symptom.** `cluster start --allow-env NAME` succeeded without the variable, but only once.

**Cause.** The check applied to every existing directory.

**Fix.** It applies only if a node would start, and the command inherits the list from an earlier one.

**Test.** `KeelsonCommandTest.refusesToStartExistingClusterWithoutItsVariables`.
