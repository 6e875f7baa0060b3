# A truncated output had exit status 0

**Found by.** An independent model tester of clients and guards.

**Symptom.** An export to a full disk had 165,670 of 1,000,000 rows and no error.

**Cause.** `PrintWriter` discards write errors, and nothing called `checkError`.

**Fix.** Each page and the end of each command check it. A closed pipe, as with `| head`, ends the download with status 1.

**Test.** `ClientFailureTest.failsAndEndsTheDownloadIfOutputCannotBeWritten`.
