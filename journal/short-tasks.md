# Fixed costs per task

## The problem

With `batch.shuffle.partitions=2000`, the nightly job at 100M scans took 183 CPU-seconds on two workers, against 90 with adaptive partitions.
About 25 of the extra seconds were in the event loop, reports and thread handovers, 9 in finishing output files, 9 in merging small blocks, 8 in
compilation, 7 in building operators and 6 in the sinks' files. On 60 workers, each source also served 2,000 reads per stage however small it was.

## Options

| Option | Verdict |
|---|---|
| Run the operators once for a range of tasks | Not built. Its output cannot be divided by task, so the setting would no longer give 2,000 tasks that are recomputed alone. |
| One output for several tasks, with a column of map indexes | Not built. It would remove the merge, but each copy of one task's output would have to be extracted first. It is the next thing to try. |
| Chains: short tasks follow each other on one thread and share a report | Kept |
| Divided reads: tasks of consecutive partitions share one read per source | Kept |
| Assign a short stage at once, in consecutive ranges | Kept. For stages of several seconds it was no faster than leaving the remainder to the first free workers, so those still do. |
| Assign the next stage's tasks ahead | Not built. The gap between two stages is 30 to 50 ms, and the next stage is usually planned in it. |

## Results

The nightly job with 60M scans and 2,000 partitions on 60 one-core machines. A temporary switch turned one change off, in alternating jobs on one cluster. The JVMs kept
getting faster and "on" ran first, so the order favors "off". The outputs of these jobs were not verified.

| Seconds from the end of the scan to the end of the last stage | On | Off |
|---|---|---|
| Chains | 10.6, 9.5, 9.0 | 12.1, 10.1, 9.7 |
| Divided reads | 10.6, 9.5, 9.0 | 11.1, 10.3, 9.9 |
| Assignment at once | 9.8, 8.4, 8.4 | 10.8, 10.1, 9.3 |
| [Proxies](two-level-exchange.md) | 9.8, 8.4, 8.4 | 9.4, 8.7, 8.9 |
| Shares and moves by worker speed; 300M scans, 200 partitions | 15.8, 14.9, 10.9 | 13.4, 12.1, 10.8 |
| The same, with "off" first | 13.1, 12.6, 11.1 | 13.3, 12.7, 11.9 |

A nearly empty stage of 2,000 tasks took 0.30 to 0.57 s before, and takes 0.12 to 0.19 s on warm workers, or 0.17 to 0.41 s in a cluster's second job beside the stream.
Its roofline is about 0.05 s: 0.02 s of tasks and 0.03 s for the fetch.

**The use of worker speeds shows no gain**: whichever runs second is faster. The measured speeds range from 0.4 to 2.5, and probably include cold code and the serving of other workers' reads.

On one machine with 16 cores and 100M scans, the job took 15.7, 14.5 and 16.4 s before and 14.0, 13.6 and 13.0 s after, all verified. The adaptive job took 8.8 and 8.6 s, so the
ratio fell from 1.8 to **1.6, which misses the target of 1.4**. Other changes lie between the two commits.

In CPU time on four workers the ratio is now 1.3. The 25 extra seconds are 6 for merging, 5 for the sinks' files, 5 for small output files, 4 for the event loop and 3 for building
operators. The rest of the wall time is probably the sinks' waiting: each of their several thousand files takes two `fsync` calls.

Two smaller changes have only single profiles. Appending to a pack file in pieces of 256 KiB cut its CPU time from 6.2 to 2.2 s; keeping the file open, which was the first guess,
had saved only 1 s. Fetching less far ahead on a small cluster was meant to relieve the garbage collector, whose time did not clearly change.
