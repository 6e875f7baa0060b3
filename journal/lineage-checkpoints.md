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
of those reads every map of the previous shuffle, so all lost ancestors are needed anyway. These replicas kept their ancestors.

Keeping them leaves the workers' disks unbounded, so both kinds now delete what they cover. That makes the difference larger.
In the same simulation (48.6 s without faults), 60 workers lost at 96% give:

| Storage | Replica, ancestors kept | Replica, ancestors deleted | Off |
|---|---|---|---|
| 52.0 s, 0.2% | 63.7 s, 8.1% | 89.9 s, 78.5% | 64.5 s, 9.6% |

On real processes: `benchmarks/night-run --workers 8 --slots 1 --memory 1g --events-per-second 0 --faults WORKER_LOSS`, 20M
scans, 4 cores, storage on the local disk, one of 8 workers lost at about 75%, seeds 1 to 3 with the modes alternating. All
outputs were verified.

| | Storage | Replica | Off |
|---|---|---|---|
| Task-seconds recomputed | 2.7, 0.2, 1.9 | 0.7, 0.5, 0.2 | 7.8, 9.4, 6.3 |
| As a share of the run's task-seconds (the bound 2/N is 25%) | 4.7%, 0.2%, 1.8% | 0.3%, 0.6%, 0.2% | 8.1%, 9.2%, 6.1% |
| Wall time without the fault, s | 11.1, 32.0, 22.8 | 33.5, 17.2, 20.8 | 26.6, 19.8, 23.0 |
| Wall time with it, s | 11.1, 17.9, 25.1 | 42.7, 15.6, 20.5 | 21.8, 23.3, 24.3 |

The host was overloaded, so the wall times rank nothing. Either kind removes most of the recomputation for one loss, and the
replica a little more. A loss across racks was compared only in the simulator, where the replica is far worse than no
checkpoint. P7 promises that case, so **storage is the default.**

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

## One object per worker

An object per task made 2,000 small uploads per stage. A worker now writes its outputs of a stage to one object, and the log
records each task's range. Method: four 2,000-way shuffles of 8M rows on 4 workers, every stage checkpointed, local disk. The
figure is the workers' CPU time with `storage` minus that with `off`, in the last three of five alternating pairs, on a
loaded host. Other changes lie between the two commits, but they are in both terms of each difference.

| Object per task (d1b0c70) | Object per worker |
|---|---|
| 5.7, 4.3, 1.6 CPU-seconds | 1.6, 0.8, 0.4 CPU-seconds |

## Deleting checkpoints during the job

A checkpoint is obsolete once no stage can read it. The decision that says so also names its directory as garbage. Garbage is
swept again two minutes later, so such a stage never gets a second checkpoint, even if a corrupt successor makes it run again.

Deleting ancestors exposed a gap. With a deposed leader holding 40 of 600 simulated workers, the new leader reran 20.6% of the
job. Those workers held the only record of some finished sink tasks, whose input had been deleted, so the whole scan ran again.
The leader now logs the staged files of each finished sink stage, which brings that run under its bound of 13%.

## Nondeterministic outputs

Losing one restarts all its descendants, and a pause must discard nothing, so the job used to wait 35 to 60 s for `LOST`
whenever a silent worker held one without a copy. Copies started only when the whole stage had finished.

| Option | Outcome |
|---|---|
| Copy each output when its task finishes | Built. The exposure shrinks from the stage's duration to that of one upload. |
| Run a backup, and accept it if the digest is equal | Built. Most user code is repeatable, so it no longer waits at all. |
| Choose an attempt only once it is uploaded | Not built: it puts storage on the critical path of every stage with user code. |
| Start a new generation before `LOST` | Not built: a pause would discard outputs. |

A `RAND` output whose worker goes silent during its upload still waits for `LOST`.

## Replica mode is removed

The commit "Remove the replica mode of lineage checkpoints" deletes it, on the figures above. It won at most 0.8 s for the loss of one worker,
and lost 38 s for a loss across racks. `stage-latency.md` has the cost of earlier checkpoints on separate machines.

## Detailed rules

The cost of a copy follows the measured upload rate of a worker, counted as at most 30 MB/s. A checkpoint pauses when a
measurement shows that it is too expensive or would outlast the job, and while a recovery scans the job's input again, unless [workers are often lost](../docs/scheduling.md#reclaimed-workers).

The copies go to the cluster's durable storage, in objects of up to 64 MiB per worker and stage. Setting
`batch.lineage-checkpoint.mode` to `off` turns them off.

Unless the mode is `off`, a job of that length also logs the files that each finished stage has staged for its sinks. A new
leader therefore does not need the workers that wrote them. A drain logs the files of its worker's tasks in every mode.

A stage that calls `RAND`, `UUID` or user code is readable only once the log has a digest of each task's rows. Each output is
checkpointed as soon as it is finished, unless the mode is `off`. An output without a copy on a suspect worker gets a backup
attempt, which replaces it if the digests are equal. They usually are for `RAND` and `UUID`, which each task draws from a seed of its own. Otherwise the job waits until the worker is back or `LOST`, and in the
second case the stage and its descendants start again in a new generation. If the stage feeds a `WITH RECURSIVE`, whose
number of iterations depends on its rows, the whole job is planned and run again instead.
