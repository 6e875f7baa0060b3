# Kafka source: fetching without KafkaConsumer

## Problem

With `KafkaConsumer`, a billing event cost about 550 CPU nanoseconds, of which JSON decoding was about 170. That is
1.8 million events per CPU-second before any operator runs. The consumer creates a record, headers, an `Optional` and
buffer slices per event, and its record loop led the profile outside the decoder.

## Method

`ConnectorBenchmark events` reads 5 million 190-byte events from four partitions of a local broker and decodes three
fields. A figure is the median of seven warm passes in one JVM, pinned to four cores that the broker shares. The two
builds ran alternately. The host (AMD EPYC, 32 virtual cores) had a load average of 30 or more, so wall times are noisy.

| Option | CPU ns per event, three runs | Wall ns per event |
|---|---|---|
| `KafkaConsumer` with a zero-copy deserializer | 564, 548, 548 | 710, 598, 690 |
| Own fetch loop on Kafka's `NetworkClient` | 352, 302, 356 | 500, 712, 611 |

The second build also has a fetch minimum of 256 KiB with a 10 ms wait, which was not measured by itself.

## Decision

The own loop stays. It builds fetch requests, skips aborted transactions and walks the records in the response buffer.
Kafka's library still does TLS, SASL, metadata, reconnection, checksums and decompression. The costs: those classes are
internal, so an upgrade of `kafka-clients` may need edits, and there are no fetch sessions or follower fetches. The
`KafkaConsumer` version is `RecordFetcher`, removed by the commit "Fetch Kafka record batches without KafkaConsumer".

`KafkaTest` compares the loop with `KafkaConsumer` on interleaved transactions under every codec, and restarts the
broker. `KafkaClusterTest` covers SASL over TLS, a moving leader and a compacted topic. Message formats before
Kafka 0.11 and log truncation after an unclean election have code but no test.

## JSON decoding

Each member prefix, such as `,"depot_id":`, predicts the next, so a known name costs one comparison. The guess was
60 ns per event. With events in the cache, the fastest pass took 61 ns to validate and 110 ns with three fields converted.
Parsing timestamps a word at a time gave 105 ns, which is within the noise.

## Detecting a truncated log

Positions carry the leader epoch, which brokers from 2.7 check in each fetch; older ones are asked with a separate request. That
was expected to be enough. On a lone Kafka 2.6.3 broker whose log was emptied during a crash, a resumed job still skipped three new
records without an error, apparently because the broker kept its leader epoch. Each new connection therefore also fetches the last
batch again and compares its offsets, record count and timestamp. Its checksum would not do, because compaction rewrites batches.
