# record-3: an S3 error response that lost its body was not retried

**Found by** an independent model tester of the core and commits.

**Symptom.** A connection that closed after the headers of an error failed a batch job at once with an internal error, or ended the leader's garbage collection for its epoch.

**Cause.** Only the bodies of statuses 400 and 404 were verified. For others, the SDK's parser threw `UncheckedIOException`, which nothing translated.

**Fix.** `S3ResponseVerifier` reads every error body, and a failed read is retried. `S3Location` reports any other `UncheckedIOException` as an outage. The garbage collector's
thread logs an unexpected exception and continues.

**Test.** `S3ServerFaultsTest.retriesErrorResponseThatLosesItsBody`, which fails without the fix for statuses 403 and 412.
