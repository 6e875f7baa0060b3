# A request id reused in another directory reported success without output

**Found by** an independent model tester who checked a record of requests against the promises.

**Symptom.** `keelson run` with the same script and request id printed the outcome of the first directory's job.

**Cause.** The request digest omits `baseDirectory`, against which relative paths resolve.

**Fix.** The log stores that directory. A retry from another one is refused if a table's path resolves differently. Jobs of earlier releases have no stored directory and are not checked.

**Test.** `MasterNodeTest.refusesRequestIdFromAnotherDirectoryOnlyIfTablePathsDiffer`.
