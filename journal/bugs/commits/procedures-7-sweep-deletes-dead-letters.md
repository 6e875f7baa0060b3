# The sweep of a failed stream job deleted its successor's dead letters

Found by an independent model tester of operator procedures. Every resume failed with "Staged file ... is missing".

**Cause.** A successor stages the dead letters of an inherited checkpoint under the ended job's id. That job's sweep kept them
only once their commit was stored.

**Fix.** A sweep skips the dead-letter table while one of the job's checkpoints is unpublished. Its other staged files there stay
until a later sweep, or for good if the job is never resumed. A job that has already lost such a file is not repaired.

**Test.** The worker's `PublisherTest.sweepKeepsTheDeadLettersThatASuccessorMayBeStaging`.
