# overload-6: one append to a table with many materialized views exhausted the worker's heap

**Found by** an independent model tester of overload.

**Symptom.** With 60 views on a worker of 700m, an insert of 300,000 rows caused dozens of `OutOfMemoryError`s. On a worker of 256m, 16 views and 200,000 rows suffice, also with e39a200f; with 512m they caught up within 20 s.

**Cause.** All views read the commit at once. Each filled the channels and the minimal buffers of its tasks, which no reservation covers.

**Fix.** `RangeReadPermits` bounds the source tasks that read a range at once. That is not enough, and the bug stays open: in two runs the worker survived, with 0 and 24 such errors, but answered no query within 40 s. The views then waited for their publishers, which have no such bound; that those hold the heap is not confirmed.
A later run had no such error and 205 MB of live objects, of which 149 were arrays of numbers. Its slowest query took 18 s, and the views were 65 s behind at its end. 
Heap dumps then showed the largest holders: the `ChangeBuffer` of each `HoldOperator`, with up to 8 MiB until the next barrier, and the unreserved 1 MiB of each memory table, which an idle view keeps. Permits bound neither.
Both now depend on the worker's capacity per stream task. In one run each on a loaded machine, the slowest query beside 60 views took 40 s before, 24 s with the smaller buffers, and 16 s with both changes. The views were still not current after 110 s.

The rest of the heap is the batch-sized arrays of each operator. Only a limit on a worker's stream tasks would bound those, and it is still missing, as `StreamCapacityTest` shows.

**Test.** `RangeReadPermitsTest`, `ChangeBufferTest.spillsEarlierOnAWorkerWithManyStreamTasks` and `KeyedStateStoreTest.releasesUnreservedMemoryAtASnapshotOnlyBesideManyTasks`.
