# `cluster start` restarted nodes without their variables

**Found by** an independent model tester of the operator's procedures, as a lead.

**Symptom.** From another shell, the nodes of an existing cluster started without the variables of `--allow-env`, which fails the jobs that read them.

**Cause.** Only `cluster restart` checked them.

**Fix.** `cluster start` refuses in the same way on an existing directory. A variable that is no longer needed is removed by passing `--allow-env` without it.

**Test.** `KeelsonCommandTest.refusesToStartExistingClusterWithoutItsVariables`.
