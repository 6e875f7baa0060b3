# An interrupt during the submission was ignored

**Found by.** An independent model tester of clients and guards.

**Symptom.** After Ctrl-C, the statement ran on and replaced its table.

**Cause.** The handler acted only once the client had the job's id, and a dumb terminal had no handler.

**Fix.** `JobCanceller` exists before the submission and waits for the id. After 5 s it closes the connection, which ends the planning, and
warns that a job may exist. A job that commits before the cancellation arrives stays committed.

**Test.** `ClientFailureTest.cancelsJobWhoseSubmissionWasInProgress`.
