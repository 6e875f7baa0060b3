# Lineage checkpoints: what to copy, when and where

## Problem

A dead worker held a part of every earlier shuffle, so a late loss recomputes back to the scan. A copy cuts that chain,
but the copy is paid on every run and the loss is rare.

## Where: durable storage or a replica in another rack

Both are built (`batch.lineage-checkpoint.mode`). Method: `SchedulerBenchmark`, 600 simulated workers, 47.3 s without faults
in every mode, because the simulator charges no bandwidth for copies. Each cell is the job's duration and the share of task
time rerun.

| Fault | Storage | Replica | Off |
|---|---|---|---|
| First policy (stage by stage, 100 MB/s assumed) | | | |
| 1 worker lost at 75% | 49.1 s, 0.04% | 48.3 s, 0.03% | 55.4 s, 0.14% |
| 60 random workers lost at 75% | 52.3 s, 2.1% | 58.6 s, 6.3% | 58.7 s, 7.4% |
| 60 lost at 96% | 51.1 s, 0.2% | 62.9 s, 6.9% | 63.3 s, 9.6% |
| Current policy (whole cuts, 30 MB/s assumed) | | | |
| 1 worker lost at 75% | 55.2 s, 0.14% | 55.1 s, 0.13% | 55.4 s, 0.14% |
| 60 lost at 75% | 58.7 s, 7.4% | 58.6 s, 7.4% | 58.7 s, 7.4% |
| 60 lost at 96% | 51.0 s, 0.1% | 63.0 s, 8.1% | 63.3 s, 9.6% |

A replica is a little better for one loss and nearly useless for 10%: about 1% of the outputs lose both copies, and each
of those reads every map of the previous shuffle, so all lost ancestors are needed anyway. For the same reason replicas
cannot justify deleting ancestors. **Storage is the default.**

## What and when

1. *Stage by stage*: copy a stage when its lineage is long and the copy costs under 10% of it. On the real nightly job this
   copied each of the 14 small overhead rounds and none of them helped, because their shared input had no copy. The policy
   now takes a whole cut: every finished stage that the rest of the job reads.
2. *The price of a copy*. The first guess was 100 MB/s per worker. On 20 one-core machines with four MinIO nodes it uploaded
   the scan's 3.7 GB output and a 2 GB view, to a store that had accepted about 25 MB/s per client. The assumed rate is now
   30 MB/s. Warm runs took 61 s before and 40 s after, but other changes halved the shuffled bytes in between, so the gain
   of this change alone is not known.

The price of the second change is in the table: the middle of the job now has no checkpoint, so a loss at 75% costs 6 s
more. The next idea is to measure the upload rate instead of assuming it, which would restore early checkpoints on fast
stores.

Outputs of nondeterministic stages are always copied, because losing one restarts all its descendants.
