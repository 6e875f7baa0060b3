# A warm standby against a restart of all tasks

## Problem

On separate machines a worker kill stopped the commits for 2.4 to 4.3 s, and for 7 to 9 s with large state. It was 0.65 s when the slot went to a
worker that had run the job before. So the restart of the surviving tasks is cheap, and the replacement is slow: it loads classes, compiles, and
downloads state. Restarting only the affected tasks would not change that, and was not built.

## Options

- **A warm standby.** The worker of the next slot downloads a slot's state files after each checkpoint, and takes the slot over. The commit "Keep a
  warm standby for each stream slot" has it, and "Remove the warm standby of stream slots" removes it.
- **A warm spare.** All tasks restart as before, but one spare worker has run the job on a million records without state or checkpoints. The
  worker that would get the next publisher has connected to the sinks.

The machines are those of [stream-rate.md](stream-rate.md), without AOT caches, at a 2 s interval. Each cell is one run, and lists the longest gap
between commits after each kill, in seconds. A star marks the kill of the worker that had been first in the job from its start, and so had the publisher.

| Load | Restart on any worker | Warm standby | Warm spare |
|---|---|---|---|
| Totals, 300,000 events/s | 0.65; 2.42; 2.72 | | 1.89* |
| Totals, 3 million events/s | 4.27* | | 1.76* |
| Deduplicated, 1.5 million events/s, 1.2 to 1.9 GiB | 7.85*; 8.99 | 5.01*; 2.22; 1.26 | |
| Deduplicated, 3 million events/s, 2 to 2.6 GiB | 7.19* | | 5.52* |

The runs of the third row and of the last column were ended before their final comparison of the totals. Until then their sinks never went back or
held more events than were appended.

## Choice

The standby has the shorter gaps with large state. It was removed all the same. It downloads every state file and every merge all the time, doubles the
local disk, and puts two slots on one worker: over its three kills the median lag rose from 0.7 to 2.1 s. At 3 million events/s one slot already took
60 to 95% of a worker, so the job could not have kept its rate; that case was not run. The spare costs a few CPU-seconds once.

Neither reaches 1.5 s reliably. The next step is a spare that also holds each task's newest files, since those serve nearly all lookups. It was not built.

## Pauses and partitions

At 300,000 events/s, with pauses of 8 s:

| Fault | Without the warm spare | With it |
|---|---|---|
| Consecutive pauses | 4.77*; 2.37; 2.47; 2.30; 1.97; 2.44 | 5.46; 2.44; 2.72; 2.31; 2.69 |
| One rack cannot send to another | | 8.03, with one restart |

The partition was a blackhole route on the two senders. The cause of the 5.46 s was not found; that pause came about 20 s after the partition's move,
when the next spare had not yet finished its warm-up.
