# batch-1: A recursion over RAND() lost rows after a worker loss

- **Found by:** an independent model tester of batch recovery.
- **Symptom:** Countdowns from random values ended above 0, and the job succeeded.
- **Cause:** The planner ends a recursion by measured row counts. A new generation drew other values, but kept the planned
  iterations.
- **Fix:** A stage that feeds a recursion is marked. If its output is lost and its rerun differs, the leader plans the job
  again from its first state. One logged plan step discards all earlier stages and their sink outputs. A check that the last
  iteration is still empty was rejected, because it would fail the job. Cost: such a job repeats all its work, and not only
  that of the descendants. The other uses of measured sizes, such as join pages, are checked or have a fallback at run time.
- **Test:** `LineageCheckpointSimulationTest.plansJobAgainWhenRandomInputOfRecursionIsLost` and
  `StagePlannerTest.marksNondeterministicStageThatFeedsRecursion`.
- **Across the upgrade:** The steps of 272d3c3b have no marks. A leader that reads one marks each stage that was planned while a recursion
  remained (`StagePlannerTest.marksRecursionInputsInStepsOfEarlierRelease`). `PlanStep.marks_recursion_inputs` identifies the newer steps.
