# Large broadcast join tables

## Problem

`lane_days` has 6M rows at 120M scans, 13.5M at 600M, and at most 24M. The planner budgeted 70 bytes per row, so 2 GB workers
admitted about 6M rows. Beyond that, all scans were shuffled to the join and back. The build really reserved 35 to 50 bytes per
row, for a table that kept 9.5 to 16.4: it held the encoded input, each row's group, and the payload twice while it reordered it.

## Options

| Option | Bytes per row: fetched; peak | Extra stages | Basis |
|---|---|---|---|
| Before | 9; 35 to 50 | 0 | Measured |
| **Each worker builds in passes, and the planner knows the value ranges** | 9; 11 to 14 | 0 | Built. The peak is from `JoinTableSize`. |
| Build once by key range, with bit widths per 1,024 keys, and ship the table | 3.7 to 4.5; the same | 2 | A prototype outside the engine. Its probes were 15% slower. |
| Send only the distinct probe keys | About 1 per probe row | 2 | Not tried |

At 20M rows the shipped table would save each worker about 1.3 s of network time at 12 ns per byte, and 0.7 s of building. Its two
stages would cost about 0.9 s each on 200 separate machines, as other small stages did. That is a tie on paper, and it serves only
dense keys, so the smaller change was built.

## Design

- Exchange writers sample the value ranges of their rows. The planner and the join compute the table's size with one formula.
- The build indexes the keys in one pass, and in a second writes each payload at its final position, in whole bytes instead of words.
- It reads the worker's copy of the broadcast again for each pass. Other inputs are buffered, on disk if only the table fits.
- The relay tree would have made a parent send 12 copies of 200 MB, at each level in turn. A broadcast whose busiest source needs
  less time than that is fetched from the sources. This was computed, not observed.
- If the sample underestimates a range and the table does not fit, each task joins with spilling, as before.

## Results

120M scans, 8 workers of 2 slots and 2 GB on 16 cores of an idle machine, alternating, all outputs verified. The commit is "Size
broadcast join tables from measured value ranges".

| Seconds | Before | After |
|---|---|---|
| Cold | 23.7, 21.5, 22.1 | 19.5, 17.8, 20.5 |
| Warm | 17.9, 16.9, 17.6 | 14.4, 14.2, 14.8 |
| Task time, warm | 234, 222, 228 | 180, 179, 191 |

On 54 to 56 separate workers with 300M scans, the stage took 5.3, 5.4, 5.9 and 6.7 s, against 8.0 s for the three stages that
shuffle (one run).

**Wrong guess:** there the first task of a worker, which builds 10M rows, took up to 1.5 to 2.9 s, not 0.4 s. The cause was not
profiled. That core also serves the broadcast to the others, and memory that the JVM touches for the first time is slow in these
virtual machines: an aggregation in `HashOperatorBenchmark` took 302 and 349 ns per row, and 57 with `-XX:+AlwaysPreTouch`.
"Build a broadcast join table from the fetched bytes" then removed the second copy of the input. If builds stay this slow, the shipped
table wins on large clusters.
