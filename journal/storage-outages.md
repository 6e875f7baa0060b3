# Jobs that outlast an outage of the storage

## Problem

A job from Kafka to PostgreSQL with 10 rows of state made no commit for 686 s of an outage of 691 s. Small state already went into the master log while its upload was slow, but a failed upload failed the task, and the restore needed the storage.

## Design

An upload that fails with an outage is repeated for as long as the snapshots include its run. Once a snapshot is too large for that and waits for an upload, the failure ends the task as before.
That keeps the move off a worker that alone cannot reach the storage.

Each checkpoint adds a run with an open file, and a store allows 160 pending uploads, which is 5 minutes at an interval of 2 s. At that limit the task merges the pending runs into one and abandons their uploads.

## Batch jobs

A batch job failed after 602 s of an outage with only its last task left, because the limit was a constant of 10 minutes. A separate suspended state was not needed: a task that waits for its retry holds no slot,
the job's outputs stay on the workers, and its status names the error. The limit is now `batch.outage-timeout`, 6 hours by default, which is about as long as a nightly job's result is still useful.
The delay between retries grows to a twentieth of the outage, up to 30 s, because a task that writes a sink repeats its computation before it fails. The wait for disk space keeps its 10 minutes.

## What failed

- The first version merged in the background from 64 pending runs on. Its inputs could be uploaded and named by a snapshot meanwhile, which needed a second rule for installing a merge. A merge on the task's thread at the limit has no such race, and its inputs are small.
- The merge was first sized as the sum of its inputs. Its filter alone then exceeded the limit for included state, and the snapshot waited for the upload.

## What is left

- A restart during the outage needs the storage, unless all runs are on the same worker's disk.
- Nothing in the job's status says that its uploads are failing.
- A batch job that reaches its timeout, or fails for another reason, still loses its finished stages. A resume of a corrected script could adopt stages with equal plans and pinned inputs.
