# A follower's crash delays queries of a topic with two replicas

Found by an independent model tester of the Kafka and PostgreSQL fixes, as a regression of ledger-3.

**Cause.** A new client waits until a majority of the in-sync replicas confirms the leader.

**Not fixed.** A leader whose follower has crashed gives the same responses as a deposed one whose successor is unreachable. The wait stays, because the
alternative silently omits committed records.

**Test.** `KafkaFencingTest.batchReadIsRefusedWhileNoFollowerConfirmsTheLeader`, an expected failure.
