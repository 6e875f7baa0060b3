# Two declarations of one topic ended at different commits

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** Their totals differed in 10 of 10 queries, as in 272d3c3b.

**Cause.** Each `KafkaBoundedSource` resolved its own end offsets, and counted only its own scans. Each declaration of a Delta table or a directory
also read its own version or listing. The copies of one PostgreSQL database already shared a snapshot (services-12).

**Fix.** The sources of one plan share `InputVersions`, whose keys are canonical paths, or a topic and its cluster id. The planner registers all scans
before it lists the splits of any.

**Test.** `KafkaBatchReadTest.declarationsOfOneTopicEndAtTheSameCommit` and `compactedReadContinuesToTheSameCommitInAllPartitionsAndDeclarations`, and `InputVersionsTest`.
