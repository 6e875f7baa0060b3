# A stream job could not resume after its sink's address had changed

Found by two independent model testers. Both `--resume` and a new job were refused after a move to a standby or a change of the
broker list.

**Cause.** The resume compared identities that contain the address.

**Fix.** A sink is the same if its canonical identity is, or if it holds the job's last published commit, which the verification
checks.

**Test.** `ResumedStreamTest.acceptsMovedSinkOnlyWithPublishedCommit`.
