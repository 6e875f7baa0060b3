# A delayed request created a job after its retry was refused

**Found by** the request checker of an independent model tester, in one run on an overloaded machine.

**Symptom.** Two requests with one id timed out, and a third got `SINK_CONFLICT`. A job that no client knew appeared 0.7 s later. It failed, and the tables were exact.

**Cause.** Inferred from those times: a refusal is not recorded, so each request with the id is planned anew.

**Fix.** Refusals are logged and fence earlier attempts; see [request ids](../../request-ids.md).

**Test.** `RequestSimulationTest`.
