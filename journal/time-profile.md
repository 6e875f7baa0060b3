# Where the night run's time goes on 600 workers

## Method

One [night run](../docs/night-run.md) of 786f8e7f with the attempts' DEBUG log: 6 billion scans, 2,000 partitions, beside the billing stream at 300,000 events/s. The table is its second, fault-free batch job, a **single run**.

**The worker count is the full one, but neither the machine count nor the data is.** No more than 500 machines were available, so the 600 workers ran in pairs on 300 two-core virtual machines.
The scan read 0.3 TB, a hundredth of the scans in the real 40 TB. The store was MinIO on 80 two-core machines. The network is tunnelled, and costs CPU time at both ends.
Equal CPU probes took 8 to 36 ms on the workers' machines, and 10 to 19 ms on four fifths of them.

`sample-host.py` read each machine's counters every 200 ms, and `profile-job.py` combined them with the log. A machine has finished a phase at its last first result; three to nine machines had none in a phase, and count only in the core time.
The core time of a phase is that of all 600 cores from the end of the previous phase until the 90%.

| Column | Measured as |
|---|---|
| Compute | User time of the workers, with the JIT, the collector and the stream's tasks |
| Send | Kernel time, and other processes. That is TCP and the tunnel, but also writes to the page cache. |
| Disk | I/O wait. Nothing spilled, and the shuffle files fit in the page cache. |
| Stolen | Time in which the hypervisor ran something else |
| Store; shuffle; no task | Idle time while a worker's task was running and blocked; while its tasks lacked input; while it had none |

## The table

**The job took 85.3 s. The limit is about 40 s, so the job takes 2.1 times the limit.** Times are seconds from the logged submission, and shares are percent.

| Phase | Start | 50% | 90% | Last | Tail | Compute | Send | Disk | Stolen | Waits: store | Shuffle | No task | Why the last ones were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Submission | -4.2 | | | 0.0 | | | | | | | | | The leader plans alone. |
| Scan | 0.0 | 30.2 | 31.9 | 35.6 | 3.7 | 17 | 21 | 0 | 11 | **47** | 0 | 4 | Slower machines. Four of the last seven tasks had stayed in the queues of two machines with 20% and 52% stolen time. The other three were second attempts. |
| Deduplication | 35.6 | 39.6 | 40.0 | 40.8 | 0.8 | **40** | 24 | 0 | 8 | 0 | 2 | 26 | Waiting for others. The last five tasks were second or third attempts, assigned at 39.1 to 40.2 s. |
| Window | 40.8 | 48.1 | 50.3 | 51.2 | 0.9 | **31** | 23 | 0 | 10 | 1 | 10 | 25 | Slower machines, with 19 to 37% stolen time, and tasks that others took over only at 49.6 s. The median task waited 2.9 s for its input. |
| Lane days | 51.2 | 52.9 | 53.8 | 53.9 | 0.1 | 15 | 22 | 0 | 12 | 0 | 15 | **35** | Waiting for others: a stage of 64 tasks follows one of 2,000. |
| Legs and shipment facts | 53.9 | 60.1 | 60.7 | 62.8 | 2.1 | **32** | 28 | 0 | 11 | 0 | 16 | 12 | A slower machine. One task ended 1.3 s after all others, where the CPU probe took 1.4 times the median and 31% was stolen. |
| Prices | 62.8 | 65.3 | 65.5 | 65.9 | 0.4 | **34** | 17 | 0 | 8 | 0 | 14 | 26 | Slower machines: the last tenth had four times the median's stolen time. |
| Revenue and overhead | 65.9 | 67.7 | 67.9 | 69.6 | 1.7 | 23 | **32** | 0 | 14 | 0 | 16 | 14 | Waiting for others: the last two stages have 13 tasks and one. |
| Invoices and statements | 69.6 | 77.8 | 77.9 | 78.4 | 0.5 | 18 | **25** | 0 | 13 | 8 | 13 | 23 | Waiting for others: a chain of eight stages ends in one task. |
| Commit | 78.4 | | | 81.1 | | | | | | | | | One publisher |
| From 0 to the end | | | | 81.1 | 10.2 | 20 | 20 | 0 | 10 | 20 | 5 | 24 | No tail came from larger tasks: in the three large shuffles, the largest task had 1% more rows than the median. |

| Single requests in that run | Typical | Slowest |
|---|---|---|
| Stream event until it is visible | 1.49 s | 4.45 s for the slowest 1% |
| Small job | 0.09 s | 0.19 s at the 95th percentile; 18 jobs are too few for the 99th |

## The limit

| Part | Count | Seconds |
|---|---|---|
| Reading the input | The store delivered 294 GB during the scan. With `curl` on all workers' machines instead of Keelson, it delivered 10.3 GB/s, and its median machine was idle for 9% of the time. | 28.6 |
| Shuffles after the scan | The workers received 237 GB. Receiving cost `curl` 11 core-seconds per GB; sending is not counted. | 4.4 |
| Computing | 0.7 microseconds per scan on 600 cores, which is [an estimate](first-release-figures.md#distance-from-the-roofline). The workers used 1.6. | 7.0 |

The parts are added, because no shuffle can end before the scan. The bytes are those of today's plan, with its repeated attempts, so a better plan would lower the limit.

## What stands in the way

- **The scan runs at the store's limit**: 31.9 s until the 90%, against 28.6 s, while the workers wait. Only fewer bytes, or other work during the scan, shorten it.
- **After the scan, the cores are idle for 43% of the time, mostly without a task.** These 43 s have a limit of 11 s. A stage starts when its input stage has ended, and 20 stages form the critical path. This is coordination, and the largest possible gain.
- **The tails add 10.2 s.** Tasks stay in the queue of a slow machine, and their second attempts start late.
- **Submission and commit take 6.9 s** on one machine each.

Nothing was optimized after this measurement.

## With the fault schedule

The third job took 112.5 s, and recomputed 2,209 task-seconds, through a pause of 40 workers, the leader's isolation and the loss of 60 workers. Its four tables had the digests of the fault-free job, the invoice totals agreed with the scans,
and the stream's totals were exact over 61.6 million events. DuckDB was not run at this size. In a rehearsal with 120 million scans on 12 machines, a sample of 59,421 invoice lines equalled DuckDB's.

## Faults of the system that the run showed

- **The stream's lag exceeded its interval of 2 s without a fault** (L30, K21). The publication to PostgreSQL took 0.7 to 2.1 s per checkpoint during the scan, and the other steps about 0.2 s. The first two publications took over 5 s. Why was not traced.
- **Workers were excluded as slow 97 times** during four large jobs, and returned 66 times (slow-1). Stolen time of up to 52% explains some. The others were not examined.
