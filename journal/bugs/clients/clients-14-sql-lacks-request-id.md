# The sql command refused the option that it advised

**Found by.** An independent model tester of clients and guards.

**Symptom.** After status 76, `sql --request-id` was a usage error.

**Cause.** Only `run` had the option.

**Fix.** `sql` has it too. The shell reuses the id when a statement with an unknown outcome is entered again.

**Test.** `ClientFailureTest.neverReportsSubmittedJobAsWithoutEffect`.
