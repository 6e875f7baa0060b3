# Reruns took every slot while another job waited in the workers' queues

**Found by** an independent model tester of scheduling and recovery.

**How it showed.** Eight reruns ran on nine slots, ahead of four waiting tasks.

**Cause.** The budget applied only while another job had tasks that were not yet assigned.

**Fix.** Tasks in the workers' queues count as waiting too.

**Test.** `RecoveryBudgetSimulationTest`.
