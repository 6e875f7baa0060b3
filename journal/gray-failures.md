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

## Outputs

At 10% packet loss, a connection carried under 0.6 MB/s, so copying a worker's outputs can take far longer than recomputing them. With a starved CPU the copy is cheap. The leader compares the probe's rate with the estimated recovery,
and adds the time that the copies have already taken.

## Each change alone

The simulator's nightly job on 60 workers, seeds 1 to 3, with the fault at 10%. It takes 47.6 to 48.0 s without a fault in all four variants, and 48.3 to 49.0 s if the worker dies instead.

| Seconds | Neither | Backups at 1.5 times the mean | Exclusion | Both |
|---|---|---|---|---|
| A CPU that is 8 times slower | 63.9, 65.7, 64.2 | 51.3, 53.7, 53.4 | 57.8, 57.9, 54.6 | 51.3, 50.1, 50.1 |
| A network of 1 MB/s | Over 3,000 | Over 3,000 | 53.1, 53.2, 52.6 | 53.1, 53.2, 52.6 |

`SlowWorkerSimulationTest` passes with `-Dsimulation.workers=1000`. Its tests of overload, of the limit on exclusions and of streams also pass with 10,000.
[Performance](../docs/performance.md#shared-and-preemptible-machines) has the figures on real processes. A slow disk was only simulated.

## Not built

A single slow path, or a slow path to storage or a sink, excludes nobody. A stream task that is short of CPU on a worker under 2.5 times slower stays there. A new leader has to detect a slow worker again.
