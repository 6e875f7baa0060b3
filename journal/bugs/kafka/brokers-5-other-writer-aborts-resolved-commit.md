# Another writer aborted half of a resolved Kafka commit

**Found by** an independent model tester of the fixes to commits.

It has the same cause as [ledger-8](ledger-8-resolve-keeps-part-of-kafka-commit.md), whose file has the fix and the test.
