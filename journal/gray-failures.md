# Slow workers

## Problem

The leader knew only whether a worker answers. One starved worker of four made the nightly job take twice as long, where its absence should cost 1.33 times. 10% packet loss on one of eight cost 5 times.
A stream job stayed on a starved worker while its lag grew to 93 s. Batch, stream and publisher placement each had their own model of a worker's health; they now follow one `WorkerStatus`.

The floor is the time without that worker, plus the time to detect it.

## Options

| Option | Outcome |
|---|---|
| Exclude by task run times against the stage's mean | Not built. A hot key and cold code look the same, and an excluded worker produces no evidence of its recovery. |
| Compare a task's CPU time with its wall time | Not built. The worker's own threads and garbage collection lower it too, and it misses a slow disk or network. |
| Probe all workers all the time | Not built. 10 ms per second is 10 cores for 1,000 workers on one host. |
| Late work selects candidates, and a probe beside random peers decides | Chosen |

The probe must not measure the worker's own load. All runnable threads get the same share t of a core, so a process that uses P of C cores competes with (C - P) / t foreign threads, whatever it runs itself.
The work is zlib, because the speed of a Java loop depends on the JIT's tier, and that of CRC32 on the processor's extensions. The disk probe bypasses the page cache and counts the process's other I/O.
The network probe does not subtract the worker's own traffic; its absolute limit of 15 MB/s is meant to cover that.

## What failed

The first detector probed any worker with 1 s of delay, and left a healthy one alone for 4 to 16 s. On eight workers that share four cores, it ran 15 rounds during two healthy runs of the nightly job.
Then it took 15 s to exclude a worker with packet loss, because that worker had just been found healthy. Now a false alarm doubles the delay that the worker needs, and raises that of all workers by 1.41; both halve in 30 s.
Strong evidence therefore never waits. The same runs had one round, and the exclusion took 5 s. The faulty run fell from 1.6 to 1.3 times its baseline.

On that host, samples of 80 to 300 ms differed by over 3 times between healthy workers. Confirming rounds therefore sample for 500 ms, and a slowdown under 5 times needs four rounds.
19 further runs, six of them with workers being replaced, had 89 probes of single workers and no exclusion.

## The worker's own load

On 60 one-core machines, each cold job [excluded two healthy workers](night-run-at-scale.md#sub-partitions-read-ahead-and-slow-worker-detection-on-60-machines) near the end of its scan, when the references are idle.
The resource was not recorded. All three probes turned out to depend on the worker's own threads. These are the medians of three probes in MB/s, of a process on one core of a loaded host:

| Own busy threads | CPU | Disk | Network |
|---|---|---|---|
| 0 | 117 | 187 | 25.6 |
| 1 | 130 | 172 | 16.3 |
| 3 | 146 | 72 | 13.7 |
| 8 | 103 | 45 | 5.5 |

Each step of an I/O probe waits for the core. The CPU probe's formula holds for foreign threads, but not for a load with a fixed share, such as interrupts or a tunnel in another cgroup:
by calculation, a share of 0.4 beside ten own threads reads as 8 times slower.

| Option | Outcome |
|---|---|
| No exclusion in a worker's first minute, or while its JIT is busy | Not built. A starved worker compiles for longest, and downloads have the same effect as compilers. |
| Discount the own threads in every verdict | Not built. Threads accumulate on a starved worker, so it could escape for ever. |
| Exclude at once if the discounted rates are slow too, and otherwise after 10 s of slow probes | Chosen |

The CPU probe already yields the number of own runnable threads, as the process's CPU time over that of a probe thread. `SlowWorkerSimulationTest` shows the false exclusion for each resource if the discount is removed.
The cost is that a worker which is both slow and busy with many threads is excluded up to 12 s later. A healthy worker whose own threads keep every probe slow for that long is still excluded.

## Shuffle traffic and stolen time

The host samples of twelve exclusions for the CPU, on 32 and 120 separate one-core machines, show two causes.

| Cause | Count | What the machine did | What the probe reported |
|---|---|---|---|
| The worker served input to others at the end of a stage. | 8 | It sent 80 to 120 MB/s. The tunnel and the hypervisor took 65% of the core for that. | 3 to 23 times slower |
| The hypervisor took 35 to 60% of the core. | 4 | It ran at half speed. | 3 to 17 times slower |

Both loads have a fixed share, which the probe's formula multiplies by the worker's own threads. The probe now reads the stolen time of its cores from `/proc/stat`, and applies the formula to the rest.
It also reports the worker's shuffle bytes. The leader credits the traffic beyond the references' median at 10 ns of CPU time per byte, so an excess of 40 MB/s per core prevents an exclusion for the CPU.
Only the excess counts, because on a cheap network a starved worker moves as many bytes as its peers. A readmission gets no credit, because the copies of an excluded worker's outputs are traffic too.

The one exclusion for the disk, and one for a broken path, followed 10 s in which the machine waited for its disk and moved under 30 MB/s. Those machines were slow.

## Outputs

At 10% packet loss, a connection carried under 0.6 MB/s, so copying a worker's outputs can take far longer than recomputing them. With a starved CPU the copy is cheap. The leader compares the probe's rate with the estimated recovery,
and adds the time that the copies have already taken.

On 120 machines, such recoveries took 20 to 35 s where the formula gives about 9 s, and most of the workers were readmitted after 6 to 12 s. The estimate omits transfers, and outputs stay readable during a copy.
The leader therefore gives them up only if the copy would take three times as long.

## Each change alone

The simulator's nightly job on 60 workers, seeds 1 to 3, with the fault at 10%. It takes 47.6 to 48.0 s without a fault in all four variants, and 48.3 to 49.0 s if the worker dies instead.

| Seconds | Neither | Backups at 1.5 times the mean | Exclusion | Both |
|---|---|---|---|---|
| A CPU that is 8 times slower | 63.9, 65.7, 64.2 | 51.3, 53.7, 53.4 | 57.8, 57.9, 54.6 | 51.3, 50.1, 50.1 |
| A network of 1 MB/s | Over 3,000 | Over 3,000 | 53.1, 53.2, 52.6 | 53.1, 53.2, 52.6 |

`SlowWorkerSimulationTest` passes with `-Dsimulation.workers=1000`. Its tests of overload, of the limit on exclusions and of streams also pass with 10,000.
[Performance](../docs/performance.md#shared-and-preemptible-machines) has the figures on real processes. A slow disk was only simulated.

## Blocked paths in a probe

`BrokenPathTest` once saw two restarts of a stream job instead of one. A worker reported 326 kB/s, the rate of a connect timeout, and was excluded as slow 5 s before the broken path failed the job.
A probe now ignores connect timeouts if another peer connects. One such probe sufficed because the worker's previous probe had a slow CPU sample: consecutive verdicts need not name the same resource.
That is unchanged, and a path that breaks during a probe's transfer still counts as slow.

## Not built

A single slow path, or a slow path to storage or a sink, excludes nobody. A stream task that is short of CPU on a worker under 2.5 times slower stays there. A new leader has to detect a slow worker again.

## Detailed rules

A worker whose CPU, disk or network is much slower than that of its peers is `EXCLUDED`, within the same limit. The cluster's timeline and the
jobs' wait causes name the resource. Late work only triggers a *probe*, in which that worker and three random others do the same fixed work at the same time.
A probe discounts the worker's own tasks, and the shuffle traffic that it has beyond that of the others, so a hot key excludes nobody, and an overload slows the other three too.

| Step | Condition |
|---|---|
| A probe starts | The worker's tasks, or fetches to and from it, are late by 1 s in all and by 1.8 times the median. Each false alarm raises that threshold. Or its stream job misses its interval by 1 s, or its commit takes 3 s; such probes are 4 to 16 s apart. |
| The worker is excluded | Its CPU is 2.5 times slower than that of the others. Or its disk is 5 times slower and under 20 MB/s, or its connections are 5 times slower and under 15 MB/s. Four consecutive probes must agree, or two if it is twice that slow. |
| The exclusion is deferred | The worker's own runnable threads, such as the JIT compilers of a new process, can explain the measured rates. It is then probed every 2 s, and excluded only if all probes of the next 10 s are slow. |
| Its work moves | Queued tasks move, and running ones get a backup. Needed outputs are copied, or recomputed if that is three times as fast. Stream tasks wait at most 1 s for a checkpoint, and publishers move at once. |
| It is readmitted | Two consecutive probes are 1.5 times above those limits. The first is after 5 s, which doubles with each further exclusion up to 5 minutes. |

A single slow path between two healthy workers excludes neither. Its reader gets a [backup](../docs/scheduling.md#sharing). A new leader detects slow workers anew.
