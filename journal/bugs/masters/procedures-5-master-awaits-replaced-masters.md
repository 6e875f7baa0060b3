# procedures-5: a master waits for masters that have been replaced

**Found by** an independent model tester of the operator's procedures.

**Symptom.** After two replacements, the third master never rejoined with an empty or old disk, and `node replace` reported success.

**Cause.** Its vote gate asked only the members of its own log.

**Fix.** It also asks its `--masters` and every master that calls it. The most recent report still decides whose reports are needed, and a further report can only raise the gate's bounds. `node replace` refuses to report a member that does not follow.

**Test.** `ReplicatedLogTest.memberRejoinsAfterAllThatItKnowsHaveBeenReplaced`.
