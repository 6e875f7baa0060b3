# A failover let a stream commit overtake a verified batch commit

Found by an independent model tester who checked client histories against the promises. A batch job moved a balance between two
tables, and the leader was killed. The amount was then billed and still owed.

**Cause.** A new leader ordered the queue by decision, but a batch commit holds its tables from its verification, which precedes
the decision.

**Fix.** A decided batch commit is always first in the queue of each of its tables, so a new leader puts batch commits first. That
needs no logged position, and therefore also applies to commits of earlier releases. An existing test asserted the wrong order,
and now asserts this one.

**Test.** `PartialCommitTest.verifiedBatchCommitPrecedesAnEarlierStreamDecisionAfterAFailover`.
