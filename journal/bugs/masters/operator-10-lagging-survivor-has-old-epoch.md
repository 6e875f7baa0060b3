# After the recovery from one master, workers and sinks rejected the leader

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The survivor had missed ten elections. No worker registered, and a table refused commits because it had seen a higher
epoch.

**Cause.** No step of the procedure raised the term.

**Fix.** The `raft` directory now names its master in the file `master-id`. A master that starts on another's log adds 1,000,000 to the
term. A copy of a log that this release has never opened is not recognized. A worker logs why it ignores a leader with an old epoch.

**Test.** `ReplicatedLogTest.continuesAboveAllEarlierEpochsAfterARecoveryFromALaggingSurvivor`.
