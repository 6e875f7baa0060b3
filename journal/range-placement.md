# The ranges of a partition on few workers

## Problem

To serve one range again, every source reads and decodes its whole part of the partition ([sub-partitions.md](sub-partitions.md)). Ranges went to the workers in task order, so a worker had one range of
many partitions. On 12 machines, the loss of one made the sources read both large shuffles again, which was about half of the 82 s that it added ([real-volume.md](real-volume.md)).
That work also ran outside the slots, so the recovery budget did not limit it.

## Options

These are calculations for 600 workers and 2,000 partitions of 4 GB with 16 ranges. With n workers per partition, 600 / n partitions are open at a time.

| Workers per partition | Splits on each source | Read again after one loss, in that worker's inputs | Partitions read again after a loss of 10% |
|---|---|---|---|
| 16, as before | 0.25 GB | 16 | 81% |
| **4** | 1 GB | 4 | 34% |
| 1 | 4 GB | 1 | 10% |

| Other option | Why not |
|---|---|
| Keep the splits until their stage is released | It adds 23 bytes of disk per scan, and every split then reaches the disk, every night. |
| Maps order each partition by range | A range of one map has 1.7 KB, so the number of disk reads stays the same. |
| Keep a partition within one rack | It helps only for the loss of a rack, and gives n = 1 where each worker is its own rack. |

The leader takes the smallest n for which the splits fit a worker's task memory, as a stand-in for its page cache, and at most 4. When no partition is left unstarted, a worker joins the one with the most
tasks per worker, so the end of a stage is as even as before. Reruns still spread over all workers.

A split that omits ranges is a repeated one. It runs on separate threads, which pause for three times their working time while another job has tasks on that worker.

## Broadcast joins between passes

A broadcast table that was too large to share was built in each pass of a task. The join now stays open. If it has spilled and no later operator needs the rows of a pass within that pass, it joins the probe rows
of all passes at the end, so its partitions' tables are also built once.

[Owners](push-shuffle.md) replaced this placement in dcd3465b.
