# A batch query ended at a fenced Kafka broker's offset

Found by an independent model tester of commits and connectors. Two or three of 40 queries lacked one partition's part of a successful commit.

**Cause.** A new admin client took its metadata and offsets from whichever bootstrap server answered first.

**Fix.** Before it creates a client, `KafkaTable` confirms the topic's leaders with `LeaderMonitor`, and starts from the broker with the newest metadata.
A committer replaces its admin client after a failure, so its probes use current leaders too.

**Cost.** Each new client first opens a connection to every in-sync replica. It waits 0.2 s for a silent one, or until Kafka has removed that from a set of two.

**Test.** `KafkaFencingTest.batchReadEndsAtTheOffsetOfTheNewLeader`.
