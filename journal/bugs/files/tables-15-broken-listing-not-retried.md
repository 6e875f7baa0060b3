# A broken S3 listing was not retried

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** One listing that ended before its Content-Length failed a job with `INTERNAL_ERROR`.

**Cause.** The SDK's XML parser throws exceptions that its retry strategy does not retry and that `S3Location` did not translate.

**Fix.** `S3ResponseVerifier` reads the body before the parser does, and turns a failure into a retry. After six attempts it is
`SERVICE_UNAVAILABLE`.

**Test.** `S3ServerFaultsTest.retriesIncompleteListing`.
