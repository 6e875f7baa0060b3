# A Kafka table with a wrong port ends the leader

**Found by** an independent model tester of the clients.

**Symptom.** With a PostgreSQL port as the bootstrap server, two masters exited with `OutOfMemoryError`.

**Cause.** Kafka's clients allocate the length that the first four bytes of a response state, and have no setting that limits it.

**Fix.** `BrokerProbe` sends ApiVersions with a bounded buffer, and the admin client and the producer bootstrap only from a server that
answered it. That costs one connection per client. The source's own client has a receive limit. Addresses that a real broker advertises are
not probed.

**Test.** `KafkaProtocolTest`. The known issue `history/advertised_address_ends_leader.py` shows that an advertised address still ends the leader.
