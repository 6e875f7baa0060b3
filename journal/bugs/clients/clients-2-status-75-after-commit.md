# Exit status 75 after a commit

**Found by.** An independent model tester of clients and guards.

**Symptom.** A loss of the quorum during the download gave "safe to retry", and the retry inserted the rows again.

**Cause.** The error of one read became the status of the whole command.

**Fix.** After the submission, a failure gives 76 with the request id if a retry can help, and otherwise 1 with the fact that the job has
committed. A 5xx response of a proxy, and a refused token after a lost response, are unknown outcomes too.

**Test.** `ClientFailureTest.neverReportsSubmittedJobAsWithoutEffect` and `reportsErrorOfProxyAsUnknownOutcome`.
