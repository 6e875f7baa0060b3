# Disk pressure

## The problem

The nightly job at 1.2 billion scans failed with `LOCAL_DISK_FAILURE` on 12 workers with 6 GB of free disk each. Of the 69 GiB on
the disks, 40 were exchanges that the job had finished reading. An output was deleted only after a lineage checkpoint of its
descendants, and a job whose checkpoints cost more than a tenth of its recomputation never takes one.

## Options

| Option | Assessment |
|---|---|
| Delete each exchange once it is read | Not built. Every worker loss would recompute the job from its input, also on disks with plenty of space. |
| Force a checkpoint under pressure | Not built as the remedy. Nothing is freed until the upload ends, and it does nothing with checkpoints off. |
| Evict on the workers that are short of space | Chosen. It takes effect within a second, and one small disk does not cost the whole cluster its lineage. An evicted output is a lost output to the scheduler, so it needs no log entry and no new recovery path. |

Checkpoints become more attractive after an eviction, so their cost limit rises from a tenth to a half. That number and the
thresholds of 40% and 5% free are judgments; no other values were measured.

## Measurements

The nightly job at 20 million scans, on two workers of two slots with a tmpfs each:

| Disk per worker | f316c2a | With eviction |
|---|---|---|
| 600 MiB | Succeeds after one failed write | Succeeds with none |
| 420 MiB | Fails, twice of two | Succeeds with no failed write, twice of two |
| 300 MiB | Not run | Fails after 4 s: "needs about 626 MiB" |

The estimate covers the stages that are planned and have a finished task, so a later stage may need more.

## What the simulator found

- **A recovery needs more space than the first run.** After a worker loss in stage 8 of a chain, the surviving outputs of stages 5
  to 8 are live again while stages 0 and 1 are recomputed. The job failed on disks that hold five stages, although its first run
  needs two. The last resort is now to evict the descendants of the failing stage.
- **Retries went back to full workers.** With 17 of 20 disks full, only half of the workers can be excluded, and a task used up its
  attempts on the others. Placement now uses the reported free space.

`FullDiskTest` once saw no failed attempt on a filled disk. The probable cause is that a lineage checkpoint deleted the first stage
after the disk was filled. The test now waits for that deletion, and lets only the full worker run until a task has failed.

## Evicting less

With 300M scans per worker, the outputs need about 15 of 24 GB. The first policy evicted everything that was not live at 14 GB, and the
higher cost limit then started checkpoints: about 100 GB went to the store, and some uploads were cancelled unfinished. The stage that ran beside
them took 123 s, against 72 s in a later build that also has other changes.

Free space only has to cover what tasks write until the leader reacts, so the threshold is now 2 GiB per slot, within 10% to 40% of the
disk. A worker evicts one stage at a time, the cheapest to recompute per byte first. The same job then peaked at 11 to 19 GB per worker, and copied no large stage.

## Detailed rules

Workers report their free space. A job's outputs are *live* while an unfinished task or a stage that is not yet planned reads
them. The others are kept only to shorten a recovery, and are deleted when space is short. The shares below refer to a worker's
free space plus its outputs, so other programs' files do not count.

| Condition | Action |
|---|---|
| A worker has less than 2 GiB per slot free, but at least 10% and at most 40% of its space | The leader deletes that worker's cached broadcasts that are not live, and then its outputs that are not live until it has that space, first those of the stage that is cheapest to recompute per byte. The job's next lineage checkpoint may then cost half of the recomputation that it saves, instead of a tenth. |
| A worker has less than 5% free | Tasks that write shuffle data go to other workers, while any has space. |
| A write fails | The worker is excluded until it has deleted outputs or the exclusion ends. If no more workers can be excluded, all workers delete their outputs that are not live. |
| A task has failed four times, and later stages hold outputs | Those outputs are deleted too, once per stage, so that a recovery needs no more space than the first run did. |
| A task has failed four times, and nothing is left to delete | The job fails with `LOCAL_DISK_FAILURE`. The error states the size of its live outputs, the estimated size of those that it has yet to write, and the free space. It first retries for up to 10 minutes while a job with more outputs, or one of its own earlier tasks, is still running. |
