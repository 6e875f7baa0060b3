# Two declarations of one topic end at different commits

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** Their totals differed in 10 of 10 queries, as in 272d3c3b.

**Cause.** Each `KafkaBoundedSource` resolves its own end offsets.

**Fix.** Not attempted.

**Test.** The known issue `final/compacted_topic_scans_differ.py`.
