# The deep run: a night that is both wide and deep

## Problem

The widest earlier run had 600 workers with 10 million scans each, and the deepest had 12 workers with 300 million each. The real night has 600 workers with a billion each.
Its documented 33 minutes were extrapolated from those two runs, and the engine had been tuned on the wide one. One machine cannot check that figure, because its disk holds a hundredth of such a shuffle.

## Method

The **deep run** gives each worker 250 million scans, which is about what the test machines' disks hold, in partitions of 56 million rows. No available store holds that input, so the job computes it
in its scans (`night-run --computed-input`). The generator takes about 190 CPU-seconds per worker, in place of the store's read time. At 16 million scans, the later stages had the same rows as with stored input, and the same bytes within 2%.

| | Deep run | Its base |
|---|---|---|
| One-core workers of 2 GB, on machines of 4 GiB | 450, in 15 racks | 32 |
| Scans | 112.5 billion | 8 billion |
| Partitions | 2,000 | 144 |
| One-core MinIO nodes, for the output and checkpoints | 46 | 4 |
| Core-hours per job | 130 to 170 | 10 |
| Equal CPU probes on four fifths of the machines | 6 to 12 ms | 9 to 16 ms |

The billing stream ran beside the job at 300,000 events/s, and a small job every 2 s. The machines' network is tunnelled, which costs CPU time at both ends. `sample-host.py` sampled each machine every 2 s, and `profile-job.py` combined the samples with the attempts' log.

## Where the time went at f8fc715c

These are **single runs**. The job took **928 s**, and **1,190 s** with the fault schedule, which ran first, on cold JVMs. The base took 713 s. The two jobs' tables had equal digests, their totals were consistent, and the stream and all 1,174 small jobs were exact. No other engine checked this size.

Times are seconds from the submission. Shares are percent of the core time until 90% of the machines had finished the phase. "Send" is the kernel and the tunnel, and includes file I/O.

| Phase | Base | Length | 50% | 90% | Last | Compute | Send | Disk wait | Stolen | Waits: store | Shuffle | No task | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Computed scan | 275 | 234 | 229 | 231 | 234 | **82** | 11 | 0 | 5 | 0 | 0 | 1 | A slower machine |
| Deduplication | 123 | **221** | 451 | 453 | 455 | 25 | **35** | 1 | 11 | 0 | **26** | 2 | Twice the median's stolen time |
| Window | 116 | **169** | 620 | 623 | 624 | 31 | **36** | 1 | 12 | 4 | 14 | 2 | Slower machines |
| Lane days | 10 | 9 | 632 | 633 | 633 | 12 | **47** | 0 | 19 | 0 | 10 | 12 | A second, narrow stage |
| Legs and shipment facts | 61 | 82 | 706 | 709 | 716 | **44** | 31 | 0 | 11 | 0 | 11 | 3 | A task of 0.9 s waited 10.9 s for input |
| Prices and lane revenue | 24 | **74** | 778 | 782 | 789 | 31 | **32** | 1 | 11 | 0 | 9 | 17 | A task of 0.4 s waited 11.8 s for input |
| Revenue and overhead | 11 | 17 | 799 | 802 | 806 | 11 | **38** | 1 | 13 | 0 | 22 | 16 | A chain that ends in one task |
| Invoice window | 89, with the next | 31 | 822 | 825 | 837 | 32 | **37** | 0 | 14 | 0 | 7 | 11 | More work, and a wait of 23.7 s |
| Files and statements | | 87 | 922 | 923 | 924 | 9 | 20 | 0 | 6 | **49** | 6 | 11 | A chain that ends in one task |
| The job, with its commit | 713 | 928 | | | | 40 | 27 | 1 | 9 | 5 | 11 | 8 | The tails add 38 s |

| Single requests | Typical | Slowest 1% |
|---|---|---|
| Stream event until it is visible; the maximum was 4.7 s, at the leader's isolation | 0.64 s | 1.49 s |
| Small job, without faults | 0.07 s | 0.58 s |
| Small job, with faults | 0.12 s | 0.73 s |

The leader used a third of a core.

### The limit

After the scan, the job needs three times the hardware's limit. With the scan, it needs twice the limit. The limit is an estimate.

| After the scan, per worker | Measured, s | Limit, s | How the limit is counted |
|---|---|---|---|
| Computing | 177 | 85 | A hand-fused program of the large stages needs 48% of their CPU time. |
| Kernel and tunnel | 220 | 87 | 7.9 of the 10.2 GB that arrived are necessary, at the 11 core-seconds per GB of [time-profile.md](time-profile.md). |
| Stolen | 72 | 19 | A tenth of the busy time |
| Idle | 219 | 30 | The store needs about 70 s for the invoice lines, and other stages could fill 40 s of that. |
| In all | **694** | **220** | |

The real 40 TB on 600 such workers would take **55 to 59 minutes**: four times the 694 s, and 13 minutes for the store. The lower figure allows for the [prefetch](range-prefetch.md), which a computed scan does not trigger.

### Findings

The gains are estimates, in seconds of the 928, and they overlap.

| | Finding | Evidence | Gain |
|---|---|---|---|
| 1 | Every reader waits for the slowest of 446 sources. | A deduplication task runs for 5.5 s after its slot has stalled for 6.4 s. In the window, the first range of a partition stalls for 5.6 s, and the later ones for 0.01 s. The sources are also uneven: fast machines hold up to 108 maps, and the median holds 65. | At most 100 |
| 2 | The shuffle passes through the disk too often. | For 3.7 GiB of input and 2.8 GiB of output, a worker of the deduplication read 12.4 GiB and wrote 7.3 GiB. The peak disk use is 57 bytes per scan. | About 30 |
| 3 | Requests grow with tasks times sources. | Two stages have 16,000 tasks that each ask 446 sources for about 25 KB. | At most 25 |
| 4 | Rows cross the network needlessly. | All 14 bytes of each scan are shuffled to find 1% of duplicates. Two partial aggregates send 17 billion rows each for 24 million groups. | 40 to 100 |
| 5 | The plan has a cliff. | The discounts of 281 million customers are no longer broadcast, and three stages only partition 266 GiB of stored rows again. | About 45 |
| 6 | The upload starts last. | The invoice lines are stored, and a later stage writes their files while half of the cores idle. | About 30 |
| 7 | Workers are excluded that are probably healthy. | There were 16 exclusions without faults. On the one worker that was examined, the slow probes ran beside its own threads. | About 10 |

Bytes are the most expensive resource on these machines. CPU time outside the worker process is 15 to 16 s per GB on 450 machines, and 8 s on 32.

| Fault | Effect |
|---|---|
| 30 workers pause for 20 s | About 1,400 tasks are recomputed, and the stage runs at a quarter of its rate. |
| The leader is cut off | The batch job hardly slows down. The stream has a gap of 4.3 s. |
| 45 workers die after 902 s | No new stage starts for 138 s. About 9,500 tasks run again, level after level back to the scan, because no large stage had a lineage checkpoint. They need about 80 s per survivor. |

## A stand-in on one machine

`night-run --separate-hosts` ran 112 million computed scans in two partitions on four workers of one core, on a machine whose other cores were busy. This is one cold job of e4da666c, which has the shuffle of f8fc715c.

| Finding | Measured in the stand-in | Reproduced |
|---|---|---|
| 1 | 72 splits took 26 of the workers' 417 CPU-seconds, which is about 110 ns per row. From its first request, a split took 2.8 times its CPU time, because it shares a core with a task. | The cause is. The size of the wait is not, since a reader has 4 sources instead of 446. |
| 2 | The workers wrote 83 bytes per scan, of which 43 are outputs. They read nothing from the disk. | Only the writes are. The workers share a page cache that holds everything, because the benchmark does not bound it. |
| 3 | 703 requests for 439 tasks | No. The count is tasks times sources at most, and four sources make it harmless. |

So the stand-in shows what a design costs in CPU time and written bytes. Waits and disk reads need separate machines.

## The three designs on 32 workers

**Question.** On the base, how do splitting on demand, push and [ordered pull](merged-pull.md) compare, and where does their time go? Does the loading of exact ranges end the repeated disk reads?
One machine cannot answer this, as the stand-in shows.

**Answer.** Both new designs end most of the waits and halve the disk reads, and neither is clearly faster on 32 workers. The job is **1.09 times** as fast as at f8fc715c, so the target of 1.3 is **missed**.
The cores of the two large stages are now busy, and half of that time is the kernel, the tunnel and stolen time. Only fewer bytes and cheaper operators can shorten them further.

These are **single runs** on cold JVMs without AOT caches, beside the stream and the small jobs. The jobs of this table ran one after another on the same machines, whose median CPU probe took 15 to 16 ms. Times count from the logged submission.
The last three columns are b339e9e8, which also has packed rows between operators; push also has 9034a442. All tables had the digests of f8fc715c. DuckDB did not check this size.

| Seconds | f8fc715c | Split on demand | [Push](push-shuffle.md) | Ordered pull |
|---|---|---|---|---|
| Computed scan; the generator takes about 213 | 244 | 236 | 300 | 244 |
| Deduplication | 156 | 124 | 81 | 89 |
| Window | 124 | 126 | 71 | 123 |
| **Those three** | **524** | **486** | **452** | **456** |
| Lane days | 10 | 11 | 48 | 10 |
| Legs, shipment facts and prices | 85 | 89 | 81 | 92 |
| Invoices, files and commit | 114 | 116 | 110 | 112 |
| **The job** | **733** | **702** | **691** | **670** |
| An earlier build of the design, on the same machines | | | 651 | 647 |

Push moves each transfer into the stage before, so only the sum of the three stages compares. In its lane days, a worker was excluded without an injected fault, because it "cannot fetch" from another; that cost about 38 s, and its cause was not found.
The pull run had two exclusions for a slow CPU, and a profiler was attached to one worker during its window. The earlier builds are 7d501a48 and 81354a14. They show that runs differ by more than the two designs do.

| Other figures | f8fc715c | Split on demand | Push | Ordered pull |
|---|---|---|---|---|
| Idle share of the deduplication | 17% | 14% | 2% | 0% |
| Idle share of the window | 4% | 4% | 6% | 10% |
| Disk bytes read in the deduplication, per byte of its input | 3.5 | 3.4 | 1.2 | 0.9 |
| Disk bytes read per scan | 111 | 110 | 59 | 54 |
| Disk bytes written per scan | 82 | 79 | 82 | 53 |
| Peak disk, bytes per scan | 51 | 51 | 52 | 52 |
| Received bytes per scan | 36 | 35 | 41 | 36 |
| Shuffle requests | Not counted | 140,000 | 98,000 | 168,000 |
| Stream lag p99, s | 2.0 | 1.2 | 1.1 | 1.2 |
| Small job p95, s | 0.24 | 0.28 | 0.31 | 0.31 |

The cause of finding 1 is confirmed. A split on demand took 56 ms of CPU time, but **1.1 s** from its first request until it was ready.

The fault schedule ran on a second set of machines, with b339e9e8. Three workers paused at 28%, the leader was cut off at 50%, and three workers died at 81%. Ordered pull took 656 s there without faults, in an earlier build.

| With faults | Split on demand | Push | Ordered pull |
|---|---|---|---|
| The job, s | 847 | 768 | 767 |
| Recomputed task-seconds | 1,778 | 1,408 | 1,422 |
| Digests | Not computed | Equal | Equal |

### Where the time goes with ordered pull

Shares are percent of the core time until the 90%. No tail is longer than a second.

| Phase | 50% | 90% | Last | Compute | Send | Stolen | Waits: store | Shuffle | No task |
|---|---|---|---|---|---|---|---|---|---|
| Computed scan | 242 | 244 | 244 | **88** | 9 | 3 | 0 | 0 | 0 |
| Deduplication | 333 | 333 | 333 | 42 | **41** | 17 | 0 | 0 | 0 |
| Window | 455 | 455 | 456 | **46** | 32 | 12 | 4 | 6 | 0 |
| Lane days | 466 | 466 | 466 | 26 | **44** | 19 | 0 | 4 | 6 |
| Legs and shipment facts | 524 | 525 | 525 | **63** | 22 | 7 | 0 | 6 | 1 |
| Prices | 557 | 557 | 558 | **62** | 16 | 6 | 0 | 12 | 4 |
| Invoices and files | 666 | 666 | 667 | 23 | 20 | 8 | **32** | 4 | 12 |
| The job | | | 670 | 59 | 21 | 8 | 6 | 3 | 3 |

After the scan, this job takes 426 s, which is 1.9 times the deep run's limit of 220 s.

## Push against ordered pull on 120 workers

**Question.** With the deep run's 2,000 partitions, which design is faster under the fault schedule? On 32 workers with 144 partitions, a block has 14 times as many rows, and a reader has a fourteenth of the sources.
One machine shows neither the waits for sources nor the disk reads. Two groups of 120 workers run the two designs at the same time, each over 30 billion scans.

**Answer.** Ordered pull finished first, in **893 s against 936 s**. Push was kept all the same, for the reasons below. These are **single runs** of b8d6af47 on cold JVMs, beside the stream and the small jobs, with 12 storage nodes per group.
The stream reserved four workers. The median CPU probes took 13.6 and 13.9 ms. The two jobs' digests were equal, and DuckDB did not check this size.

| Push: phase | Ordered pull's end | 50% | 90% | Last | Compute | Send | Stolen | Waits: store or pause | Shuffle | No task | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Scan, with its transfer | 261 | 337 | 339 | 340 | **70** | 20 | 7 | 0 | 0 | 3 | No tail |
| Deduplication, with its transfer | 380 | 430 | 442 | 442 | 35 | **37** | 15 | 0 | 5 | 8 | An owner was excluded for its CPU |
| Window, with the pause | 541 | 523 | 524 | 525 | **59** | 16 | 4 | 15 | 1 | 4 | No tail |
| Lane days | 552 | 536 | 536 | 536 | 26 | **38** | 16 | 0 | 10 | 9 | No tail |
| Legs, with the failover | 632 | 616 | 619 | 627 | **52** | 20 | 6 | 0 | 4 | 18 | Four exclusions, and reruns of scans |
| Prices | 665 | 665 | 667 | 667 | **45** | 16 | 4 | 0 | 19 | 15 | No tail |
| The loss of 12 workers, invoices and files | 890 | 933 | 933 | 934 | 28 | 21 | 7 | 15 | 8 | 20 | A chain that ends in one task |

| | Push | Ordered pull |
|---|---|---|
| The end of the window, s | 525 | 541 |
| Busy core time until then, s per worker, from the shares | About 475 | About 505 |
| The workers' CPU-seconds in the job | 63,066 | 64,562 |
| Size of the two large shuffles, GiB | 380; 324 | 399; 385 |
| From the loss until the next large stage starts, s | 96 | 74 |
| Recomputed task-seconds | 10,019 | 8,109 |
| Exclusions for the CPU; for a path | 7; 3 | 5; 1 |
| Received bytes per scan | 46.8 | 43.1 |
| Disk bytes read; written, per scan | 70; 91 | 60; 66 |
| Peak disk, bytes per scan; the limit is 60 | 58.0 | **60.8** |
| Requests, millions | 1.90 | 1.93 |
| Stream lag p99, s | 2.2 | 1.3 |

**Why push.** The two jobs were level when the workers died. Push then lost 22 s in the recovery, and about 20 s to the exclusion of a healthy worker. Both have causes that are not inherent in it, and [push-shuffle.md](push-shuffle.md#what-120-workers-showed) lists them.
Pull's costs are inherent, and grow with the width: its blocks of 122 rows made the second shuffle 19% larger, which broke the limit on the disk, and each of its ranges asks every source. It also needs a separate mechanism to overlap a store-bound scan, and a second pass at 40 TB.
This is a judgment on one pair of runs, and the wall time alone says the opposite.

## The deep run with push, fingerprints and early uploads

**Question.** These changes gave 596 s against 733 s on 32 workers. What do they give on 450, with the fault schedule? Only that size chooses a lookup join, and only it has the network's full cost.

**Answer. At default settings, the job did not finish.** It was stopped after about 1,030 s, at the start of the window, and before any injected fault. The build was f405f795.
These machines were slower than those of 0.5.0: four fifths of the CPU probes took 11 to 20 ms, against 6 to 12. The two runs below used the same machines, and 0.5.0 was not run on them, so neither gives a valid ratio.

| Phase, seconds from the submission | Defaults | Without fingerprints | 0.5.0 without faults, faster machines |
|---|---|---|---|
| The scan ends | 412 | 351 | 234 |
| The deduplication ends | 975 | 519 | 455 |
| The window ends | Not reached | 662, with the pause | 624 |

The times of the first run are from the attempt logs of a tenth of the workers. Its scan started at 58 s, after the sample for the duplicate rate.

**The stage that extracts the candidates took 435 s, with the cores 86% idle.** It has one task of 0.2 s for each of the 28,544 maps. Half of them had ended after 10 s.
The leader then lost its majority, because followers did not answer within 1.3 s, and leadership changed four times in that stage. Each leader's one core was saturated when sampled, with a quarter of its time stolen.
The probable cause is the burst of messages for so many short tasks, followed by registrations that each report the whole job. That is not verified: no profile of the leader was taken, and thread dumps may have caused the last of those changes.
The leader's core was also saturated without fingerprints, where 78 fault injectors poll it, but it kept its majority until the window had ended.

**The run without fingerprints did not finish either**, and was stopped after about 1,100 s. After the leader's isolation at 770 s, leadership changed four times within two minutes, and at the end no master answered a status request within 6 s.
A new leader's overload is therefore not specific to fingerprints. The logs of that run were not fetched, and neither run has digests.

## What is left

1. Give the extraction of candidates one task per worker, profile the leader on one core with 450 workers, and keep its Raft heartbeats ahead of its other work. Then repeat the deep run, with digests.
2. The lists in [push-shuffle.md](push-shuffle.md#what-is-left) and [deep-run-budget.md](deep-run-budget.md).
3. Packed rows between operators hardly changed the window's user time on these machines: 64 s against 65 s with splits on demand. Find out why.
4. The stand-in does not bound the workers' page caches.
