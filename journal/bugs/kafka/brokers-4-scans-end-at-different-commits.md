# Two scans of one compacted topic ended at different commits

**Found by** an independent model tester of the fixes to commits.

**Cause.** That of [ledger-6](ledger-6-compacted-read-mixes-checkpoints.md). Its fixed end then refused queries that only named the topic twice.

**Fix.** A batch job merges the scans of equal declarations into one, as for a view. That scan may move its end, so it needs no refusal. Different declarations keep the
fixed end. So do the scans of a stream job, because merging them would change the retained tables of its checkpoints.

**Cost.** The scan reads the columns of all references, and its rows are stored if they are used in different stages.

**Test.** `CompactedTopicPlanTest`.
