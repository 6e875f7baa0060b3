# The scan, the sinks and the commit on an object store

## The scan

At 600 workers the scan took 40 s where the store's bandwidth gives 31 s. The first guess was the client, but it adds little to the network's own CPU time.

- On one pair of storage nodes, 8 workers read 46 MB/s per storage core, which is the rate behind the 31 s.
- On seven pairs, the storage nodes were 19% to 65% idle and the 12 workers 33% to 68%. A file lies on one pair, and a task reads one file at a time, so the
  readers queue at random pairs. With 600 readers on 40 pairs this should cost 6%. The rest of the gap there is probably the slowest pair, since machines differ twofold.
- The job needs every column. It needs `barcode` and the coordinates for only 0.7% of the rows, but every page has such rows.

A client can only lower the store's cost per byte. MinIO reads and forwards whole blocks of 1 MiB, so a request now ends at such a boundary and hands
the excess to the next. Scanning 48M rows in tasks of 1M, on 8 workers and one pair, alternating:

| Seconds | Unaligned | Aligned |
|---|---|---|
| First query | 41.6, 37.1, 35.4 | 35.6, 37.1, 33.3 |
| Second query | 30.7, 31.1, 29.2 | 26.3, 29.5; the third was not read |

The expected gain was 4%, and the figures are too noisy to confirm more. One streamed request per task would save as much, but was not built,
because one connection to S3 is slower than a core decodes.

With adaptive partitions, the scan of `shipments` still waits for the join's other input while the store idles: 3 of 41 s. That was not changed.

## Sinks and the commit

A task with a tiny output spent most of its time in one upload. It now yields its slot first. The publisher listed each table's files twice, one table
after another; it now verifies four tables at once, and reuses a verification of many files for 3 s. Publication stays sequential, because a rejection
of the first table must leave the others unchanged.

Three tables of 600 files, cold, on two one-slot workers and a local MinIO that shared four cores of a loaded machine, alternating:

| Seconds | Before | Yielding the slot | And one parallel verification |
|---|---|---|---|
| The sinks' stage | 13.2, 12.1, 12.1 | 8.1, 7.8, 9.0 | 9.2, 7.8, 9.6 |
| Commit | 1.06, 1.11, 1.10 | 1.03, 1.12, 1.05 | 0.89, 0.78, 0.91 |

A task's reported time includes its wait, so task-seconds of sink stages now exceed the slots' time. On 14 one-core storage nodes, the commit of 3.6 billion
scans took 3.6 and 4.5 s with both changes, so **the commit shows no gain there**; it was not run without them.

Writers of large files were 35% idle, because each part of an upload blocked the task. Up to two parts are now in flight. The stage that writes 450M invoice
lines took 78 s before and 53 s after, but other changes lie between these runs.

Small jobs into one Delta table replayed its log since the last checkpoint. A process now keeps those commits parsed, and checks the listing and
the content of the last one. This was not timed. Keeping whole snapshots was rejected, since they hold reservations and miss other writers' checkpoints.

## A commit of 184 s

One commit on distributed MinIO took 184 s on idle machines, which is six socket timeouts of one request. Its warning was lost with the cluster.
The suspect is a listing's continuation, which refers to state in the server and is repeated unchanged; MinIO has fixed such a freeze before
(pull request 19524). Ninety listings of 2,001 objects did not reproduce it, so **the cause is not proven**. A page that takes over 2 s is now requested again by its last key.
