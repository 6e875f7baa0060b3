# Three million events per second, and the Kafka sink

## Machines

Three one-core masters, ten two-core workers, four four-core brokers, a four-core MinIO, and an eight-core driver with the producers and PostgreSQL.
Traffic between these virtual machines is tunneled and costs CPU time, and their speeds differ by up to 2x. The checkpoint interval is 2 s, and the nodes
had no AOT caches. Every figure is from one run. Topics had two replicas: with three, five brokers and 40 producers reached only 2.2 million events/s.

`KafkaProducer` and the event generator filled the driver at 1.7 million events/s. The benchmark therefore sends whole batches itself.

## The billing stream at 3 million events/s

A worker, the leader and a broker were killed about 30 s apart. The totals ran at the default of 4 tasks, and the deduplicated view at 8.

| Lag p99, s | Rate | Before the faults | Worker | Leader | Broker | Whole run | Final totals |
|---|---|---|---|---|---|---|---|
| Totals | 3.01M | 0.78 | 4.4 | 1.8 | 1.0 | 3.4 | Exact |
| Totals, with the warm spare | 2.6 to 3.5M | 0.57 | 2.5 | 3.9 | 5.9 | | Not compared |
| Deduplicated, up to 6.1 GiB of state | 3.03M | 2.7 to 3.2 | 9.7 | 6.2 | 5.8 | 9.4 | Exact |
| Deduplicated, with the warm spare | 2.5 to 3.1M | 4.4 | 8.4 | 4.3 | 2.6 | | Not compared |

The rate holds, but the lag stays within the interval only for the totals, and not through a worker loss. In the second run of the totals the lag stayed
at 2.5 to 6 s after the kill, while the producers were catching up and commits stayed frequent; the cause was not found. In the second deduplicated run the
slowest worker had no idle time. More tasks were not tried. The lag counts from an append's confirmation, so it omits the time for which a broker's loss blocks the producers.

All tasks merge at about the same time, and uploads then took 450 to 600 ms instead of 200. Merges are now paced. That change was not measured by itself.

## The Kafka sink

The job writes one row of about 80 bytes per event. The input was 1 million events/s, or as much as the producers reached.

| Version | The publisher's worker | Rows per second |
|---|---|---|
| Before | Two cores, one of 4 tasks | About 400,000, estimated from its traffic; the job fell behind the topic's retention |
| Staged files are downloaded ahead | The same | Less than the input of 620,000 to 730,000 |
| And Zstandard for staged files, LZ4 for records, and the kernel's socket buffers | The same | About 850,000, estimated from the growth of the lag |
| The same | Two cores, one of 8 tasks | Nearly 1 million: the median lag grew from 19 to 22 s |
| The same | Four cores, one of 8 tasks | 1 million, verified. The median lag fell from 6.9 s after the cold start to 3.0 s |

The leader used 0.13 to 0.20 cores at 250,000 rows/s, and 0.14 to 0.22 at 1 million. One publisher is enough, so commits stay single transactions.
`KafkaProducer.send` takes 60% of its time. Higher rates need tasks that stage finished record batches, and a transactional client that only stamps and sends them.

## A hanging marker

Kafka's transaction coordinator skips the marker of a partition whose leader it does not know, taking the partition for deleted. That would explain the hanging
transaction in [history-check-publishers.md](history-check-publishers.md). The coordinator's own state cannot tell the outcome, because the next publisher's initialization resets it.
An intent therefore names the last record of its transaction, and a `read_committed` fetch of that record tells whether it was committed. The tests
create the hanging offset with a request of their own; the broker's race was not reproduced. A batch job's marker, and a record that hangs itself, still need an operator.
