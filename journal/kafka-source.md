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

## From the socket to the decoder

**Roofline.** A billing event has 206 bytes with its record header, which LZ4 stores in 76 bytes and 16 sequences. Native LZ4 takes 80 ns for them on a loaded Xeon, and the JSON decoder about as long.
From their shares of a profile, the kernel's copy and the CRC add 30 ns, record parsing 20 and the aggregation 20. That is 230 ns, whereas four times the rate of a warm Flink DataStream job allows 185.

| Percent of the workers' samples without the JIT; fourth job of the totals; one loaded run each | Before | After | Change |
|---|---|---|---|
| Zeroing each response, and filling it from the JDK's temporary buffer | 4.4 | 0 | `FetchBuffers`: reused direct buffers |
| Copies in Kafka's LZ4 stream | 3.8 | 0 | Each 64 KiB block is decompressed into the decoder's array, and decoded at once |
| Record headers | 5.1 | 4.2 | The next record's start depends only on the length |
| JSON scan | 15 | 11 | [Vectors](json-decoder.md#scanning-with-vectors) |
| `CpuProbe` | 4.2 | 0.5 | A job that is catching up is not probed while all its slots are computing |
| LZ4, which is unchanged | 14.0 | 18.3 | |

The last row implies 23% less time in all. [stream-cpu.md](stream-cpu.md#after-the-changes-to-the-fetch-path) has the timed runs.

An idle source polled every 5 ms, in order to notice barriers. That was 27% of Nexmark's q3 and q8, whose readers mostly wait. A barrier now interrupts a poll of 50 ms, after which the network client had 12% of a profile that also included the master.

An own LZ4 decoder was expected to win, as the [Snappy decoder](parquet.md#snappy) does. None did, and none was committed. These are nanoseconds per record, as the fourth fastest of 100 alternating passes.

| Decoder | Billing event | Nexmark bid |
|---|---|---|
| lz4-java, native | 79 | 106 |
| aircompressor, native. Kept, as it was a dependency and reads direct buffers | 84 | 106 |
| aircompressor, Java | 152 | 184 |
| Java, words | 180 | 224 |
| Java, 32-byte vectors, a branch for long literals | 115 | 154 |
| The same without that branch | 140 | 167 |
| The same with the sizes of all sequences computed first | 164 | 192 |

The test of damaged batches found that a record with a negative offset delta was skipped without an error. It is now malformed input.

## Detecting a truncated log

Positions carry the leader epoch, which brokers from 2.7 check in each fetch; older ones are asked with a separate request. That
was expected to be enough. On a lone Kafka 2.6.3 broker whose log was emptied during a crash, a resumed job still skipped three new
records without an error, apparently because the broker kept its leader epoch. Each new connection therefore also fetches the last
batch again and compares its offsets, record count and timestamp. Its checksum would not do, because compaction rewrites batches.
