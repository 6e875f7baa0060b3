# A paused broker stalled stream readers and queries after Kafka had fenced it

**Found by** an independent model tester of brokers, as two leads.

**Symptom.** With two brokers, a pause of the leader just after the other had rejoined stalled a stream reader for over 180 s. A paused bootstrap server delayed queries by over 120 s.

**Cause.** A paused process accepts connections. Kafka's `NetworkClient` asks one broker for metadata, prefers a connection that is being established to a new one, and reports no connection as ready while that update is due.
So it kept waiting for the paused broker. A reader also waited for the timeout of its pending fetch, and the admin client of a `topic-pattern` chose a bootstrap server without a probe.

**Fix.** `MetadataFallback` asks further bootstrap servers and brokers, on connections of its own, while the metadata is overdue. A reader whose fetch is unanswered for 2 s refreshes its metadata, and closes the connection if a partition has another leader.
That admin client uses a probed server. The first attempt relied on `NetworkClient.ready`, which is false in exactly this state.

**Test.** `KafkaPausedBrokerTest`.
