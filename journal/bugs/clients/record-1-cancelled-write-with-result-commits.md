# record-1: the cancellation of a committed write with a result gets status 204

**Found by** an independent model tester of the clients' request history.

**Symptom.** A Trino client cancelled an `EXPLAIN ANALYZE INSERT`, or a query with a dead-letter table, whose job had finished since its last poll. It got status 204, although the rows were committed. That breaks P16.

**Cause.** `StatementRunner.cancelStatement` takes every `DELETE` of a finished job with a result for the closing of that result, also if its URI precedes the first page.

**Fix.** A `DELETE` closes a result only if its URI has the parameter `page`. A client gets such a URI only with a page, which follows the commit.

**Test.** `TrinoClientTest.refusesCancellationOfCommittedWriteUntilItsResultIsOpened`.
