# A delayed request created a job after its retry was refused

**Found by** the request checker of an independent model tester, in one run on an overloaded machine.

**Symptom.** Two requests with one id timed out, and a third got `SINK_CONFLICT`. A job that no client knew appeared 0.7 s later. It failed, and the tables were exact.

**Cause.** Inferred from those times: a refusal is not recorded, so each request with the id is planned anew.

**Fix.** Not attempted.

**Test.** None. `audit/tool_list_append_history.py` showed it. It also reports each such refusal as a violation.
