# 300 million scans per worker

Galvor's workers each handle a billion scans, and earlier cluster runs gave them 10 million. These runs have 12 one-core workers of 2 GB, each its
own rack, 14 one-core storage nodes, 2,000 partitions, and the stream at 300,000 events/s on the same workers. The input is 3.6 billion scans, about 150 GB.
Each figure is one run. A storage test and a profiler ran beside parts of the large runs without faults.

## Time

| Seconds | 10M per worker, warm | 300M per worker, cold | 300M, an earlier build |
|---|---|---|---|
| Scans of all tables | 19.1 | 452 | 483 |
| Deduplication; window | 8.3; 6.8 | 128; 129 | 119; 147 |
| `lane_days` to the shipment facts | 8.0 | 94 | 155 |
| Prices, revenue and overhead | 8.2 | 50 | 123 |
| Invoices | 6.9 | 63 | 110 |
| The job, with submission and commit | 63.2 | 935.5 | 1,149.9 |
| Worker-microseconds per scan | 6.3 | 3.1 | 3.8 |

The target is at most 1.1 times the time per scan of the small run, and the ratio is 0.49. The small run pays for 2,000 partitions of 60,000 rows, so it is a weak
reference, but no phase is slower per scan at volume. The earlier build lacks, among other changes, run-length encoding and the eviction policy of `disk-pressure.md`.

Only the invoice window spilled, 1.1 GiB. The indexes of a shuffle take 16 KB per map, or 1 to 3 MB per worker, and fit their cache. The disks peaked at 49 bytes
per scan in total, and at 11 to 19 GB each, since faster workers take more tasks.

## Faults

With the fault schedule the job took 955.0 s, within its bound of 1.1 T + 12 s. Its tables had the same digests as without faults, the invoice totals agreed
with the scans, and the stream's totals were exact. The lag p99 was 1.17 s without faults and 1.12 s with them, and the small jobs' p95 was 0.30 and 0.25 s.

The difference of 20 s understates the faults, because this run was warm and its scan took 38 s less. The loss of one worker at 72% lengthened its stage by
70 s. In all, 740 task-seconds were recomputed, which is 7.0% or 0.84/N, and **misses** the target of 0.5/N. No large stage had a checkpoint, so the lost worker's share of
the scan and of every later stage ran again.

## Where a core's time goes

Over the job, a worker's core was 36% in user mode, 28% in the kernel, 8% stolen by the host and 27% idle.

- **Idle** is almost all waiting for the store, in the scan and in the large sink. In the two large shuffles the sampled cores are 0% to 2% idle.
- **Kernel** time is mostly the test machines' network. In the profiles of one worker, its tunnel process and the device's kernel thread took 20% to 22% of the core.
- Reading shuffle blocks from disk takes 3% to 6% more. The workers wrote 171 GB and read 292 GB. A read needs about 25 KB of each map's file, and these
  disks read ahead by up to 8 MB, probably more than 2 GB of page cache can keep. Advising the kernel of the access pattern needs native calls, and was not built.
- The final aggregations of `device_bias`, `lane_days` and `lane_revenue` take 33 s for 18 s of tasks per worker. Each reads 4 million blocks of about 2 KB.

## Workers of 8 cores

Four workers with 8 slots and 24 GB ran 320M scans with adaptive partitions, beside a stream of 100,000 events/s. Both outputs were verified. The job took 131.5 s, and
189.5 s with the fault schedule, which here pauses and then destroys a quarter of the cluster. The stream's lag p99 was 1.04 and 5.42 s.

The machines limited this run, so it says little about the engine's speed. The scan took 85 s, because each worker reads through one one-core storage node. In the shuffles
a worker moved about 90 MB/s each way, the rate of its tunnel, while 70% of its CPU time was idle. During the faults, workers abandoned four threads that did not end within 3 s of
their cancellation. They were probably checkpoint uploads that waited for the saturated store.

## Extrapolation to 40 TB

**Not measured.** This is 600 billion scans on 600 such workers, with 2,000 partitions.

| Quantity | Estimate | Basis |
|---|---|---|
| Scan | 25 to 67 min | 1.5 microseconds per scan with 700 storage cores, the ratio above; 100 times 40 s with the 160 of the 600-worker run |
| Later stages | 26 min | 1.56 microseconds per scan, as above |
| Spilling | 13 min | A reducer has 300M rows, against 1.8M above, so **these runs did not test it**. About 70 more bytes per scan are written and read, at 8 ns each, and encoded. |
| Uneven waves | 8 min | 3.3 tasks per worker take four waves. |
| T | 1.2 to 1.9 hours | The sum |
| Local disk | About 65 GB per worker | 49 GB of outputs, and a task's fetched input and spills |
| Shuffle index | 4 MB per worker and shuffle | 250 segments of 2,000 entries |
| A late loss of 10% | 11 to 15 min | A tenth of the scan, and then one task of each of three large stages in sequence |

Ten times as many partitions should remove most of the last wave, and shorten that recovery.

## Real-size partitions with sub-partitions

**Question.** Do partitions of 300 million rows stay near the roofline once they leave the page cache, and what does one lost worker add there? One machine cannot answer this,
because its page cache holds every shuffle that its disk does. The test has 12 one-core workers with 4 GiB, 3.6 billion scans and 12 partitions.

**Answer.** The partitions' size no longer matters, and the job is at 2.1 times the CPU floor of 0.385 microseconds in user mode. These are single runs of 5a8f735f. The job took 574.8 s, where the run above took
935.5 s with partitions of 1.8 million rows; that run had other machines and the stream beside it.

| Stage | Seconds | User | Kernel | Idle | Stolen | Disk read, written, GB |
|---|---|---|---|---|---|---|
| Scans | 240 | 26% | 23% | 47% | 4% | 2, 53 |
| Deduplication | 94 | 48% | 31% | 9% | 11% | 72, 85 |
| Window | 101 | 56% | 27% | 7% | 10% | 66, 86 |
| `legs` to the rated shipments | 48 | 74% | 18% | 3% | 5% | 56, 25 |
| Prices | 17 | 78% | 15% | 5% | 2% | 17, 10 |
| Invoice lines and their files | 36 | 43% | 23% | 25% | 9% | 9, 10 |
| The job | 566 | 42% | 24% | 27% | 7% | 235, 281 |

Waiting for the disks took 1% of the time. In the scan, the storage nodes were 10% to 41% idle, and their hosts took another 8% to 37%.

A worker that was killed during the prices lengthened that stage from 17 to 95 s, and the job by 82 s. Its 971 lost tasks ran on all 11 others, and took 458 task-seconds, or 42 s each. The rest is the sources: the cluster
read 144 GB in that stage, because a source reads a whole partition to serve any of its ranges, and the lost ranges lay in all 12 partitions. The cores were 31% idle. With 2,000 partitions one worker's ranges lie in at most 55 of them,
but a loss of 10% again touches nearly all. Keeping a partition's ranges on few workers is the next thing to try.
