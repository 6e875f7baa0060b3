# Early uploads

## Problem

The last phase of the [32-worker base](deep-run-budget.md) took 91 to 107 s, of which the store needs about 60. The window over the invoice lines ran for 25 to 30 s before the first upload, because a later stage wrote the files.
That stage's tasks then held their slots while they waited for the store, so a stage of 18 task-seconds took 30 s, and the stages after it waited too.

## Options

| Option | Verdict |
|---|---|
| Write the files in the window's tasks, as they are | The window's readers would wait for the store. It saves only the transfer of the stored rows. |
| Start the writing stage beside the window, one task per map | Lineage and retries need no change. But the planner would have to plan a stage before its input has finished, and the leader would need a second kind of slot. Not built. |
| Queue the parts inside the S3 upload | A waiting task would keep its operators' memory, and each completed file would still block it. Not built. |
| Write whole files to disk, and upload them afterwards | Every byte passes the disk, and a single large file no longer overlaps its upload. Not built. |
| **Pass each file's blocks through a spool, and report a task in two steps** | Chosen |

## Design

`UploadSpool` keeps blocks in a sixty-fourth of the heap, then on the local disk, and otherwise makes the writer wait. A fast store therefore causes no disk traffic.
Transfers run in the order of their files' creation. A writer that has to wait starts its own transfer, since a task's open files could otherwise occupy all transfers.
A task that only scans and writes uses no disk, because running ahead of the store gains it nothing. Files of a file system bypass the spool.

When its operators have closed, a task reports its exchanges and the state `UPLOADING`, and frees its slot on the worker and on the leader. A second result has the sinks' files, once they are durable.
The leader already kept outputs and sink results apart, because a failover can deliver them separately. A commit therefore still lists the files of exactly one attempt per task.

| Trap | Handling |
|---|---|
| The first result would clear the task's failures, so uploads that always fail would be retried forever. | Only the second result counts as a success. |
| An uploading attempt has no slot, so the rule for stragglers does not see it. | It gets a backup after four times the stage's mean upload time. |
| A worker's crash would count against each of its dozens of uploading tasks. | They cannot have caused it, and are not suspected. |
| A finished stage with outstanding tasks looked like a recovery, which pauses checkpoints. | Uploading attempts are subtracted. |
| The leader chooses a nondeterministic task's rows by one digest for exchanges and sinks. | Such a task uploads as before, if it has exchanges. |

The invoice lines went to a later stage because of a wrong estimate, not a wrong limit: a split window ends with a filter that drops only its context rows, and any filter divided the estimate by 16.
With that corrected, the limit below which [files are merged](output-files.md) also fell from 16 MB to 8 MB, since the further stage now costs an overlap too.

## Results

The question for separate machines was how much of that phase the spool removes, because on one machine the store and the workers share their cores.
Two groups of 32 workers ran at the same time, once each, with push and 8 billion scans. The table's digests equal those of earlier runs.

| Seconds | Before | With the spool |
|---|---|---|
| From the start of the invoice window to the end of the last task | 106.7 | 75.1 |
| The same, until all stages have computed | 106.7 | 43.3 |
| Task time of the stage that writes the exceptions | 433 | 117 |
| The job | 690.4 | 676.1 |

The job gained less than its last phase, because that run recomputed 195 tasks in the scans' window, which then took 90 s instead of 79, and the next stage started 8 s late.

Later runs failed because the store lost a small file; [hedged requests](hedged-requests.md) has the cause.

## What is left

The cores now idle for the last 32 s, while the store takes the files. The invoice lines depend on the last aggregate of the job, so their upload cannot start earlier.
Only fewer bytes or a faster store shorten it. A higher Zstandard level while the spool has a backlog would use the idle cores, and has not been tried.
The files of upserts, deletions and change data are still written directly.
