# A `topic-pattern` that matches the job's own sink or dead-letter topic duplicates events

**Found by** an independent model tester of clients and connectors.

**Symptom.** The source is `scans_.*`, and the sink is `scans_all` or the dead-letter topic is `scans_rejected`. Expected: one record for one event, or a
refusal. Actual: 20 records after 10 s, and another with each checkpoint. Each dead letter is read as an event of NULLs. The job has no warning.

**Cause.** `TopicSet` selects every matching name, and no check compares the unbounded sources of a job with its sinks.

**Fix.** The planner asks the connector of each unbounded table about each sink and the dead-letter table. A pattern that matches such a topic of the same cluster is refused if its events reach that topic (releases-4).
A topic that `topic` names stays allowed, because that loop is written on purpose. The resume of an unchanged script is refused too; a first fix only warned, and the job kept duplicating.
A leader runs the same check for each running job of an earlier release (`StoredSinkLoops`), beside that job's recovery, because it asks the brokers for their cluster ids. The job fails, and resumes with a narrower pattern.

**Test.** `KafkaStreamPlanTest.refusesPatternThatMatchesAWrittenTopic` and `failsRunningJobOfEarlierReleaseThatReadsItsOutput`.
