# A stream kept reading from a fenced Kafka broker

Found by an independent model tester of commits and connectors. A partition looked idle, its windows closed, and 69 punctual events became late.

**Cause.** A broker without its controller keeps answering as the leader, and the client asked only that broker for metadata.

**Fix.** `LeaderMonitor` asks the in-sync followers every second, and adopts metadata with a higher leader epoch. A response without records counts only
while a majority of the in-sync replicas has answered in the last 5 s.

**Cost.** A reader also connects to the followers. One that reaches too few of them reports the partition as unreachable, and holds the watermark back.

**Test.** `KafkaFencingTest.runningReaderMovesToTheNewLeader`.
