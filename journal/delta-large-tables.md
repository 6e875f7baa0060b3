# Delta: a million files in bounded memory

## Problem

32 tasks that wrote 5,000 partitions made 159,000 files, and the leader held each as a JSON tree and again as text. Every master of 512 MB crashed in turn.

## Design

The planner shuffles a partitioned write by its partition columns, and lets several tasks share a large hash partition, as it does for a join. A constant
partition value and an input that fits one task need no shuffle.

| Snapshot | Verdict |
|---|---|
| Compact records in the heap | Not built: still some hundred bytes per file, on the leader too |
| An external sort by path | Not built: the leader has no spill disk |
| Stream the log files, and keep a 96-bit hash per action after the checkpoint | Chosen: 21 bytes per action, and none once a checkpoint follows the large commit |

The latest log files stay parsed in a cache of 16 MiB, so a stream's commit reads no old log file. A plan has one split per file, so a scan of over 16,384 files
writes its list to storage, and the plan refers to groups in it.

## One run

Three masters of 512 MB and two workers of 2 GB ran on a few cores of an overloaded host, with a local disk. Each file had one row and a partition value of 250 characters.

| Step | Time |
|---|---|
| Insert into 1,000,000 partitions; the commit has 459 MB and its checkpoint 5.9 MB | 429 s, of which about 30 s verify, commit and checkpoint |
| `SELECT COUNT(*), SUM(id)`, with the right result | 23 s of planning, 53 s of execution |
| Append one row | 5 s |
| Replace the table, which removes 1,000,001 files | 31 s |

No node exited. The leader's peak resident memory was 387 MiB. Planning reads the checkpoint twice, and converted each scalar through Jackson's mapper. Without
that conversion, one later submission to a new cluster took 13 s. The default planning budget of 60 CPU seconds therefore allows a few million files.
