# A delayed EndTxn request duplicated Kafka records

**Found by** an independent model tester of commits and connectors.

It has the same cause as [commits-5](commits-5-committed-records-sent-again.md), whose file has the fix and the test.
