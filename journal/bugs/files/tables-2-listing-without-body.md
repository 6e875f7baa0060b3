# An S3 listing without a body was read as empty

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** Behind a proxy that closed the connection after the headers, a query skipped files, the sweep deleted a table's committed
files, and an INSERT wrote a second version 0.

**Cause.** The SDK parses a missing body as a result without entries.

**Fix.** `S3ResponseVerifier` buffers each XML response inside the SDK's retry loop and requires a complete root element. That covers
listings, multi-object deletions and multipart uploads. A truncated page without a continuation token is an outage, and an object body
without any framing is compared with the object's length. Each listing page is now held in memory once more.

**Test.** `S3ServerFaultsTest.retriesIncompleteListing`, `reportsOutageIfNoResponseHasBody` and
`refusesTruncatedListingWithoutContinuationToken`.
