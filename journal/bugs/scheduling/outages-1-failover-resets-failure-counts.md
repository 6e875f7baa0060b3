# Each failover gave a poisoned job more workers

**Found by** a model that read the scheduler while it fixed batch-4.

**How it showed.** In the simulator, with a failover after each crash, one task had killed seven workers and its job was still running. A stream job did not fail either.

**Cause.** The counts of crashes and errors were only in the leader's memory.

**Fix.** `FailureLog` logs the changed counts of a batch job at most five times a second, with the worker of each isolated attempt. A new leader waits 35 s
for that worker, and then counts a crash. A stream job logs its counts and the workers that it has silenced. The workers that were only suspect with a task's earlier attempts
are logged too, and count unless they register within those 35 s. That lowered the workers that a task can freeze under constant failovers from six to four. The fourth remains, because a worker
that no leader saw fail may have stopped in an orderly way.

**Test.** `RetrySimulationTest.limitsCrashesAcrossFailovers` and `StreamRestartTest.keepsCrashCountAcrossFailovers`, and the two tests after each.
