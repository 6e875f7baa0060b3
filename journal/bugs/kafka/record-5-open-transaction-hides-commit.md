# Another producer's transaction hid part of a commit from a query

Found by an independent model tester who checked recorded requests against the promises. A query read 2,048 of the 4,096 records
of a successful job.

**Cause.** `latest-offset` was the last stable offset, which precedes the records behind any open transaction.

**Fix.** A publisher that finds such a transaction stores the end offsets of its commit (`HiddenCommits`), and a batch read
extends to them and waits. Always reading to the high watermark was rejected, because every long transaction would then stall
queries. Each commit costs two more broker requests.

**Test.** `KafkaBatchReadTest.batchReadIncludesACommitBehindAnotherProducersTransaction`.
