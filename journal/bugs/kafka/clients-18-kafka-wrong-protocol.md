# A Kafka table with a wrong port ends the leader

**Found by** an independent model tester of the clients.

**Symptom.** With a PostgreSQL port as the bootstrap server, two masters exited with `OutOfMemoryError`.

**Cause.** Kafka's clients allocate the length that the first four bytes of a response state, and have no setting that limits it.

**Fix.** `BrokerProbe` sends ApiVersions with a bounded buffer, and the admin client and the producer bootstrap only from a server that
answered it. That costs one connection per client. An address that a broker advertised still ended the leader.

Probing those addresses was rejected, because a broker can advertise a new one at any time. `ResponseLimit` now checks every response of every connection before
it is allocated. That needs two package-private factories of `kafka-clients`, which `KafkaClients` calls by reflection, and a wrapper of the transport layer for SASL, whose
authenticator ignores the channel's limit. The first attempt lost the producer's count of closed connections, which `TopicSession` reads from its metrics.

S3 error bodies and whole-object reads had no limit either. pgJDBC 42.7.15 survived, in a heap of 128 MiB, every printable message type with a length of 170 MB or more during its login.

**Test.** `KafkaProtocolTest`, `KafkaClientsTest`, `S3ServerFaultsTest`.
