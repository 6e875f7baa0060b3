# The night run on 598 workers, beside the first release

## Method

Commit 35cae6ea generated 6 billion scans and ran the night run with 2,000 partitions, and then f316c2a ran it on the same machines and input. There were 600 workers at first.
The tunnels of two machines were broken during the first cold job, so they were removed; the second removal may have overlapped the first seconds of the fault-free job, which recomputed one task.
Two other machines had broken links during the cold job of f316c2a, and its fault-free job logged no suspicion. Its T of 163.8 s is above the 143.4 s that ce982b9 took on another set of
machines. Against that earlier run, the gains are 1.53x without faults and 1.72x with them.

The comparison of a sample with DuckDB was stopped to save machine time. Instead, the row count and the sum of row hashes of all four tables were compared between the run of 35cae6ea with faults
and that of f316c2a without them, and were equal.

## Totals

Eight storage nodes served about 770 MB/s and accepted about 390 MB/s.

| Seconds | 598 workers: 35cae6ea | f316c2a | 60 workers: 35cae6ea | f316c2a |
|---|---|---|---|---|
| Scans; partitions; storage nodes | 6 billion; 2,000; 80 | | 600M; adaptive; 8 | |
| First job, cold, without the stream | 138.0 | 233.0 | 74.8, 70.2 | 106.5, 100.1 |
| T, without faults | 93.8 | 163.8 | 62.7, 65.9 | 93.9, 85.7 |
| With the fault schedule | **108.2** | 200.3 | 71.3, 74.1 | 119.8, 92.2 |
| Recomputed task time | 1,973 | 2,628 | 215, 167 | 310, 184 |
| Stream lag p99, without faults | 1.12 | 1.10 | 0.97, 0.84 | 1.03, 0.85 |
| With faults | 3.15 | 3.08 | 2.44, 2.46 | 3.05, 6.27 |
| Small job latency p95, without faults | 0.16 | 0.25 | 0.14, 0.22 | 0.30, 0.29 |
| With faults | 0.24 | 0.22 | 0.21, 0.27 | 0.21, 0.41 |

In every run the stream's totals were exact, the invoice totals agreed with the input, and the tables' digests were equal with and without faults. At 598 workers
they were also equal between the two commits. Both cold jobs there met two machines with broken links.

| Measure, at 598 workers unless noted | Measured | Target |
|---|---|---|
| With the fault schedule, against f316c2a | 1.85x | 1.65x: met |
| T, against f316c2a | 1.75x | 1.6x: met |
| Time that the faults add | 14.4 s | 0.1 T + 12 s: met |
| The rack's pause and the leader's isolation together | About 4 s | 5 s for the pause: met |
| Stall after the loss of 60 workers | 8.9 s | 10 s: met |
| Stream lag p99 with faults | 3.15 s | 3 s: **MISSED** |
| Throughput per worker, against 60 workers | 69% | 80%: **MISSED** |
| 60 workers, cold, against Spark 4.3's 505.7 s on an earlier set of such machines | 7.0x | 7x: not run side by side |
| 1,000 workers | [Not run again](first-release-figures.md#separate-machines) | 3x faster than 60 |

The roofline is the sum of reading the input at the store's rate, sending the shuffled bytes, the shuffles' requests, and 0.7 microseconds per scan:
31 + 5 + 4 + 7 s at 598 workers and 31 + 5 + 1 + 7 s at 60. T is 2.0 and 1.5 times that.

Four workers of 8 cores took 131.5 s for 320M scans, and 189.5 s with faults that each hit a quarter of the cluster, which **misses** the bound.

## Phases without faults

| Wall seconds | f316c2a | 35cae6ea | Its task time per worker | What changed |
|---|---|---|---|---|
| Submission | 3.9 | 4.1 | | |
| Scan | 39.8 | 41.5 | About 35, mostly waiting | It writes 76 GiB instead of 118. The store needs 31 s. |
| Deduplication | 13.3 | 5.6 | 3.2 | Prefetching, packed rows, fewer bytes |
| Window | 11.5 | 9.5 | 4.3 | Packed rows, fewer bytes |
| From `lane_days` to `shipment_facts` | 30.7 | 12.3 | 3.1 | A broadcast of 69 MiB of pages replaces two shuffles of all scans. |
| Prices and lane revenue | 15.0 | 5.8 | 1.7 | The discounts are broadcast too. |
| Overhead rounds and surcharges | 16.2 | 2.0 | 0.1 | Two stages instead of 16 |
| Invoices and statements | 29.9 | 9.4 | 5.1, mostly uploads | Nine stages instead of 17; proxies |
| Commit | 3.1 | 3.3 | | |

The changes were not run apart at this size. Their own figures are in `join-pages.md`, `join-chains.md`, `split-windows.md`, `two-level-exchange.md` and `short-tasks.md`.

## Faults

The three faults ran in one job, so their costs come from its timeline. The rack paused at the end of the scan, and the leader was cut off during `lane_days`; the next stage
began about 4 s later than without faults. The loss of 60 workers lengthened `priced_shipments` from 2.9 to 11.8 s. The remaining stages took about 2 s more on the smaller cluster.

## What remains

- The scan is 44% of T and did not get faster. Its tasks fill about 35 of its 41.5 s.
- The window's shuffle has no prefetch, and takes 9.5 s for 4.3 s of tasks. The longest task of the window and of `legs` takes 4.2 s, as long as a worker's whole share, so the hot shipment and the slowest machines set both times.
- Submission and commit take 7.4 s on one machine each.
- While two machines reached only some of their peers, no task of `legs` finished for about 5 s of the cold job. They were probably relays of its broadcast; this was not traced.

## The history check on 72 machines

Commit 8245f5ce passed one round of 120 s with seed 8842, without TLS, on 60 workers, 3 masters and 8 MinIO nodes. It had 233 acknowledged submissions, about 22,000 table reads, 195 rejected stale
writes, and epochs 2 to 8. The faults came from outside: a rack cut off for 18 s, a one-way partition between racks, each master isolated once, a paused worker, six workers that died with their disks, a drain, and
power losses of one worker, of all masters, and of one master whose disk was then emptied.

Two earlier starts were stopped without a verdict, because their drain used the submitter token, which the masters refuse. In the first, the masters had also exited because the bucket did not exist yet.

## Sub-partitions, read-ahead and slow-worker detection on 60 machines

One machine cannot answer two questions. Do workers whose processors differ by 2x, and whose network costs CPU time, get excluded as slow during the night run? And how much of the scan's
waiting for a remote store does read-ahead remove? Sixty workers are the smallest cluster with a lost tenth and a paused rack, and they are the base of the throughput per worker.

95390b11, 6661d097 and again 95390b11 ran on the same machines and input; [performance](../docs/performance.md#separate-machines) has the totals. These are the last two fault-free jobs:

| Wall seconds | 6661d097 | 95390b11 |
|---|---|---|
| Scan | 21.1 | 20.7 |
| Deduplication and window | 6.9 | 7.4, with the shuffle of `shipments` |
| From `lane_days` to `shipment_facts` | 6.4 | 4.3 |
| The remaining stages | 7.3 | 6.5 |
| Submission and commit | 3.5 | 4.2 |

- Read-ahead gained nothing. The scan read about 1.15 GB/s from eight storage nodes with both commits, so the store is probably the limit; its load was not sampled.
  Then only fewer bytes, or other work during the scan, can shorten half of T.
- In each of two cold jobs, two workers were excluded for about 6 s as 5 to 13 times slower, near the end of the scan. They were different workers each time and no fault was
  injected, so these were probably false; JIT compilation on the only core is the untested guess. No warm job had an exclusion.
- The run of 6661d097 with faults is missing: the benchmark's newer client failed on a status without `tables`.

## Ranges and sub-partitions on 600 and 1,000 machines

Two questions need these sizes. What are T and the time with the fault schedule at 600 workers, beside 6661d097 on the same machines? Most changes since then concern what appears only
there: scan stragglers, late backups, and the recovery of lost partitions by the whole cluster. And do 1,000 machines keep the throughput per worker? A thousand workers of 176 MB
do not fit into the 125 GB of one machine.

No more than 500 machines were available, so neither size ran. The first question is asked of 435 workers instead, with the same 10 million scans per worker and 7.5 workers per storage node.

aef4f791 ran first and 6661d097 second, once each; [performance](../docs/performance.md#separate-machines) has the totals. The gain of 1.08x is so far from 1.4x that further runs would not have changed the answer.

| Without faults | 6661d097 | aef4f791 |
|---|---|---|
| Tasks | 51,610 | 31,020 |
| Leader CPU-seconds | 44.0 | 32.3 |
| Task-seconds: scan | 8,551 | 8,261 |
| Deduplication, with its table | 1,151 | 947 |
| Window | 1,466 | 1,406 |
| Invoice lines and their files | 1,517 | 606 |
| All stages | 15,228 | 13,610 |

- The scan is 61% of the task time and did not change. At 10 million scans per worker a partition fits in memory, so sub-partitions and ranges, the main changes, have nothing to gain here.
- Tasks fill 31 of the 63 s per worker, so half of the run is still idle. The submission alone took 4.6 s.
- The faults added 20.6 s against 18.8 s, and 1,192 against 838 task-seconds were recomputed. The cause of that difference was not traced.
- The leader was cut off at 0 s and replaced at 1.8 s. Its successor had read the stream job and its queued messages at 3.8 s, and published the next checkpoint at 6.7 s. That is the stream's lag p99.
- No worker was excluded in the cold job, where one reported 83 runnable threads of its own. One was excluded in the third job; its probes were as slow after the job had ended, so that was probably right.

## The benchmark's methods in detail

`--seed` chooses the victims and shifts each fault by up to 3 points of progress. If the job ends before a fault starts,
the command fails. `--help` lists all options.

| Option | Effect |
|---|---|
| `--computed-input` | The job computes its input in its scans, so only the output needs storage. The generator's CPU time replaces the store's read time. The command prints it separately, extrapolated from 8 million scans per slot. |
| `-D batch.shuffle.partitions=N` | With one partition per 56 million scans, the partitions have the size of the [deep run's](deep-run.md). |
| `--separate-hosts` | The local workers cannot read each other's files. Each is pinned to its share of the command's cores, and a thread takes 0% to 30% of each core. They still share one page cache and the loopback network. |
| `--faults-first` | The job with faults runs first, on colder JVMs. |
| `--distribution DIR` | The local cluster runs another build, such as an unpacked release. |

| Check | When |
|---|---|
| The billing totals equal the producer's, and the visible event count never decreases | Always |
| Every small job returns the expected rows | Always |
| The invoice totals agree with the input and with each other (`check-nightly.sql`) | Always |
| The four tables have the same row counts and sums of row hashes with and without faults. The command always prints them, so that builds can be compared. | With faults |
| DuckDB computes the same four tables | `--oracle`; local files |
| DuckDB computes the same invoices for about 100,000 shipments of sampled customers. The largest customers are excluded, and the three intermediate results that depend on all scans come from Keelson. | `--sample-oracle`; any size |

| Figure | Definition |
|---|---|
| Batch wall time | From the submission until the client sees `SUCCEEDED` |
| Stream events/s | The rate that the producer achieved. It is one thread; the command warns below 95% of the requested rate. |
| Stream lag | From Kafka's acknowledgement of a batch of events until PostgreSQL shows as many events, polled every 25 ms |
| Small job latency | From the submission until the client has the rows |
| Leader CPU-seconds | The CPU time of whichever master leads during the batch |
| Splits, requests, bytes and peak disk | The sums of the [workers' metrics](../docs/workers.md#monitoring), sampled twice per second. An existing cluster needs `--worker-metrics`. |

`benchmarks/cluster/run-on-hosts` starts MinIO, Kafka, PostgreSQL, masters and workers over SSH, generates the input and runs the benchmark.
`benchmarks/cluster/hosts.sh` describes the hosts file and the settings. Without SSH, run `start-host`, `inject-faults`,
`drive-night-run` and `stop-host` on each host by other means.

On such hosts each victim injects its own fault, and prints a line when it does. Those lines, not the benchmark's own, say which
nodes failed and when. A silent death is a stopped process, so its
kernel still acknowledges packets.

Start the workers with `KEELSON_LOG_LEVEL=DEBUG`, so that they log when each attempt was assigned, had its input, started and ended. Sample each worker host, and collect
the samples and logs in one directory per host. The hosts' clocks must agree.

```sh
benchmarks/cluster/sample-host.py eth0 WORKER_PID... > samples.csv
benchmarks/cluster/profile-job.py HOST_DIRECTORIES job-status.json 0,1,2 3,4   # the stage ids of each phase
```

For each phase, this prints when half, 90% and all of the hosts had finished, how the cores were used until the 90%, and how the last hosts differed. It assumes one core and one slot per worker.

`benchmarks/stream-run` takes the same options for an existing cluster, Kafka and PostgreSQL. It prints the rate, the lag, the longest gap
between commits and the leader's CPU time for each period, and verifies the totals at the end. Hosts with the role `broker` form a replicated
Kafka cluster. On an existing cluster you inject the faults yourself.

```sh
benchmarks/stream-run --server URLS --kafka BROKERS --postgres JDBC_URL --postgres-user billing --checkpoint-millis 2000 \
  --events-per-second 3000000 --producers 40 --kafka-partitions 40 --seconds 150 --report-seconds 15
```

`--deduplicate` runs the view that ignores retransmissions, and `--kafka-sink` writes one row per event to Kafka. The lag is the time from the
confirmation of an append until the sink holds as many events as were confirmed by then, so it does not show one partition that trails the others.
