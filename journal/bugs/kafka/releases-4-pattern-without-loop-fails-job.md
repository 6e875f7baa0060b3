# releases-4: an upgrade fails a job whose `topic-pattern` matches its output without a loop

**Found by** an independent model tester of upgrades.

**Symptom.** One statement wrote a topic, and another copied a pattern with that topic to a Delta table. The upgraded leader failed the job, and refused its unchanged resume.

**Cause.** `StoredSinkLoops` and `ClauseChecks` compare every source with every sink, whether or not the source feeds it.

**Fix.** Both use `SinkLoops`, which refuses a matched topic only if the events of the pattern reach it, also through other tables that the job writes and reads. Every source reaches the dead-letter table.

**Test.** `KafkaStreamPlanTest.refusesMatchedTopicOnlyIfEventsOfPatternReachIt`.
