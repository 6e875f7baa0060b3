# Sinks that the server bounds

## Problem

One publisher applies each commit in one transaction. It called `KafkaProducer.send` per record, and sent PostgreSQL arrays of text that the server parsed, inserted and hashed. Parallel transactions would show readers
part of a checkpoint, so the publisher had to do less.

| Roofline | |
|---|---|
| Kafka | A compressed row is about 20 bytes, so 3 million rows/s are 60 MB/s for the publisher. A broker decompresses and validates one connection's batches on one thread. |
| PostgreSQL | One server process. The benchmark measures its `COPY` beside each run. |

## Kafka

A batch's producer id, sequence number and timestamp are outside its compressed records. Tasks therefore stage those records, and the publisher adds a header and a checksum.

| Choice | Alternative, rejected by reasoning |
|---|---|
| `KafkaProducer` keeps the transaction, and `BatchSender` sends under its id and epoch | An own transactional client would replace tested fencing and recovery. Injecting batches into the producer's accumulator needs far more reflection than two fields. |
| One batch in flight per partition | Several would need the producer's logic for out-of-order retries. A topic with few partitions and slow replication is now bound by round trips. |
| The publisher stores the partition count as a hint, and partitions again if a task's count differs | Tasks that ask the brokers would block checkpoints during an outage. |
| The publisher combines batches below 32 KiB | 2,000 small tasks would cost 2,000 round trips per partition. |

## PostgreSQL

The tasks' columnar rows were already cheap to convert, so the publisher encodes binary `COPY` while the server stores earlier rows. `COPY` cannot return the [checksum](postgresql-checksums.md). The publisher therefore computes the server's
hash itself, for tables that store exactly what they get, and compares 128 rows of each commit with the server's result. An upsert uses `COPY` while a sample of its keys is new. A conflict rolls back to a savepoint, at most half of the rows, and `INSERT` continues.

No timeout of the server ends a `COPY` whose client is paused. The publisher's successor terminates that session, as it already did for other statements.

## Results

`SinkBenchmark`, 7bc79b7c against 1c24691e, alternately, on an idle 32-core AMD EPYC machine that ran five benchmarks at once, with all files on tmpfs. Rows have four columns. One broker with 16 partitions shared 8 cores with the benchmark,
and took commits of 3 million rows. PostgreSQL 15 shared 4, and took 400,000. The rates cover the publication, in thousands of rows per second.

| | Before | After |
|---|---|---|
| Kafka, without keys | 1,713; 1,924; 2,039 | 3,683; 4,475; 4,321 |
| With keys | 1,438; 1,674; 1,687 | 3,806; 5,324; 4,743 |
| The tasks' CPU time per row without keys, ns | 384; 351; 353 | 277; 297; 272 |
| PostgreSQL, appends | 210; 240; 252 | 1,350; 1,480; 1,671 |
| Its text `COPY` | 1,402; 1,664; 1,595 | 1,450; 1,596; 1,471 |
| Its binary `COPY` | 2,015; 2,800; 2,330 | 2,195; 2,545; 2,800 |
| Upserts of new keys | 98; 107; 121 | 625; 565; 632 |
| Text `COPY` with that key | 779; 772; 809 | 751; 751; 744 |
| Binary `COPY` with that key | 949; 989; 929 | 966; 870; 929 |
| Upserts of stored keys | 83; 92; 87 | 93; 101; 92 |

A whole job at 3 million rows/s, `stream-run --kafka-sink` with one broker for input and output, did not finish its 40 s of input within 90 s in any of three runs. The benchmark's single consumer
decoded one record at a time. With eight consumers that decode groups, commit 3a40bfaa sustained the rate on 2.3 to 2.5 worker cores, and all totals were correct. The benchmark's process, which needs about 3 cores
to produce that rate, then took 4.1 to 4.3, so one consumer thread could not have kept up. The lag p99 was 5.98, 0.92 and 0.93 s in three runs on an idle 32-core EPYC machine with files on tmpfs. The cause of the first, which was also the machine's first, was not found.
An earlier run, on a host that withheld half of the CPU time, printed nothing within 75 s.

For stored keys, a trial on 16,000 hot rows took 13.5 microseconds per row, 11.6 with binary arrays, and 7.5 without the server's hash of the new row. Both changes were kept, but that gain did not carry over to a
large table, where it is about 7%. The cause was not isolated.

## Compression and encoding

Compression was 20% of Nexmark's q0, and JSON encoding 12%. These are nanoseconds and compressed bytes per record, as the second fastest of 40 alternating passes on a loaded Xeon.

| LZ4 | Billing event, 204 bytes | Bid, 264 | Row of q0, 171 | Four numbers, 86 |
|---|---|---|---|---|
| Acceleration 1, as in Kafka's client | 397; 71 | 494; 112 | 404; 91 | 98; 19 |
| 4 | 359; 74 | 340; 116 | 239; 95 | 98; 20 |
| 8. Kept | 348; 76 | 307; 120 | 215; 97 | 96; 20 |
| 12 | 339; 76 | 297; 123 | 194; 101 | 95; 20 |
| A Java compressor that looks for matches only at commas and braces. Not committed | 239; 95 | 288; 139 | 173; 99 | 119; 28 |

The compressor for JSON was expected to be four times as fast at an equal size. Prose was not measured, and probably grows more than these records do.

Not measured by themselves: staged bytes are no longer copied as their buffer grows, dates are computed without `LocalDate`, batches have 512 KiB instead of 256, and the publisher waits for responses instead of polling every 2 ms.
Encoding column by column, and several connections per broker, were not tried. The admin client's requests around each commit are 5 to 11% of a short Nexmark job; they are safety checks, and were left alone.
