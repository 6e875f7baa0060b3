# Two scans of one compacted topic ended at different commits

**Found by** an independent model tester of the fixes to commits.

It has the same cause as [ledger-6](ledger-6-compacted-read-mixes-checkpoints.md), whose file has the fix and the test.
