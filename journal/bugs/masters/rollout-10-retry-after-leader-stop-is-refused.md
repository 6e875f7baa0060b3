# rollout-10: a retry after a leader's stop gets status 412

**Found by** the model that repeated an independent tester's rolling upgrade, in 4 of 99 runs.

**Symptom.** A REST client without the `Keelson-Generation` header repeated its request id after the leader got SIGTERM. It got `STALE_GENERATION`, although it had seen no refusal. The stopping leader was e39a200f in three runs, and the current code in one.

**Cause.** Since [audit-4](audit-4-request-without-generation.md), such an attempt is stale if the log has any refusal of its id. Three kinds of logged refusal did not reach the client:

1. A stopping leader of e39a200f logs the cancellation of its planning as a refusal. The current code [does not](quorum-2-retry-after-timeout-is-refused.md).
2. A leader logs a real refusal, and stops or fails before it sends the response. The upgrade's workload has such refusals, so this probably explains the fourth run.
3. A leader logged a refusal although it answered `OUTCOME_UNKNOWN`, when it could not read an archived load key. This was found by reading the code.

Fifteen clients without the header submitted five kinds of script, one of them invalid, while the leader was stopped repeatedly:

| Leader | Faults | Status 412 for valid scripts | For the invalid one |
|---|---|---|---|
| e39a200f | 3 stops | 12 | 5 |
| Current code | 18 stops, 6 pauses of 4 s | 0 | 14 |

**Fix.** For the third kind, `RequestGate` logs no refusal with an unknown outcome.

**What remains.** The first two kinds. The log does not show whether a client has received a refusal, so ignoring either kind would let a delayed attempt commit after a received one, which is audit-4.
A stopping leader could wait for its pending responses, but that was not tried: it helps only requests that are refused anyway, and not after a crash.

**Test.** `RequestGateTest.unknownOutcomeDoesNotFenceRetry` and `MasterNodeTest.stopOfLeaderDuringPlanningDoesNotFenceARetryWithoutAGeneration`. `RequestGateTest.loggedRefusalFencesRetryAtNextLeaderAlthoughItsResponseIsLost` shows the second kind.
