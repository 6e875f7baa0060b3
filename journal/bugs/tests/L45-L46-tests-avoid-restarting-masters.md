# L45, L46: two tests were changed to avoid what follows a master's fault

**Found by** a model's review of the project's record.

**Symptom.** `TrinoClientTest` waited for all masters before it used the URIs of statements from before the leader kills, so no request reached a restarting master. `RackPauseTest` accepted any number of elections after the leader's pause.

**Fix.** The first test no longer waits. The second allows one election, no state but `UNKNOWN` for a worker, and 20 s for the registrations, after which all workers must stay `ALIVE` for 4 s. An independent model tester found its first version weaker, because those 4 s began at the resume. Both pass without a change of the system.

`ProcessCluster.restoreAllNodes` still waits for `/ready`, because the manual requires that before the next restart of a master. The status that made it necessary is [L36](../masters/L36-status-of-restarted-and-drained-nodes.md).

**Test.** `TrinoClientTest.keepsStatementsAndResultsThroughLeaderKills`, `RackPauseTest.rerunsNothingAfterTheLeaderPauses`.
